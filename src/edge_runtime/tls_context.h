// OpenSSL's configuration for the connections between terminals and edges. Each function throws Error.
#pragma once

#include <filesystem>

#include "crypto/openssl.h"

namespace hst::edge {

using TlsContext = OpenSslPointer<SSL_CTX>;

// With a `client_authority_file`, each client must have a certificate of one of its authorities.
TlsContext create_server_context(const std::filesystem::path& certificate_file,
                                 const std::filesystem::path& key_file,
                                 const std::filesystem::path& client_authority_file = {});
// Each authority in a client's chain then needs a current revocation list in `crl_file`.
void require_revocation_lists(SSL_CTX& context, const std::filesystem::path& crl_file);
// Only a revocation counts, so an expired certificate or list ends no established connection.
bool is_revoked(SSL_CTX& context, X509& certificate, STACK_OF(X509) * intermediates);
// Accepts every server of the authority.
TlsContext create_client_context(const std::filesystem::path& authority_file);

}  // namespace hst::edge
