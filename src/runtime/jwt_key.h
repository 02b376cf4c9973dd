#pragma once

#include <cjose/jws.h>

#include <memory>
#include <string>
#include <string_view>

namespace hst::runtime {

// A parsed public key. Its type decides the algorithm (RFC 7518, section 3): RS256 for RSA, ES256 for P-256
// and ES384 for P-384.
class JwtKey {
 public:
  // Throws Error unless `pem` has a key of those types.
  explicit JwtKey(const std::string& pem);

  // Returns false if the header of `token` names another algorithm than the key's. `signature_size` is the
  // decoded size of the token's signature.
  bool check_signature(cjose_jws_t& token, std::size_t signature_size) const;

 private:
  std::shared_ptr<cjose_jwk_t> key_;
  std::string_view algorithm_;
  std::size_t signature_size_ = 0;
};

}  // namespace hst::runtime
