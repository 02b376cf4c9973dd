#include "runtime/jwt_verifier.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "support/errors.h"

namespace hst::runtime {
namespace {

constexpr const char* kPublicKeyEnd = "-----END PUBLIC KEY-----";
// A token is usually presented at once, and the provider's clock may be ahead.
constexpr double kNotBeforeAllowanceSeconds = 60;

Reason make_rejection(std::string_view problem) {
  return {ReasonCode::kUnauthorized, fmt::format("the logon token {}", problem)};
}

}  // namespace

JwtVerifier::JwtVerifier(JwtSettings settings, std::string_view keys_pem) : settings_(std::move(settings)) {
  for (const auto& block : std::vector<std::string>(
           absl::StrSplit(std::string{keys_pem}, kPublicKeyEnd, absl::SkipWhitespace{}))) {
    keys_.emplace_back(block + kPublicKeyEnd);
  }
  if (keys_.empty()) throw_invalid_input("jwt-keys.pem is empty");
}

AuthenticationResult JwtVerifier::verify_token(const std::string& token,
                                               std::chrono::system_clock::time_point now) const try {
  const std::vector<std::string> parts = absl::StrSplit(token, '.');
  std::string payload;
  std::string signature;
  if (parts.size() != 3 || !absl::WebSafeBase64Unescape(parts[1], &payload) ||
      !absl::WebSafeBase64Unescape(parts[2], &signature) || signature.empty())
    return make_rejection("is not a signed JSON Web Token");
  const std::string signed_text = parts[0] + '.' + parts[1];
  if (std::ranges::none_of(keys_,
                           [&](const JwtKey& key) { return key.check_signature(signed_text, signature); }))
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
