#pragma once

#include <openssl/types.h>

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

  bool check_signature(std::string_view text, std::string_view signature) const;

 private:
  std::shared_ptr<EVP_PKEY> key_;
  const EVP_MD* digest_ = nullptr;
  std::size_t coordinate_size_ = 0;  // Zero for RSA.
};

}  // namespace hst::runtime
