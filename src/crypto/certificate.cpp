#include "crypto/certificate.h"

#include <fmt/format.h>
#include <openssl/err.h>

#include <algorithm>
#include <bit>

#include "base/check.h"
#include "hst/certificate_age.h"
#include "hst/error.h"

namespace hst {
namespace {

// A certificate is valid from this long before its creation, so that a peer with a slower clock accepts it.
constexpr std::chrono::seconds kClockSkewAllowance = std::chrono::days{1};
constexpr std::size_t kMaxNameSize = 64;  // ub-common-name of RFC 5280.

struct Extension {
  int nid;
  const char* value;
};

OpenSslPointer<BIO> create_reader(std::string_view text) {
  OpenSslPointer<BIO> reader{BIO_new_mem_buf(text.data(), static_cast<int>(text.size()))};
  require_success(reader != nullptr, "cannot create a PEM reader");
  return reader;
}

// OpenSSL's default callback would prompt on the terminal.
int refuse_passphrase(char*, int, int, void*) { return -1; }

OpenSslPointer<EVP_PKEY> generate_key() {
  OpenSslPointer<EVP_PKEY> key{EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256")};
  require_success(key != nullptr, "cannot generate a P-256 key");
  return key;
}

OpenSslPointer<X509> create_unsigned_certificate(const std::string& name, EVP_PKEY& key,
                                                 std::chrono::seconds validity) {
  if (name.empty() || name.size() > kMaxNameSize) {
    throw Error(ErrorKind::kInvalidArgument,
                fmt::format("certificate name \"{}\" must have 1 to {} bytes", name, kMaxNameSize));
  }
  std::array<std::uint8_t, 8> random_bytes;
  fill_random(random_bytes);
  const auto serial_number = std::bit_cast<std::uint64_t>(random_bytes) | 1;

  OpenSslPointer<X509> result{X509_new()};
  X509* certificate = result.get();
  require_success(
      certificate && X509_set_version(certificate, X509_VERSION_3) &&
          ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial_number) &&
          X509_gmtime_adj(X509_getm_notBefore(certificate), -kClockSkewAllowance.count()) &&
          X509_gmtime_adj(X509_getm_notAfter(certificate), validity.count()) &&
          X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), NID_commonName, MBSTRING_UTF8,
                                     to_bytes(name).data(), static_cast<int>(name.size()), -1, 0) &&
          X509_set_pubkey(certificate, &key),
      fmt::format("cannot create a certificate with name=\"{}\" and validity={}s", name, validity.count()));
  return result;
}

void sign_certificate(X509& certificate, X509& issuer, EVP_PKEY& issuer_key,
                      const std::vector<Extension>& extensions) {
  require_success(X509_set_issuer_name(&certificate, X509_get_subject_name(&issuer)),
                  "cannot set the issuer");
  X509V3_CTX context{};
  X509V3_set_ctx(&context, &issuer, &certificate, nullptr, nullptr, 0);
  for (const auto& [nid, value] : extensions) {
    const OpenSslPointer<X509_EXTENSION> extension{X509V3_EXT_conf_nid(nullptr, &context, nid, value)};
    require_success(extension && X509_add_ext(&certificate, extension.get(), -1),
                    fmt::format("cannot add the certificate extension {}", OBJ_nid2sn(nid)));
  }
  require_success(X509_sign(&certificate, &issuer_key, EVP_sha256()) > 0, "cannot sign the certificate");
}

// In the syntax of OpenSSL's configuration files.
std::string format_alternative_names(const std::vector<std::string>& names) {
  std::vector<std::string> entries;
  for (const std::string& name : names) {
    if (name.find(',') != std::string::npos)
      throw Error(ErrorKind::kInvalidArgument, fmt::format("the alternative name {:?} has a comma", name));
    ASN1_OCTET_STRING* address = a2i_IPADDRESS(name.c_str());
    entries.push_back((address != nullptr ? "IP:" : "DNS:") + name);
    ASN1_OCTET_STRING_free(address);
  }
  return fmt::format("{}", fmt::join(entries, ","));
}

CertifiedKey encode_pem(const X509& certificate, const EVP_PKEY& key) {
  const OpenSslPointer<BIO> certificate_pem{BIO_new(BIO_s_mem())};
  const OpenSslPointer<BIO> key_pem{BIO_new(BIO_s_mem())};
  require_success(certificate_pem && key_pem && PEM_write_bio_X509(certificate_pem.get(), &certificate) &&
                      PEM_write_bio_PrivateKey(key_pem.get(), &key, nullptr, nullptr, 0, nullptr, nullptr),
                  "cannot encode PEM");
  return {std::string{get_contents(*certificate_pem)}, std::string{get_contents(*key_pem)}};
}

