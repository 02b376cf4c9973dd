#pragma once

#include <vector>

#include "hst/authenticator.h"
#include "hst/node_settings.h"
#include "runtime/jwt_key.h"

namespace hst::runtime {

// Verifies the JSON Web Tokens of an identity provider (RFC 7519). cjose parses a token and checks its
// signature, and this class checks the claims.
class JwtVerifier {
 public:
  // Throws Error unless `keys_pem` has at least one public key, and only keys that JwtKey accepts.
  JwtVerifier(JwtSettings settings, std::string_view keys_pem);

  AuthenticationResult verify_token(const std::string& token,
                                    std::chrono::system_clock::time_point now) const;

 private:
  JwtSettings settings_;
  std::vector<JwtKey> keys_;
};

}  // namespace hst::runtime
