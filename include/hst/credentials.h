// Certificates, keys and randomness.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "hst/types.h"

namespace hst {

// What a certificate entitles its holder to.
enum class PeerRole : std::uint8_t {
  kAnonymous,  // No certificate.
  kClient,     // A client certificate, such as an operator's. It cannot act as a server.
  kServer,     // A cluster certificate: accepts connections and opens peer links.
};

struct PeerIdentity {
  // `name`, and then the alternative names.
  std::vector<std::string> get_names() const;
  bool has_name(std::string_view expected_name) const;
  // `key_fingerprint`, and then `issuer_fingerprints`. The revocation of any of them revokes the certificate.
  std::vector<std::string> list_chain_fingerprints() const;

  PeerRole role = PeerRole::kAnonymous;
  std::string name;                            // The common name, or else the first alternative name.
  std::vector<std::string> alternative_names;  // DNS names and email addresses.
  std::string key_fingerprint;                 // SHA-256 of the public key, in hexadecimal.
  // Both are known only for a verified certificate, and cover its chain up to the trusted authority.
  std::vector<std::string> issuer_fingerprints;
  std::chrono::sys_seconds expiry = std::chrono::sys_seconds::max();  // The earliest one.
};

class Handshake;

// Creates the handshakes of an Endpoint. Immutable, so endpoints on different threads may share it.
class Credentials {
 public:
  virtual ~Credentials() = default;
  // The handshake requires a kServer peer, named `server_name` unless that is empty.
  virtual std::unique_ptr<Handshake> create_client_handshake(const std::string& server_name) const = 0;
  virtual std::unique_ptr<Handshake> create_server_handshake() const = 0;
  virtual PeerIdentity get_identity() const = 0;
  // The earliest expiry in the certificate's chain, the authority included.
  virtual std::chrono::sys_seconds get_expiry() const { return std::chrono::sys_seconds::max(); }
  // An EndpointConfig::status_secret for an endpoint whose private key no other endpoint uses.
  virtual Secret derive_status_secret() const = 0;
};

struct TlsConfig {
  // One or more trusted authorities, root or intermediate. A certificate in it that is marked by
  // `openssl x509 -addreject anyExtendedKeyUsage` revokes that certificate's key instead.
  std::string authority_pem;
  std::string certificate_pem;  // Then any intermediate certificates. Empty for an anonymous client.
  std::string private_key_pem;  // ECDSA P-256 or P-384, Ed25519 or RSA, unencrypted.
  // The preferred group. A peer may use X25519, X448, P-256, P-384 or P-521 instead.
  std::string key_exchange_group = "X25519";
};

// Throws Error if a PEM is malformed, the key does not match, or the certificate is expired or untrusted.
std::shared_ptr<const Credentials> create_tls_credentials(const TlsConfig& config);

// The identity in the first certificate, which is not verified. That of an authority may have only
// `key_fingerprint`. Throws Error, also if a further certificate is not in the chain of the first.
PeerIdentity read_certificate_identity(std::string_view certificate_pem);
// Whether the first certificate may issue others. Throws Error.
bool is_authority_certificate(std::string_view certificate_pem);

struct CertifiedKey {
  std::string certificate_pem;
  std::string private_key_pem;
};

// Both generate a new key. A name has 1 to 64 bytes of UTF-8, and an alternative name is a DNS name or an IP
// address. They throw Error.
CertifiedKey create_authority(const std::string& name, std::chrono::seconds validity);
CertifiedKey issue_certificate(const CertifiedKey& authority, const PeerIdentity& identity,
                               std::chrono::seconds validity);

// Fills `output` from the system's cryptographic generator.
void fill_random(MutableByteView output);

}  // namespace hst
