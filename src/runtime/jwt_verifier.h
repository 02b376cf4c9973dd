#pragma once

#include <vector>

#include "hst/authenticator.h"
#include "hst/node_settings.h"

namespace hst::runtime {

// Verifies the JSON Web Tokens of an identity provider (RFC 7519). A key's type decides the algorithm, and
// the token's header is never read: RS256 for RSA, ES256 for P-256 and ES384 for P-384.
class JwtVerifier {
 public:
  // Throws Error unless `keys_pem` has at least one public key, and only keys of those types.
  JwtVerifier(JwtSettings settings, std::string_view keys_pem);

  AuthenticationResult verify_token(const std::string& token,
                                    std::chrono::system_clock::time_point now) const;

 private:
  using SignatureCheck = bool (*)(const std::string& key_pem, std::string_view text,
                                  std::string_view signature);

  static SignatureCheck select_signature_check(const std::string& key_pem);

  JwtSettings settings_;
  std::vector<std::pair<std::string, SignatureCheck>> keys_;
};

}  // namespace hst::runtime