std::optional<PeerRole> read_role(X509& certificate) {
  // Without the extension, OpenSSL reports every usage as permitted.
  if (!(X509_get_extension_flags(&certificate) & EXFLAG_XKUSAGE)) return std::nullopt;
  const std::uint32_t usage = X509_get_extended_key_usage(&certificate);
  if (usage & XKU_SSL_SERVER) return PeerRole::kServer;
  if (usage & XKU_SSL_CLIENT) return PeerRole::kClient;
  return std::nullopt;
}

std::string read_text(const ASN1_STRING* value) {
  unsigned char* text = nullptr;
  const int size = ASN1_STRING_to_UTF8(&text, value);
  std::string result(text, text + std::max(size, 0));
  OPENSSL_free(text);
  return result;
}

std::vector<std::string> read_alternative_names(const X509& certificate) {
  const OpenSslPointer<GENERAL_NAMES> entries{
      static_cast<GENERAL_NAMES*>(X509_get_ext_d2i(&certificate, NID_subject_alt_name, nullptr, nullptr))};
  std::vector<std::string> names;
  for (int index = 0; index < sk_GENERAL_NAME_num(entries.get()); ++index) {
    const GENERAL_NAME& entry = *sk_GENERAL_NAME_value(entries.get(), index);
    if (entry.type == GEN_DNS || entry.type == GEN_EMAIL) names.push_back(read_text(entry.d.ia5));
  }
  std::erase(names, "");
  return names;
}

// The chain of the first certificate may be in any order, and may repeat a key.
void require_single_chain(const STACK_OF(X509) & certificates) {
  std::vector<X509*> others;
  for (int index = 1; index < sk_X509_num(&certificates); ++index)
    others.push_back(sk_X509_value(&certificates, index));
  for (std::vector<X509*> pending{sk_X509_value(&certificates, 0)}; !pending.empty();) {
    X509* subject = pending.back();
    pending.pop_back();
    std::erase_if(others, [&](X509* other) {
      EVP_PKEY* key = X509_get0_pubkey(other);
      if (EVP_PKEY_eq(key, X509_get0_pubkey(subject)) != 1 && X509_verify(subject, key) != 1) return false;
      pending.push_back(other);
      return true;
    });
  }
  ERR_clear_error();
  if (others.empty()) return;
  throw Error(ErrorKind::kCredentials,
              fmt::format("certificate_pem also has the certificate of {:?}, which is no issuer of its first "
                          "one; put each certificate in its own file",
                          read_common_name(*others.front())));
}

}  // namespace

std::string read_common_name(const X509& certificate) {
  const X509_NAME* subject = X509_get_subject_name(&certificate);
  const int index = X509_NAME_get_index_by_NID(subject, NID_commonName, -1);
  if (index < 0 || X509_NAME_get_index_by_NID(subject, NID_commonName, index) >= 0) return {};
  return read_text(X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index)));
}

