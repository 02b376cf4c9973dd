// CPU time of one AES-128-GCM seal, for a random one of 20,000 keys (10,000 connections) or for a single key.
// g++ -std=c++20 -O2 packet_cipher.cpp -lcrypto -lIPSec_MB
#include <intel-ipsec-mb.h>
#include <malloc.h>
#include <openssl/evp.h>

#include <array>
#include <random>
#include <vector>

#include "cpu_clock.h"

int main() {
  constexpr int kKeyCount = 20'000;
  constexpr int kPacketCount = 200'000;
  std::minstd_rand random;
  std::vector<std::array<std::uint8_t, 16>> keys(kKeyCount);
  std::uint8_t nonce[12]{}, associated_data[32]{}, input[1440]{}, output[1440], tag[16];
  const auto measure_seal = [&](const char* name, auto seal) {
    std::printf("%s", name);
    for (const auto& [key_count, size] : {std::pair{kKeyCount, 160}, {1, 160}, {1, 1440}}) {
      const double start_time = read_microseconds(CLOCK_THREAD_CPUTIME_ID);
      for (int count = 0; count < kPacketCount; ++count) seal(random() % key_count, size);
      std::printf(" %.3f", (read_microseconds(CLOCK_THREAD_CPUTIME_ID) - start_time) / kPacketCount);
    }
    std::puts("");
  };

  const std::size_t initial_heap_size = mallinfo2().uordblks;
  std::vector<EVP_CIPHER_CTX*> contexts;
  for (auto& key : keys) {
    for (std::uint8_t& byte : key) byte = random();
    EVP_EncryptInit_ex2(contexts.emplace_back(EVP_CIPHER_CTX_new()), EVP_aes_128_gcm(), key.data(), nullptr,
                        nullptr);
  }
  std::printf("bytes per key: openssl %zu ipsec_mb %zu; manager %zu\n",
              (mallinfo2().uordblks - initial_heap_size) / kKeyCount, sizeof(gcm_key_data),
              imb_get_mb_mgr_size());
  const auto seal_with_openssl = [&](EVP_CIPHER_CTX* context, const std::uint8_t* key, int size) {
    int output_size = 0;
    EVP_EncryptInit_ex2(context, nullptr, key, nonce, nullptr);
    EVP_EncryptUpdate(context, nullptr, &output_size, associated_data, sizeof associated_data);
    EVP_EncryptUpdate(context, output, &output_size, input, size);
    EVP_EncryptFinal_ex(context, tag, &output_size);
    EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, sizeof tag, tag);
  };
  measure_seal("openssl_per_packet",
               [&](int index, int size) { seal_with_openssl(contexts[0], keys[index].data(), size); });
  measure_seal("openssl_cached",
               [&](int index, int size) { seal_with_openssl(contexts[index], nullptr, size); });

  IMB_MGR* manager = alloc_mb_mgr(0);
  init_mb_mgr_auto(manager, nullptr);
  std::vector<gcm_key_data> schedules(kKeyCount);
  for (int index = 0; index < kKeyCount; ++index)
    IMB_AES128_GCM_PRE(manager, keys[index].data(), &schedules[index]);
  const auto seal_with_schedule = [&](int index, int size) {
    gcm_context_data context;
    IMB_AES128_GCM_ENC(manager, &schedules[index], &context, output, input, size, nonce, associated_data,
                       sizeof associated_data, tag, sizeof tag);
  };
  measure_seal("ipsec_mb_per_packet", [&](int index, int size) {
    IMB_AES128_GCM_PRE(manager, keys[index].data(), &schedules[0]);
    seal_with_schedule(0, size);
  });
  measure_seal("ipsec_mb_cached", seal_with_schedule);
}
