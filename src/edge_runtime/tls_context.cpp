#include "edge_runtime/tls_context.h"

#include <fmt/core.h>
#include <openssl/err.h>

#include "crypto/library_context.h"

namespace hst::edge {
namespace {

TlsContext create_context(OSSL_LIB_CTX* library) {
  TlsContext context{SSL_CTX_new_ex(library, nullptr, TLS_method())};
  require_success(
      context && SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION) &&
          SSL_CTX_set_cipher_list(context.get(), "ECDHE+AES128+AESGCM:ECDHE+AESGCM:ECDHE+CHACHA20") &&
          SSL_CTX_set_ciphersuites(
              context.get(), "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256"),
      "cannot create a TLS context");
  // Every client has one of these. P-384, which a system's configuration may prefer, takes 3 ms for each.
  require_success(SSL_CTX_set1_groups_list(context.get(), "X25519:P-256"), "cannot select the TLS groups");
  // Most processors have instructions for SHA-256, but not for SHA-384, which many clients prefer.
  SSL_CTX_set_options(context.get(), SSL_OP_CIPHER_SERVER_PREFERENCE | SSL_OP_PRIORITIZE_CHACHA |
                                         SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET);
  // The two buffers of an idle connection would take 34 KiB.
  SSL_CTX_set_mode(context.get(), SSL_MODE_RELEASE_BUFFERS | SSL_MODE_ENABLE_PARTIAL_WRITE |
                                      SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER);
  SSL_CTX_set_read_ahead(context.get(), 1);
  // A terminal reconnects when its edge is lost, and no other edge could resume its TLS session.
  SSL_CTX_set_session_cache_mode(context.get(), SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context.get(), 0);
  SSL_CTX_set_default_passwd_cb(context.get(), [](char*, int, int, void*) { return -1; });
  return context;
}

void require_authority(SSL_CTX& context, const std::filesystem::path& path) {
  require_success(SSL_CTX_load_verify_file(&context, path.c_str()),
                  fmt::format("{} must contain the PEM certificates of authorities", path.string()));
  SSL_CTX_set_verify(&context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  X509_STORE_set_flags(SSL_CTX_get_cert_store(&context), X509_V_FLAG_PARTIAL_CHAIN);
}

// The top of the chain is trusted as it is, also if another authority has issued it.
int accept_anchor_without_crl(int is_valid, X509_STORE_CTX* verification) {
  const bool is_anchor = X509_STORE_CTX_get_error_depth(verification) ==
                         sk_X509_num(X509_STORE_CTX_get0_chain(verification)) - 1;
  return is_valid != 0 ||
         (is_anchor && X509_STORE_CTX_get_error(verification) == X509_V_ERR_UNABLE_TO_GET_CRL);
}

}  // namespace

TlsContext create_server_context(const std::filesystem::path& certificate_file,
                                 const std::filesystem::path& key_file,
                                 const std::filesystem::path& client_authority_file) {
  TlsContext context = create_context(/*library=*/nullptr);
  require_success(SSL_CTX_use_certificate_chain_file(context.get(), certificate_file.c_str()),
                  fmt::format("{} must contain the edge's PEM certificate chain", certificate_file.string()));
  require_success(SSL_CTX_use_PrivateKey_file(context.get(), key_file.c_str(), SSL_FILETYPE_PEM) &&
                      SSL_CTX_check_private_key(context.get()),
                  fmt::format("{} must contain that certificate's unencrypted PEM key", key_file.string()));
  if (!client_authority_file.empty()) require_authority(*context, client_authority_file);
  return context;
}

void require_revocation_lists(SSL_CTX& context, const std::filesystem::path& crl_file) {
  X509_STORE* store = SSL_CTX_get_cert_store(&context);
  require_success(X509_load_crl_file(X509_STORE_add_lookup(store, X509_LOOKUP_file()), crl_file.c_str(),
                                     X509_FILETYPE_PEM) > 0,
                  fmt::format("{} must contain PEM certificate revocation lists", crl_file.string()));
  X509_STORE_set_flags(store, X509_V_FLAG_CRL_CHECK | X509_V_FLAG_CRL_CHECK_ALL);
  X509_STORE_set_verify_cb(store, accept_anchor_without_crl);
}

bool is_revoked(SSL_CTX& context, X509& certificate, STACK_OF(X509) * intermediates) {
  const OpenSslPointer<X509_STORE_CTX> verification{X509_STORE_CTX_new()};
  require_success(verification && X509_STORE_CTX_init(verification.get(), SSL_CTX_get_cert_store(&context),
                                                      &certificate, intermediates),
                  "cannot verify a certificate");
  X509_STORE_CTX_set_verify_cb(verification.get(), [](int is_valid, X509_STORE_CTX* state) -> int {
    return is_valid != 0 || X509_STORE_CTX_get_error(state) != X509_V_ERR_CERT_REVOKED;
  });
  X509_verify_cert(verification.get());
  ERR_clear_error();
  return X509_STORE_CTX_get_error(verification.get()) == X509_V_ERR_CERT_REVOKED;
}

TlsContext create_client_context(const std::filesystem::path& authority_file) {
  TlsContext context = create_context(get_handshake_library_context());
  require_authority(*context, authority_file);
  return context;
}

}  // namespace hst::edge
