#include "runtime/jwt_verifier.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <jansson.h>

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
  const std::unique_ptr<cjose_jws_t, decltype(&cjose_jws_release)> parsed{
      cjose_jws_import(token.data(), token.size(), nullptr), cjose_jws_release};
  std::string signature;
  if (!parsed || !absl::WebSafeBase64Unescape(token.substr(token.rfind('.') + 1), &signature) ||
      signature.empty())
    return make_rejection("is not a signed JSON Web Token");
  // RFC 7515, section 4.1.11. cjose leaves this check to its caller, and HST supports no extension.
  if (json_object_get(cjose_jws_get_protected(parsed.get()), "crit") != nullptr)
    return make_rejection("has a \"crit\" header, which requires an unsupported extension");
  std::uint8_t* payload = nullptr;
  std::size_t payload_size = 0;
  if (std::ranges::none_of(
          keys_, [&](const JwtKey& key) { return key.check_signature(*parsed, signature.size()); }) ||
      !cjose_jws_get_plaintext(parsed.get(), &payload, &payload_size, nullptr))
    return make_rejection("has no valid signature from a key in jwt-keys.pem");

  const auto claims = nlohmann::json::parse(payload, payload + payload_size);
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
