#include "crypto/tls_handshake.h"

#include <openssl/err.h>

#include <algorithm>

#include "base/check.h"
#include "crypto/certificate.h"
#include "crypto/library_context.h"

namespace hst {
namespace {

constexpr std::string_view kExporterLabel = "EXPORTER-hst1";
constexpr long kMaxCertificateChainSize = 16 << 10;
// From the range for private use (RFC 8446, section 11).
constexpr unsigned kParametersExtensionType = 0xff48;

class TlsHandshake final : public Handshake {
 public:
  // A client has a `server_name`, which may be the empty string; a server has none.
  TlsHandshake(SSL_CTX& context, RevokedKeys revoked_keys, std::optional<std::string> server_name)
      : context_(&context), revoked_keys_(std::move(revoked_keys)), server_name_(std::move(server_name)) {
    SSL_CTX_up_ref(&context);
  }

  // A server's first call may run on a worker thread, so it does all the work that can precede Finished.
  Progress advance(ByteView input, Bytes& output) override {
    if (!ssl_) create_connection();
    ERR_clear_error();  // SSL_get_error would report an unrelated entry of this thread's queue.
    std::size_t written_size = 0;
    HST_CHECK(
        input.empty() || BIO_write_ex(SSL_get_rbio(ssl_.get()), input.data(), input.size(), &written_size),
        "cannot buffer {} handshake bytes", input.size());
    const int error = SSL_get_error(ssl_.get(), SSL_do_handshake(ssl_.get()));

    BIO* output_buffer = SSL_get_wbio(ssl_.get());
    const ByteView flight = to_bytes(get_contents(*output_buffer));
    output.insert(output.end(), flight.begin(), flight.end());
    BIO_reset(output_buffer);

    if (error == SSL_ERROR_WANT_READ) {
      if (!server_name_ && !secret_ && !flight.empty()) try_export_secret();
      return Incomplete{};
    }
    if (error == SSL_ERROR_NONE) {
      HST_CHECK(secret_ || try_export_secret(), "the TLS exporter failed: {}", take_openssl_error());
      const bool has_used_key = SSL_session_reused(ssl_.get()) == 1;
      return Complete{*secret_, std::move(has_used_key ? pre_shared_key_.value().peer : peer_),
                      std::move(peer_parameters_), has_used_key};
    }
    return Failed{rejection_reason_.value_or("TLS handshake failed: " + take_openssl_error())};
  }

  // OpenSSL calls this for each peer that presents a certificate. A client therefore rejects the wrong server
  // before it sends its own certificate.
  static int verify_peer(X509_STORE_CTX* chain, void*) {
    auto* ssl = static_cast<SSL*>(X509_STORE_CTX_get_ex_data(chain, SSL_get_ex_data_X509_STORE_CTX_idx()));
    return static_cast<TlsHandshake*>(SSL_get_app_data(ssl))->verify_chain(*chain);
  }

  // OpenSSL's callbacks for the parameters extension. A server adds it only after it has parsed the client's.
  static int add_parameters(SSL* ssl, unsigned, unsigned, const unsigned char** data, std::size_t* size,
                            X509*, std::size_t, int*, void*) {
    TlsHandshake& self = *static_cast<TlsHandshake*>(SSL_get_app_data(ssl));
    if (!self.parameter_source_) return 0;
    self.local_parameters_ = self.parameter_source_(self.peer_parameters_);
    *data = self.local_parameters_.data();
    *size = self.local_parameters_.size();
    return 1;
  }

  static int parse_parameters(SSL* ssl, unsigned, unsigned, const unsigned char* data, std::size_t size,
                              X509*, std::size_t, int*, void*) {
    static_cast<TlsHandshake*>(SSL_get_app_data(ssl))->peer_parameters_.assign(data, data + size);
    return 1;
  }

  // OpenSSL's callbacks for an external pre-shared key. Without a session, the handshake uses certificates.
  static int offer_key(SSL* ssl, const EVP_MD*, const unsigned char** label, std::size_t* size,
                       SSL_SESSION** session) {
    TlsHandshake& self = *static_cast<TlsHandshake*>(SSL_get_app_data(ssl));
    *session = self.create_key_session({});
    if (*session == nullptr) return 1;
    *label = self.pre_shared_key_->label.data();
    *size = self.pre_shared_key_->label.size();
    return 1;
  }

