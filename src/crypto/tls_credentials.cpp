#include <fmt/core.h>
#include <openssl/core_names.h>

#include <algorithm>

#include "crypto/certificate.h"
#include "crypto/key_schedule.h"
#include "crypto/tls_handshake.h"
#include "hst/error.h"

namespace hst {
namespace {

// Depends only on the key, not on its encoding. Throws Error for a type that no handshake can use.
Secret read_key_material(const EVP_PKEY& key) {
  char group_name[64] = "";
  EVP_PKEY_get_group_name(&key, group_name, sizeof group_name, nullptr);
  const bool is_p256 = std::string_view{group_name} == SN_X9_62_prime256v1;
  const bool is_rsa = EVP_PKEY_is_a(&key, "RSA") == 1;
  Secret material{};
  if (std::size_t size = material.size(); EVP_PKEY_is_a(&key, "ED25519") == 1) {
    require_success(EVP_PKEY_get_raw_private_key(&key, material.data(), &size),
                    "cannot read private_key_pem");
    return material;
  }
  if (!is_p256 && !is_rsa && std::string_view{group_name} != SN_secp384r1)
    throw Error(ErrorKind::kCredentials,
                "private_key_pem must be an ECDSA P-256 or P-384, Ed25519 or RSA key");
  BIGNUM* number = nullptr;
  EVP_PKEY_get_bn_param(&key, is_rsa ? OSSL_PKEY_PARAM_RSA_D : OSSL_PKEY_PARAM_PRIV_KEY, &number);
  const OpenSslPointer<BIGNUM> owned_number{number};
  Bytes scalar((EVP_PKEY_get_bits(&key) + 7) / 8);
  require_success(number && BN_bn2binpad(number, scalar.data(), static_cast<int>(scalar.size())) > 0,
                  "cannot read private_key_pem");
  if (is_p256) {
    std::copy_n(scalar.begin(), material.size(), material.begin());
  } else {
    SHA256(scalar.data(), scalar.size(), material.data());
  }
  return material;
}

// Fails at start-up with the cause, instead of in every handshake with only an alert from the peer.
// Returns `identity` with the values of its chain.
PeerIdentity verify_local_certificate(X509_STORE& authorities, X509& certificate,
                                      STACK_OF(X509) & intermediates, PeerIdentity identity, int purpose) {
  const OpenSslPointer<X509_STORE_CTX> context{X509_STORE_CTX_new()};
  require_success(context && X509_STORE_CTX_init(context.get(), &authorities, &certificate, &intermediates) &&
                      X509_STORE_CTX_set_purpose(context.get(), purpose),
                  "cannot start certificate verification");
  if (X509_verify_cert(context.get()) != 1) {
    const int error = X509_STORE_CTX_get_error(context.get());
    throw Error(
        ErrorKind::kCredentials,
        fmt::format(
            "the certificate of \"{}\" is invalid: {}; {}", identity.name,
            X509_verify_cert_error_string(error),
            error == X509_V_ERR_INVALID_PURPOSE
                ? "it and its authorities must permit signatures and clientAuth, plus serverAuth for a server"
                : "use a current one from the configured authority"));
  }
  read_verified_chain(*context, identity);
  return identity;
}

// Whether it is a result of `openssl x509 -addreject anyExtendedKeyUsage`.
bool is_rejected(X509& certificate) {
  const STACK_OF(ASN1_OBJECT)* usages = X509_get0_reject_objects(&certificate);
  for (int index = 0; index < sk_ASN1_OBJECT_num(usages); ++index) {
    if (OBJ_obj2nid(sk_ASN1_OBJECT_value(usages, index)) == NID_anyExtendedKeyUsage) return true;
  }
  return false;
}

// OpenSSL skips what it does not recognize as PEM, which would leave the key of a reject entry trusted.
void check_reject_entries(std::string_view pem) {
  constexpr std::string_view kLabel = "BEGIN TRUSTED CERTIFICATE";
  bool is_unreadable = pem.find('\0') < pem.find_last_not_of('\0');
  for (std::size_t offset = pem.find(kLabel); offset != std::string_view::npos;
       offset = pem.find(kLabel, offset + 1)) {
    const std::string_view prefix = pem.substr(0, offset);
    is_unreadable |= !prefix.ends_with("\n-----") && prefix != "-----" && prefix != "\xEF\xBB\xBF-----";
  }
  if (is_unreadable) {
    throw Error(
        ErrorKind::kCredentials,
        "authority_pem has an unreadable entry; each BEGIN line must start in the first column, in ASCII");
  }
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
    return create_tls_client_handshake(*context_, server_name, revoked_keys_);
  }
  std::unique_ptr<Handshake> create_server_handshake() const override {
    return create_tls_server_handshake(*context_, revoked_keys_);
  }
  PeerIdentity get_identity() const override { return identity_; }
  std::chrono::sys_seconds get_expiry() const override { return identity_.expiry; }
  Secret derive_status_secret() const override { return status_secret_; }

 private:
  X509_STORE& get_authorities() const { return *SSL_CTX_get_cert_store(context_.get()); }

  void load_authorities(const TlsConfig& config) {
    X509_STORE_set_flags(&get_authorities(), X509_V_FLAG_PARTIAL_CHAIN);
    const auto certificates = parse_certificates(config.authority_pem, "authority_pem");
    check_reject_entries(config.authority_pem);
    std::set<std::string> revoked_keys;
    for (int index = 0; index < sk_X509_num(certificates.get()); ++index) {
      X509* certificate = sk_X509_value(certificates.get(), index);
      if (is_rejected(*certificate)) {
        revoked_keys.insert(compute_key_fingerprint(*certificate));
      } else {
        require_success(X509_STORE_add_cert(&get_authorities(), certificate), "cannot load authority_pem");
      }
    }
    if (!revoked_keys.empty())
      revoked_keys_ = std::make_shared<std::set<std::string>>(std::move(revoked_keys));
  }

  void load_certificate(const TlsConfig& config) {
    const auto chain = parse_certificates(config.certificate_pem, "certificate_pem");
    const OpenSslPointer<X509> certificate{sk_X509_shift(chain.get())};
    const PeerIdentity identity = require_identity(*certificate);
    // A server is the TLS client of the peer links that it opens.
    identity_ =
        verify_local_certificate(get_authorities(), *certificate, *chain, identity, X509_PURPOSE_SSL_CLIENT);
    if (identity.role == PeerRole::kServer)
      verify_local_certificate(get_authorities(), *certificate, *chain, identity, X509_PURPOSE_SSL_SERVER);

    const auto key = parse_private_key(config.private_key_pem, "private_key_pem");
    status_secret_ = hst::derive_status_secret(read_key_material(*key));
    require_success(
        SSL_CTX_use_cert_and_key(context_.get(), certificate.get(), key.get(), chain.get(), 1) == 1,
        "cannot use private_key_pem with certificate_pem");
  }

  OpenSslPointer<SSL_CTX> context_;
  RevokedKeys revoked_keys_;
  PeerIdentity identity_;
  Secret status_secret_{};
};

}  // namespace

std::shared_ptr<const Credentials> create_tls_credentials(const TlsConfig& config) {
  return std::make_shared<const TlsCredentials>(config);
}

}  // namespace hst
