#include <fmt/core.h>
#include <openssl/core_names.h>

#include "crypto/certificate.h"
#include "crypto/key_schedule.h"
#include "crypto/tls_handshake.h"
#include "hst/error.h"

namespace hst {
namespace {

Secret read_private_scalar(const EVP_PKEY& key) {
  char group_name[64] = "";
  EVP_PKEY_get_group_name(&key, group_name, sizeof group_name, nullptr);
  if (std::string_view{group_name} != SN_X9_62_prime256v1) {
    throw Error(ErrorKind::kCredentials, "private_key_pem must be an ECDSA P-256 key");
  }
  BIGNUM* number = nullptr;
  EVP_PKEY_get_bn_param(&key, OSSL_PKEY_PARAM_PRIV_KEY, &number);
  const OpenSslPointer<BIGNUM> owned_number{number};
  Secret scalar;
  require_success(number && BN_bn2binpad(number, scalar.data(), scalar.size()) > 0,
                  "cannot read the scalar of private_key_pem");
  return scalar;
}

// Fails at start-up with the cause, instead of in every handshake with only an alert from the peer.
void verify_local_certificate(X509_STORE& authorities, X509& certificate, STACK_OF(X509) & intermediates,
                              const std::string& name) {
  const OpenSslPointer<X509_STORE_CTX> chain{X509_STORE_CTX_new()};
  require_success(chain && X509_STORE_CTX_init(chain.get(), &authorities, &certificate, &intermediates),
                  "cannot start certificate verification");
  if (X509_verify_cert(chain.get()) == 1) return;
  throw Error(
      ErrorKind::kCredentials,
      fmt::format("the certificate of \"{}\" is invalid: {}; use a current one from the configured authority",
                  name, X509_verify_cert_error_string(X509_STORE_CTX_get_error(chain.get()))));
}

class TlsCredentials final : public Credentials {
 public:
  explicit TlsCredentials(const TlsConfig& config) : context_(create_tls_context(config.key_exchange_group)) {
    load_authorities(config);
    if (config.certificate_pem.empty() && config.private_key_pem.empty()) {
      fill_random(status_secret_);
    } else {
      load_certificate(config);
    }
  }

  std::unique_ptr<Handshake> create_client_handshake(const std::string& server_name) const override {
    return create_tls_client_handshake(*context_, server_name);
  }
  std::unique_ptr<Handshake> create_server_handshake() const override {
    return create_tls_server_handshake(*context_);
  }
  PeerIdentity get_identity() const override { return identity_; }
  Secret derive_status_secret() const override { return status_secret_; }

 private:
  X509_STORE& get_authorities() const { return *SSL_CTX_get_cert_store(context_.get()); }

  void load_authorities(const TlsConfig& config) {
    const auto certificates = parse_certificates(config.authority_pem, "authority_pem");
    for (int index = 0; index < sk_X509_num(certificates.get()); ++index) {
      require_success(X509_STORE_add_cert(&get_authorities(), sk_X509_value(certificates.get(), index)),
                      "cannot load authority_pem");
    }
  }

  void load_certificate(const TlsConfig& config) {
    const auto chain = parse_certificates(config.certificate_pem, "certificate_pem");
    const OpenSslPointer<X509> certificate{sk_X509_shift(chain.get())};
    std::optional<PeerIdentity> identity = read_identity(*certificate);
    if (!identity) {
      throw Error(ErrorKind::kCredentials,
                  "certificate_pem must have one common name and the extended key usage clientAuth, plus "
                  "serverAuth for a server");
    }
    identity_ = std::move(*identity);
    verify_local_certificate(get_authorities(), *certificate, *chain, identity_.name);

    const auto key = parse_private_key(config.private_key_pem, "private_key_pem");
    status_secret_ = hst::derive_status_secret(read_private_scalar(*key));
    require_success(
        SSL_CTX_use_cert_and_key(context_.get(), certificate.get(), key.get(), chain.get(), 1) == 1,
        "cannot use private_key_pem with certificate_pem");
  }

  OpenSslPointer<SSL_CTX> context_;
  PeerIdentity identity_;
  Secret status_secret_{};
};

}  // namespace

std::shared_ptr<const Credentials> create_tls_credentials(const TlsConfig& config) {
  return std::make_shared<const TlsCredentials>(config);
}

}  // namespace hst
