// QUIC's TLS 1.3 handshake in GnuTLS, with HST's cipher, group and certificates.
#pragma once

#include <gnutls/gnutls.h>
#include <ngtcp2/ngtcp2_crypto.h>

#include "bench/transports/transport.h"
#include "crypto/packet_cipher.h"

namespace hst::bench {

template <typename Handle>
using OwnedHandle = std::unique_ptr<std::remove_pointer_t<Handle>, void (*)(Handle)>;

// What the connections of one thread share.
struct QuicCredentials {
  explicit QuicCredentials(const TransportConfig& config);

  bool is_server;
  OwnedHandle<gnutls_certificate_credentials_t> certificates{nullptr, gnutls_certificate_free_credentials};
  PacketCipher cipher;
};

// The keys of one connection. HST's PacketCipher protects the payload of packets after the handshake.
class QuicCrypto {
 public:
  // Has only the cryptographic callbacks.
  static ngtcp2_callbacks make_callbacks();

  QuicCrypto(QuicCredentials& credentials, ngtcp2_conn* connection);
  QuicCrypto(const QuicCrypto&) = delete;
  QuicCrypto& operator=(const QuicCrypto&) = delete;

  // Call it before ngtcp2 reads or writes a packet, because its cipher callbacks do not name the connection.
  void select_keys();

 private:
  static int install_secrets(gnutls_session_t session, gnutls_record_encryption_level_t tls_level,
                             const void* receive_secret, const void* send_secret, std::size_t size);
  template <bool kIsEncryption>
  static int apply_cipher(std::uint8_t* output, const ngtcp2_crypto_aead* aead,
                          const ngtcp2_crypto_aead_ctx* context, const std::uint8_t* input, std::size_t size,
                          const std::uint8_t* nonce, std::size_t nonce_size, const std::uint8_t* header,
                          std::size_t header_size);

  PacketCipher& cipher_;
  ngtcp2_conn* connection_;
  ngtcp2_crypto_conn_ref reference_;
  OwnedHandle<gnutls_session_t> session_{nullptr, gnutls_deinit};
  PacketKey receive_key_;
  PacketKey send_key_;
};

}  // namespace hst::bench
