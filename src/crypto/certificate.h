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

}  // namespace hst
