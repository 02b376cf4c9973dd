#include "runtime/jwt_verifier.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <openssl/err.h>

#include <jwt/jwt.hpp>

#include "support/errors.h"

namespace hst::runtime {
namespace {

constexpr const char* kPublicKeyEnd = "-----END PUBLIC KEY-----";
constexpr int kMinRsaBitCount = 2048;
// A token is usually presented at once, and the provider's clock may be ahead.
constexpr double kNotBeforeAllowanceSeconds = 60;

template <typename Algorithm>
bool check_signature(const std::string& key_pem, std::string_view text, std::string_view signature) {
  const auto [is_valid, error] = jwt::PEMSign<Algorithm>::verify(key_pem, text, signature);
  ERR_clear_error();
  return is_valid && !error;
}

Reason make_rejection(std::string_view problem) {
  return {ReasonCode::kUnauthorized, fmt::format("the logon token {}", problem)};
}

}  // namespace

JwtVerifier::JwtVerifier(JwtSettings settings, std::string_view keys_pem) : settings_(std::move(settings)) {
  for (const auto& block : std::vector<std::string>(
           absl::StrSplit(std::string{keys_pem}, kPublicKeyEnd, absl::SkipWhitespace{}))) {
    const std::string key_pem = block + kPublicKeyEnd;
    keys_.emplace_back(key_pem, select_signature_check(key_pem));
  }
  if (keys_.empty()) throw_invalid_input("jwt-keys.pem is empty");
}

JwtVerifier::SignatureCheck JwtVerifier::select_signature_check(const std::string& key_pem) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> input{BIO_new_mem_buf(key_pem.c_str(), -1), BIO_free};
  const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key{
      PEM_read_bio_PUBKEY(input.get(), nullptr, nullptr, nullptr), EVP_PKEY_free};
  const int type = key ? EVP_PKEY_get_id(key.get()) : EVP_PKEY_NONE;
  const int bit_count = key ? EVP_PKEY_get_bits(key.get()) : 0;
  if (type == EVP_PKEY_RSA && bit_count >= kMinRsaBitCount) return check_signature<jwt::algo::RS256>;
  if (type == EVP_PKEY_EC && bit_count == 256) return check_signature<jwt::algo::ES256>;
  if (type == EVP_PKEY_EC && bit_count == 384) return check_signature<jwt::algo::ES384>;
  throw_invalid_input(
      "jwt-keys.pem must have only PUBLIC KEY blocks: P-256, P-384, or RSA of at least {} bits",
      kMinRsaBitCount);
}

AuthenticationResult JwtVerifier::verify_token(const std::string& token,
                                               std::chrono::system_clock::time_point now) const try {
  const std::vector<std::string> parts = absl::StrSplit(token, '.');
  std::string payload;
  // cpp-jwt's decoder has an assertion against bytes outside ASCII, so the signature is decoded here first.
  if (std::string signature; parts.size() != 3 || !absl::WebSafeBase64Unescape(parts[1], &payload) ||
                             !absl::WebSafeBase64Unescape(parts[2], &signature) || signature.empty())
    return make_rejection("is not a signed JSON Web Token");
  const std::string signed_text = parts[0] + '.' + parts[1];
  if (std::ranges::none_of(keys_,
                           [&](const auto& key) { return key.second(key.first, signed_text, parts[2]); }))
    return make_rejection("has no valid signature from a key in jwt-keys.pem");

  const auto claims = nlohmann::json::parse(payload);
  const double seconds = std::chrono::duration<double>(now.time_since_epoch()).count();
  if (claims.at("exp").get<double>() <= seconds) return make_rejection("has expired");
  if (claims.value("nbf", 0.0) > seconds + kNotBeforeAllowanceSeconds)
    return make_rejection("is not valid yet");
  if (claims.at("iss") != settings_.issuer) return make_rejection("has another issuer");
  // It is a string or a list, and a string iterates as one element.
  const nlohmann::json& audiences = claims.at("aud");
  if (std::find(audiences.begin(), audiences.end(), settings_.audience) == audiences.end())
    return make_rejection("has another audience");
  return Authenticated{claims.at(settings_.account_claim).get<std::string>()};
} catch (const nlohmann::json::exception& error) {
  return make_rejection(fmt::format("has invalid claims: {}", error.what()));
}

}  // namespace hst::runtime
