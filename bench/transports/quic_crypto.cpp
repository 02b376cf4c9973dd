#include "bench/transports/quic_crypto.h"

#include <ngtcp2/ngtcp2_crypto_gnutls.h>

#include <algorithm>

#include "bench/transports/sockets.h"

namespace hst::bench {
namespace {

constexpr const char* kQuicTlsPriorities =
    "%DISABLE_TLS13_COMPAT_MODE:NORMAL:-VERS-ALL:+VERS-TLS1.3:-CIPHER-ALL:+AES-128-GCM:"
    "-GROUP-ALL:+GROUP-X25519";
constexpr std::uint8_t kLongHeaderBit = 0x80;

thread_local QuicCrypto* selected_crypto = nullptr;

int generate_connection_id(ngtcp2_conn*, ngtcp2_cid* id, std::uint8_t* reset_token, std::size_t size, void*) {
  id->datalen = size;
  fill_random({id->data, size});
  fill_random({reset_token, NGTCP2_STATELESS_RESET_TOKENLEN});
  return 0;
}

}  // namespace

QuicCredentials::QuicCredentials(const TransportConfig& config) : is_server(config.node != nullptr) {
  gnutls_certificate_credentials_t handle = nullptr;
  check_condition(gnutls_certificate_allocate_credentials(&handle) == 0, "cannot create QUIC credentials");
  certificates.reset(handle);
  const std::string path = config.cluster.credentials_directory /
                           (is_server ? "nodes/" + config.node->name + ".pem" : "authority.pem");
  const int result =
      is_server
          ? gnutls_certificate_set_x509_key_file(handle, path.c_str(), path.c_str(), GNUTLS_X509_FMT_PEM)
          : gnutls_certificate_set_x509_trust_file(handle, path.c_str(), GNUTLS_X509_FMT_PEM);
  if (result < 0) throw std::runtime_error(fmt::format("cannot load {}: {}", path, gnutls_strerror(result)));
}

QuicCrypto::QuicCrypto(QuicCredentials& credentials, ngtcp2_conn* connection)
    : cipher_(credentials.cipher),
      connection_(connection),
      reference_{
          [](ngtcp2_crypto_conn_ref* self) { return static_cast<QuicCrypto*>(self->user_data)->connection_; },
          this} {
  const bool is_server = credentials.is_server;
  gnutls_session_t session = nullptr;
  check_condition(gnutls_init(&session, (is_server ? GNUTLS_SERVER : GNUTLS_CLIENT) | GNUTLS_NO_TICKETS) == 0,
                  "cannot create a GnuTLS session");
  session_.reset(session);
  const auto configure_session = is_server ? ngtcp2_crypto_gnutls_configure_server_session
                                           : ngtcp2_crypto_gnutls_configure_client_session;
  check_condition(
      configure_session(session) == 0 &&
          gnutls_priority_set_direct(session, kQuicTlsPriorities, nullptr) == 0 &&
          gnutls_credentials_set(session, GNUTLS_CRD_CERTIFICATE, credentials.certificates.get()) == 0,
      "cannot configure a GnuTLS session");
  if (!is_server) gnutls_session_set_verify_cert(session, nullptr, 0);
  gnutls_handshake_set_secret_function(session, install_secrets);
  gnutls_session_set_ptr(session, &reference_);
  ngtcp2_conn_set_tls_native_handle(connection, session);
}

void QuicCrypto::select_keys() { selected_crypto = this; }

// The application's keys come last, so they remain in `receive_key_` and `send_key_`.
int QuicCrypto::install_secrets(gnutls_session_t session, gnutls_record_encryption_level_t tls_level,
                                const void* receive_secret, const void* send_secret, std::size_t size) {
  const auto* reference = static_cast<ngtcp2_crypto_conn_ref*>(gnutls_session_get_ptr(session));
  QuicCrypto& self = *static_cast<QuicCrypto*>(reference->user_data);
  const auto install_secret = [&](auto install_key, const void* secret, PacketKey& key) {
    return secret == nullptr ||
           install_key(self.connection_, key.key.data(), nullptr, nullptr,
                       ngtcp2_crypto_gnutls_from_gnutls_record_encryption_level(tls_level),
                       static_cast<const std::uint8_t*>(secret), size) == 0;
  };
  const bool is_installed =
      install_secret(ngtcp2_crypto_derive_and_install_rx_key, receive_secret, self.receive_key_) &&
      install_secret(ngtcp2_crypto_derive_and_install_tx_key, send_secret, self.send_key_);
  return is_installed ? 0 : -1;
}

template <bool kIsEncryption>
int QuicCrypto::apply_cipher(std::uint8_t* output, const ngtcp2_crypto_aead* aead,
                             const ngtcp2_crypto_aead_ctx* context, const std::uint8_t* input,
                             std::size_t size, const std::uint8_t* nonce, std::size_t nonce_size,
                             const std::uint8_t* header, std::size_t header_size) {
  if ((header[0] & kLongHeaderBit) != 0) {
    const auto apply_tls_cipher = kIsEncryption ? ngtcp2_crypto_encrypt_cb : ngtcp2_crypto_decrypt_cb;
    return apply_tls_cipher(output, aead, context, input, size, nonce, nonce_size, header, header_size);
  }
  QuicCrypto& self = *selected_crypto;
  PacketKey& key = kIsEncryption ? self.send_key_ : self.receive_key_;
  std::copy_n(nonce, key.iv.size(), key.iv.begin());
  if constexpr (kIsEncryption) {
    self.cipher_.seal(key, 0, {header, header_size}, {input, size}, output);
    return 0;
  }
  const bool is_authentic =
      size >= kTagSize && self.cipher_.open(key, 0, {header, header_size}, {input, size}, output);
  return is_authentic ? 0 : NGTCP2_ERR_DECRYPT;
}

ngtcp2_callbacks QuicCrypto::make_callbacks() {
  return {.client_initial = ngtcp2_crypto_client_initial_cb,
          .recv_client_initial = ngtcp2_crypto_recv_client_initial_cb,
          .recv_crypto_data = ngtcp2_crypto_recv_crypto_data_cb,
          .encrypt = apply_cipher<true>,
          .decrypt = apply_cipher<false>,
          .hp_mask = ngtcp2_crypto_hp_mask_cb,
          .rand = [](std::uint8_t* output, std::size_t size,
                     const ngtcp2_rand_ctx*) { fill_random({output, size}); },
          .get_new_connection_id = generate_connection_id,
          .update_key = ngtcp2_crypto_update_key_cb,
          .delete_crypto_aead_ctx = ngtcp2_crypto_delete_crypto_aead_ctx_cb,
          .delete_crypto_cipher_ctx = ngtcp2_crypto_delete_crypto_cipher_ctx_cb,
          .get_path_challenge_data = ngtcp2_crypto_get_path_challenge_data_cb,
          .version_negotiation = ngtcp2_crypto_version_negotiation_cb};
}

}  // namespace hst::bench