  static int accept_key(SSL* ssl, const unsigned char* label, std::size_t size, SSL_SESSION** session) {
    *session = static_cast<TlsHandshake*>(SSL_get_app_data(ssl))->create_key_session({label, size});
    // OpenSSL 3.0 omits the key exchange only without a common group, and no default client has this one.
    const int group = NID_ffdhe8192;
    return *session == nullptr || SSL_set1_groups(ssl, &group, 1) == 1;
  }

 private:
  void create_connection() {
    ssl_.reset(SSL_new(context_.get()));
    BIO* input = BIO_new(BIO_s_mem());
    BIO* output = BIO_new(BIO_s_mem());
    HST_CHECK(ssl_ && input && output && SSL_set_app_data(ssl_.get(), this),
              "cannot allocate a handshake: {}", take_openssl_error());
    SSL_set_bio(ssl_.get(), input, output);
    if (server_name_) {
      SSL_set_connect_state(ssl_.get());
    } else {
      SSL_set_accept_state(ssl_.get());
    }
  }

  // A server whose certificate is unknown may be a revoked one.
  bool may_be_revoked(const PeerIdentity& peer) const {
    if (!revoked_keys_ || peer.role == PeerRole::kAnonymous) return false;
    return peer.key_fingerprint.empty() ||
           std::ranges::any_of(peer.list_chain_fingerprints(),
                               [&](const std::string& key) { return revoked_keys_->contains(key); });
  }

  // Returns null if there is no usable key. OpenSSL takes the ownership.
  SSL_SESSION* create_key_session(ByteView label) {
    pre_shared_key_ = key_source_ ? key_source_(label) : std::nullopt;
    if (!pre_shared_key_ || may_be_revoked(pre_shared_key_->peer)) return nullptr;
    constexpr std::array<std::uint8_t, 2> kCipherSuite{0x13, 0x01};  // TLS_AES_128_GCM_SHA256.
    const Secret& secret = pre_shared_key_->secret;
    SSL_SESSION* session = SSL_SESSION_new();
    HST_CHECK(
        session && SSL_SESSION_set1_master_key(session, secret.data(), secret.size()) &&
            SSL_SESSION_set_cipher(session, SSL_CIPHER_find(ssl_.get(), kCipherSuite.data())) &&
            SSL_SESSION_set1_id_context(session, to_bytes(kExporterLabel).data(), kExporterLabel.size()) &&
            SSL_SESSION_set_protocol_version(session, TLS1_3_VERSION),
        "cannot allocate a session: {}", take_openssl_error());
    return session;
  }

  bool verify_chain(X509_STORE_CTX& chain) {
    const auto reject_peer = [&](int error, std::string_view cause) {
      X509_STORE_CTX_set_error(&chain, error);
      rejection_reason_ =
          fmt::format("the {}'s certificate was rejected: {}", server_name_ ? "server" : "client", cause);
      return false;
    };
    if (X509_verify_cert(&chain) != 1) {
      const int error = X509_STORE_CTX_get_error(&chain);
      return reject_peer(error, X509_verify_cert_error_string(error));
    }
    const STACK_OF(X509)* certificates = X509_STORE_CTX_get0_chain(&chain);
    for (int index = 0; revoked_keys_ && index < sk_X509_num(certificates); ++index) {
      if (revoked_keys_->contains(compute_key_fingerprint(*sk_X509_value(certificates, index))))
        return reject_peer(X509_V_ERR_CERT_REVOKED, "the authority file lists its key as revoked");
    }
    std::optional<PeerIdentity> identity = read_identity(*X509_STORE_CTX_get0_cert(&chain));
    if (!identity || (server_name_ && identity->role != PeerRole::kServer)) {
      return reject_peer(X509_V_ERR_INVALID_PURPOSE, "it lacks the required extended key usage or name");
    }
    if (server_name_ && !server_name_->empty() && !identity->has_name(*server_name_)) {
      return reject_peer(X509_V_ERR_HOSTNAME_MISMATCH,
                         fmt::format("its name is \"{}\", expected \"{}\"", identity->name, *server_name_));
    }
    peer_ = std::move(*identity);
    read_verified_chain(chain, peer_);
    return true;
  }

