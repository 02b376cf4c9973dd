// X.509 certificates. The extended key usage is the holder's role: serverAuth means kServer, and clientAuth
// alone means kClient.
#pragma once

#include <optional>

#include "crypto/openssl.h"
#include "hst/credentials.h"

namespace hst {

// Both throw an Error that names `parameter_name`. The list is never empty.
OpenSslPointer<STACK_OF(X509)> parse_certificates(std::string_view pem, std::string_view parameter_name);
OpenSslPointer<EVP_PKEY> parse_private_key(std::string_view pem, std::string_view parameter_name);

// Empty if `certificate` has no role or no name. Does not verify the certificate.
std::optional<PeerIdentity> read_identity(X509& certificate);
// The same for TlsConfig::certificate_pem. Throws an Error that names the fix.
PeerIdentity require_identity(X509& certificate);
// Sets the issuer_fingerprints and the expiry of `identity` from a chain that OpenSSL has verified.
void read_verified_chain(const X509_STORE_CTX& context, PeerIdentity& identity);

// A digest of the whole certificate would not do: its holder can re-encode an ECDSA signature.
std::string compute_key_fingerprint(const X509& certificate);
// Empty unless the subject has exactly one.
std::string read_common_name(const X509& certificate);

}  // namespace hst