std::string compute_key_fingerprint(const X509& certificate) {
  std::array<std::uint8_t, SHA256_DIGEST_LENGTH> digest{};
  HST_CHECK(X509_pubkey_digest(&certificate, EVP_sha256(), digest.data(), nullptr) == 1,
            "cannot hash a public key: {}", take_openssl_error());
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

OpenSslPointer<STACK_OF(X509)> parse_certificates(std::string_view pem, std::string_view parameter_name) {
  ERR_clear_error();
  const OpenSslPointer<BIO> reader = create_reader(pem);
  OpenSslPointer<STACK_OF(X509)> certificates{sk_X509_new_null()};
  while (const OpenSslPointer<X509> certificate{
      PEM_read_bio_X509_AUX(reader.get(), nullptr, refuse_passphrase, nullptr)}) {
    require_success(X509_add_cert(certificates.get(), certificate.get(), X509_ADD_FLAG_UP_REF),
                    "cannot store a certificate");
  }
  const bool is_end_of_input = ERR_GET_REASON(ERR_peek_last_error()) == PEM_R_NO_START_LINE;
  require_success(is_end_of_input && sk_X509_num(certificates.get()) > 0,
                  fmt::format("{} must contain well-formed PEM certificates", parameter_name));
  ERR_clear_error();
  return certificates;
}

OpenSslPointer<EVP_PKEY> parse_private_key(std::string_view pem, std::string_view parameter_name) {
  OpenSslPointer<EVP_PKEY> key{
      PEM_read_bio_PrivateKey(create_reader(pem).get(), nullptr, refuse_passphrase, nullptr)};
  require_success(key != nullptr,
                  fmt::format("{} must contain an unencrypted PEM private key", parameter_name));
  return key;
}

std::optional<PeerIdentity> read_identity(X509& certificate) {
  const std::optional<PeerRole> role = read_role(certificate);
  std::string name = read_common_name(certificate);
  std::vector<std::string> alternative_names = read_alternative_names(certificate);
  if (name.empty() && !alternative_names.empty()) name = alternative_names.front();
  if (!role || name.empty()) return std::nullopt;
  return PeerIdentity{*role, std::move(name), std::move(alternative_names),
                      compute_key_fingerprint(certificate)};
}

PeerIdentity read_certificate_identity(std::string_view certificate_pem) {
  const auto certificates = parse_certificates(certificate_pem, "certificate_pem");
  require_single_chain(*certificates);
  X509& certificate = *sk_X509_value(certificates.get(), 0);
  if (!read_identity(certificate) && X509_check_ca(&certificate) != 0)
    return {.key_fingerprint = compute_key_fingerprint(certificate)};
  return require_identity(certificate);
}

void read_verified_chain(const X509_STORE_CTX& context, PeerIdentity& identity) {
  const STACK_OF(X509)* chain = X509_STORE_CTX_get0_chain(&context);
  for (int index = 0; index < sk_X509_num(chain); ++index) {
    const X509& certificate = *sk_X509_value(chain, index);
    if (index > 0) identity.issuer_fingerprints.push_back(compute_key_fingerprint(certificate));
    std::tm time{};  // The verification has rejected a malformed time.
    ASN1_TIME_to_tm(X509_get0_notAfter(&certificate), &time);
    identity.expiry =
        std::min(identity.expiry, std::chrono::sys_seconds{std::chrono::seconds{timegm(&time)}});
  }
}

std::chrono::seconds compute_certificate_age(std::string_view certificate_pem) {
  const auto certificates = parse_certificates(certificate_pem, "certificate_pem");
  int day_count = 0;
  int second_count = 0;
  const ASN1_TIME* start_time = X509_get0_notBefore(sk_X509_value(certificates.get(), 0));
  require_success(ASN1_TIME_diff(&day_count, &second_count, start_time, nullptr) == 1,
                  "certificate_pem has a malformed notBefore time");
  return std::chrono::days{day_count} + std::chrono::seconds{second_count} - kClockSkewAllowance;
}

bool is_authority_certificate(std::string_view certificate_pem) {
  return X509_check_ca(sk_X509_value(parse_certificates(certificate_pem, "certificate_pem").get(), 0)) != 0;
}

PeerIdentity require_identity(X509& certificate) {
  if (auto identity = read_identity(certificate)) return *std::move(identity);
  throw Error(ErrorKind::kCredentials,
              "certificate_pem must have one common name or an alternative name, and the extended key usage "
              "clientAuth, plus serverAuth for a server");
}

std::vector<std::string> PeerIdentity::get_names() const {
  std::vector<std::string> names = alternative_names;
  names.insert(names.begin(), name);
  return names;
}

std::vector<std::string> PeerIdentity::list_chain_fingerprints() const {
  std::vector<std::string> fingerprints = issuer_fingerprints;
  fingerprints.insert(fingerprints.begin(), key_fingerprint);
  return fingerprints;
}

bool PeerIdentity::has_name(std::string_view expected_name) const {
  return std::ranges::count(get_names(), expected_name) > 0;
}

CertifiedKey create_authority(const std::string& name, std::chrono::seconds validity) {
  const OpenSslPointer<EVP_PKEY> key = generate_key();
  const OpenSslPointer<X509> certificate = create_unsigned_certificate(name, *key, validity);
  sign_certificate(*certificate, *certificate, *key,
                   {{NID_basic_constraints, "critical,CA:TRUE"},
                    {NID_key_usage, "critical,keyCertSign"},
                    {NID_subject_key_identifier, "hash"}});
  return encode_pem(*certificate, *key);
}

CertifiedKey issue_certificate(const CertifiedKey& authority, const PeerIdentity& identity,
                               std::chrono::seconds validity) {
  if (identity.role == PeerRole::kAnonymous) {
    throw Error(ErrorKind::kInvalidArgument, "identity.role of a certificate must be kClient or kServer");
  }
  const auto issuers = parse_certificates(authority.certificate_pem, "authority.certificate_pem");
  X509& issuer = *sk_X509_value(issuers.get(), 0);
  const auto issuer_key = parse_private_key(authority.private_key_pem, "authority.private_key_pem");
  require_success(X509_check_private_key(&issuer, issuer_key.get()),
                  "authority.private_key_pem does not match authority.certificate_pem");

  const OpenSslPointer<EVP_PKEY> key = generate_key();
  const OpenSslPointer<X509> certificate = create_unsigned_certificate(identity.name, *key, validity);
  // A server is the TLS client of the peer links that it opens. The key identifier distinguishes authorities
  // that have the same name during a rotation.
  const char* usage = identity.role == PeerRole::kServer ? "serverAuth,clientAuth" : "clientAuth";
  std::vector<Extension> extensions{{NID_ext_key_usage, usage}, {NID_authority_key_identifier, "keyid"}};
  const std::string alternative_names = format_alternative_names(identity.alternative_names);
  if (!alternative_names.empty()) extensions.push_back({NID_subject_alt_name, alternative_names.c_str()});
  sign_certificate(*certificate, issuer, *issuer_key, extensions);
  return encode_pem(*certificate, *key);
}

}  // namespace hst