  // It fails until the server has sent its Finished, as after a HelloRetryRequest.
  bool try_export_secret() {
    Erasing<Secret> secret{};
    if (SSL_export_keying_material(ssl_.get(), secret.data(), secret.size(), kExporterLabel.data(),
                                   kExporterLabel.size(), nullptr, 0, 0) == 1)
      secret_ = secret;
    return secret_.has_value();
  }

  OpenSslPointer<SSL_CTX> context_;
  OpenSslPointer<SSL> ssl_;
  RevokedKeys revoked_keys_;
  std::optional<std::string> server_name_;
  PeerIdentity peer_;
  std::optional<Erasing<Secret>> secret_;
  std::optional<PreSharedKey> pre_shared_key_;
  Bytes local_parameters_;
  Bytes peer_parameters_;
  std::optional<std::string> rejection_reason_;
};

// A client sends a key share for the first group, and a server takes that share if it has the group. So
// parties that prefer different groups connect, as in a rolling restart that changes the setting.
void set_groups(SSL_CTX& context, std::string groups) {
  require_success(
      SSL_CTX_set1_groups_list(&context, groups.c_str()),
      fmt::format("key_exchange_group=\"{}\" is not a TLS group such as X25519 or P-256", groups));
  // OpenSSL keeps its list if the new one has a duplicate, or a group that no configured provider offers.
  for (const char* group : {":X25519", ":P-256", ":X448", ":P-384", ":P-521"}) {
    if (SSL_CTX_set1_groups_list(&context, (groups + group).c_str()) == 1) groups += group;
  }
  ERR_clear_error();
}

}  // namespace

OpenSslPointer<SSL_CTX> create_tls_context(const std::string& key_exchange_group) {
  OpenSslPointer<SSL_CTX> result{SSL_CTX_new_ex(get_handshake_library_context(), nullptr, TLS_method())};
  SSL_CTX* context = result.get();
  // One version and cipher suite keep each flight within one datagram, with P-256 keys.
  require_success(
      context && SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) &&
          SSL_CTX_set_max_proto_version(context, TLS1_3_VERSION) &&
          SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") &&
          SSL_CTX_set1_sigalgs_list(
              context, "ecdsa_secp256r1_sha256:ed25519:ecdsa_secp384r1_sha384:rsa_pss_rsae_sha256"),
      "cannot configure TLS 1.3");
  set_groups(*context, key_exchange_group);
  SSL_CTX_clear_options(context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
  SSL_CTX_set_options(context, SSL_OP_NO_TICKET | SSL_OP_NO_ENCRYPT_THEN_MAC |
                                   SSL_OP_NO_EXTENDED_MASTER_SECRET | SSL_OP_ALLOW_NO_DHE_KEX);
  // A server that verifies certificates accepts no pre-shared key without this.
  SSL_CTX_set_session_id_context(context, to_bytes(kExporterLabel).data(), kExporterLabel.size());
  SSL_CTX_set_psk_use_session_callback(context, TlsHandshake::offer_key);
  SSL_CTX_set_psk_find_session_callback(context, TlsHandshake::accept_key);
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  // With automatic chain building, each handshake would verify the local certificate and send the root.
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN | SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_max_cert_list(context, kMaxCertificateChainSize);
  // A server requests a certificate but accepts a client that has none.
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER, nullptr);
  SSL_CTX_set_cert_verify_callback(context, TlsHandshake::verify_peer, nullptr);
  require_success(SSL_CTX_add_custom_ext(context, kParametersExtensionType,
                                         SSL_EXT_CLIENT_HELLO | SSL_EXT_TLS1_3_ENCRYPTED_EXTENSIONS,
                                         TlsHandshake::add_parameters, nullptr, nullptr,
                                         TlsHandshake::parse_parameters, nullptr),
                  "cannot register the parameters extension");
  return result;
}

std::unique_ptr<Handshake> create_tls_client_handshake(SSL_CTX& context, const std::string& server_name,
                                                       RevokedKeys revoked_keys) {
  return std::make_unique<TlsHandshake>(context, std::move(revoked_keys), server_name);
}

std::unique_ptr<Handshake> create_tls_server_handshake(SSL_CTX& context, RevokedKeys revoked_keys) {
  return std::make_unique<TlsHandshake>(context, std::move(revoked_keys), std::nullopt);
}

}  // namespace hst
