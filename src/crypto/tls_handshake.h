#pragma once

#include <set>

#include "crypto/handshake.h"
#include "crypto/openssl.h"

namespace hst {

// A context with HST's TLS 1.3 profile and no certificates. Throws Error.
OpenSslPointer<SSL_CTX> create_tls_context(const std::string& key_exchange_group);

// The key fingerprints that must not occur in a peer's certificate chain. May be null.
using RevokedKeys = std::shared_ptr<const std::set<std::string>>;

// `context` is from create_tls_context. A handshake holds a reference to it.
std::unique_ptr<Handshake> create_tls_client_handshake(SSL_CTX& context, const std::string& server_name,
                                                       RevokedKeys revoked_keys = {});
std::unique_ptr<Handshake> create_tls_server_handshake(SSL_CTX& context, RevokedKeys revoked_keys = {});

}  // namespace hst
