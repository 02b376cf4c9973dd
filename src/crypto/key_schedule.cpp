#include "crypto/key_schedule.h"

#include <openssl/core_names.h>

#include <algorithm>
#include <concepts>

#include "base/check.h"
#include "crypto/openssl.h"

namespace hst {
namespace {

OpenSslPointer<EVP_MAC_CTX> create_hmac_context() {
  const OpenSslPointer<EVP_MAC> algorithm{EVP_MAC_fetch(nullptr, "HMAC", nullptr)};
  OpenSslPointer<EVP_MAC_CTX> context{algorithm ? EVP_MAC_CTX_new(algorithm.get()) : nullptr};
  char digest_name[] = "SHA256";
  const OSSL_PARAM parameters[] = {OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest_name, 0),
                                   OSSL_PARAM_END};
  HST_CHECK(context && EVP_MAC_CTX_set_params(context.get(), parameters) == 1,
            "HMAC-SHA-256 is unavailable: {}", take_openssl_error());
  return context;
}

Secret compute_hmac(const Secret& key, ByteView message) {
  // Fetching the algorithms costs more than the hashing, so each thread reuses one context.
  thread_local const OpenSslPointer<EVP_MAC_CTX> context = create_hmac_context();
  Secret output;
  std::size_t output_size = 0;
  HST_CHECK(EVP_MAC_init(context.get(), key.data(), key.size(), nullptr) == 1 &&
                EVP_MAC_update(context.get(), message.data(), message.size()) == 1 &&
                EVP_MAC_final(context.get(), output.data(), &output_size, output.size()) == 1,
            "HMAC-SHA-256 failed: {}", take_openssl_error());
  return output;
}

// HKDF-Expand (RFC 5869) with SHA-256 and 32 bytes of output. `info` is `label`, a zero byte, and each of
// `values` in big-endian order.
template <std::size_t kLabelSize, std::unsigned_integral... Integers>
Secret expand_secret(const Secret& secret, const char (&label)[kLabelSize], Integers... values) {
  std::array<std::uint8_t, (kLabelSize + ... + sizeof(Integers)) + 1> message;
  auto cursor = std::copy_n(label, kLabelSize, message.begin());
  const auto append_integer = [&](auto value) {
    for (std::size_t index = sizeof value; index-- > 0;)
      *cursor++ = static_cast<std::uint8_t>(value >> 8 * index);
  };
  (append_integer(values), ...);
  constexpr std::uint8_t kBlockCounter = 1;
  append_integer(kBlockCounter);
  return compute_hmac(secret, message);
}

PacketKey to_packet_key(const Secret& key_material) {
  PacketKey result;
  std::copy_n(key_material.begin(), result.key.size(), result.key.begin());
  std::copy_n(key_material.begin() + result.key.size(), result.iv.size(), result.iv.begin());
  return result;
}

}  // namespace

Secret derive_first_secret(const Secret& handshake_secret, std::uint32_t client_route,
                           std::uint32_t server_route) {
  return expand_secret(handshake_secret, "hst1 first", client_route, server_route);
}

Secret derive_next_secret(const Secret& secret, Epoch next_epoch, Incarnation target_incarnation) {
  return expand_secret(secret, "hst1 next", next_epoch.get_value(), target_incarnation.get_value());
}

ConnectionId derive_connection_id(const Secret& first_secret) {
  const Secret key_material = expand_secret(first_secret, "hst1 id");
  std::uint64_t value = 0;
  for (const std::uint8_t byte : std::span{key_material}.first<sizeof value>()) value = value << 8 | byte;
  return ConnectionId{std::max<std::uint64_t>(value, 1)};  // Zero denotes an incomplete handshake.
}

EpochKeys derive_epoch_keys(const Secret& secret, std::uint64_t generation) {
  if (generation > 0) return derive_epoch_keys(expand_secret(secret, "hst1 generation", generation));
  return {.client_to_server = to_packet_key(expand_secret(secret, "hst1 client")),
          .server_to_client = to_packet_key(expand_secret(secret, "hst1 server"))};
}

Secret derive_status_secret(const Secret& private_key) { return expand_secret(private_key, "hst1 node"); }

Secret derive_log_secret(const Secret& status_secret, Incarnation incarnation) {
  return expand_secret(status_secret, "hst1 log", incarnation.get_value());
}

Secret hash_resume_secret(const Secret& resume_secret) { return expand_secret(resume_secret, "hst1 resume"); }

Secret derive_status_key(const Secret& status_secret, const OwnershipId& ownership) {
  return expand_secret(status_secret, "hst1 status", ownership.connection.get_value(),
                       ownership.epoch.get_value(), ownership.incarnation.get_value());
}

Secret derive_pre_shared_key(const Secret& issuer_secret, ByteView subject) {
  return compute_hmac(issuer_secret, subject);
}

Secret mask_status_key(const Secret& key, const Secret& predecessor_key, const OwnershipId& successor) {
  Secret result = expand_secret(predecessor_key, "hst1 successor", successor.epoch.get_value(),
                                successor.incarnation.get_value());
  std::ranges::transform(result, key, result.begin(), std::bit_xor{});
  return result;
}

Mac compute_mac(const Secret& key, ByteView message) {
  Mac mac;
  std::copy_n(compute_hmac(key, message).begin(), mac.size(), mac.begin());
  return mac;
}

bool is_same_mac(const Mac& left, const Mac& right) {
  return CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

bool verify_mac(const Secret& key, ByteView message, const Mac& mac) {
  return is_same_mac(compute_mac(key, message), mac);
}

}  // namespace hst
