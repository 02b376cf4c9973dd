#include "crypto/packet_cipher.h"

#include <openssl/core_names.h>

#include "base/check.h"
#include "crypto/openssl.h"

namespace hst {
namespace {

enum class Operation : int { kDecrypt = 0, kEncrypt = 1 };

// One direction of AES-128-GCM. The key is expanded again only when it differs from the previous packet's.
class GcmContext {
 public:
  explicit GcmContext(Operation operation) : context_(EVP_CIPHER_CTX_new()) {
    const OpenSslPointer<EVP_CIPHER> algorithm{EVP_CIPHER_fetch(nullptr, "AES-128-GCM", nullptr)};
    require_success(context_ && algorithm &&
                        EVP_CipherInit_ex2(context_.get(), algorithm.get(), key_.data(), nullptr,
                                           static_cast<int>(operation), nullptr) == 1,
                    "AES-128-GCM is unavailable");
  }

  // Encrypts or decrypts `input`. write_tag() or verify_tag() completes the packet.
  void process_packet(const PacketKey& key, std::uint64_t packet_number, ByteView associated_data,
                      ByteView input, std::uint8_t* output) {
    auto nonce = key.iv;
    for (std::size_t index = 0; index < sizeof packet_number; ++index) {
      nonce[nonce.size() - 1 - index] ^= static_cast<std::uint8_t>(packet_number >> 8 * index);
    }
    const bool is_same_key = CRYPTO_memcmp(key.key.data(), key_.data(), key_.size()) == 0;
    key_ = key.key;
    HST_CHECK(EVP_CipherInit_ex2(context_.get(), nullptr, is_same_key ? nullptr : key_.data(), nonce.data(),
                                 /*enc=*/-1, nullptr) == 1 &&
                  process_bytes(associated_data, nullptr) && process_bytes(input, output),
              "AES-128-GCM failed: {}", take_openssl_error());
  }

  void write_tag(std::uint8_t* tag) {
    OSSL_PARAM parameters[] = {OSSL_PARAM_octet_string(OSSL_CIPHER_PARAM_AEAD_TAG, tag, kTagSize),
                               OSSL_PARAM_END};
    HST_CHECK(finish_packet() && EVP_CIPHER_CTX_get_params(context_.get(), parameters) == 1,
              "AES-128-GCM produced no tag: {}", take_openssl_error());
  }

  bool verify_tag(const std::uint8_t* tag) {
    const OSSL_PARAM parameters[] = {
        OSSL_PARAM_octet_string(OSSL_CIPHER_PARAM_AEAD_TAG, const_cast<std::uint8_t*>(tag), kTagSize),
        OSSL_PARAM_END};
    return EVP_CIPHER_CTX_set_params(context_.get(), parameters) == 1 && finish_packet();
  }

 private:
  bool process_bytes(ByteView input, std::uint8_t* output) {
    int output_size = 0;
    return input.empty() || EVP_CipherUpdate(context_.get(), output, &output_size, input.data(),
                                             static_cast<int>(input.size())) == 1;
  }

  bool finish_packet() {
    std::uint8_t unused_output[EVP_MAX_BLOCK_LENGTH];  // GCM buffers no input.
    int output_size = 0;
    return EVP_CipherFinal_ex(context_.get(), unused_output, &output_size) == 1;
  }

  OpenSslPointer<EVP_CIPHER_CTX> context_;
  decltype(PacketKey::key) key_{};
};

}  // namespace

struct PacketCipher::Context {
  GcmContext encryption{Operation::kEncrypt};
  GcmContext decryption{Operation::kDecrypt};
};

PacketCipher::PacketCipher() : context_(std::make_unique<Context>()) {}
PacketCipher::~PacketCipher() = default;

void PacketCipher::seal(const PacketKey& key, std::uint64_t packet_number, ByteView associated_data,
                        ByteView plaintext, std::uint8_t* output) {
  context_->encryption.process_packet(key, packet_number, associated_data, plaintext, output);
  context_->encryption.write_tag(output + plaintext.size());
}

bool PacketCipher::open(const PacketKey& key, std::uint64_t packet_number, ByteView associated_data,
                        ByteView ciphertext, std::uint8_t* output) {
  HST_CHECK(ciphertext.size() >= kTagSize, "ciphertext size={} is less than the tag size", ciphertext.size());
  const std::size_t size = ciphertext.size() - kTagSize;
  context_->decryption.process_packet(key, packet_number, associated_data, ciphertext.first(size), output);
  return context_->decryption.verify_tag(ciphertext.data() + size);
}

}  // namespace hst
