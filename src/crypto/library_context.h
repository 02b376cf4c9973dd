#pragma once

#include <openssl/types.h>

namespace hst {

// The OpenSSL library context for handshakes, or null for the default one. It lives until the process exits.
//
// Before version 3.2, OpenSSL searches all its algorithms for each certificate that it parses, which costs
// more than verifying it (journal/first-contact.md). This context has only those that a handshake can use.
OSSL_LIB_CTX* get_handshake_library_context();

}  // namespace hst
