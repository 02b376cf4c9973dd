#include "hst/token.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include <algorithm>

#include "hst/error.h"
#include "support/little_endian.h"

namespace hst {
namespace {

std::uint32_t compute_key_id(const Secret& key) {
  std::array<std::uint8_t, SHA256_DIGEST_LENGTH> digest{};
  SHA256(key.data(), key.size(), digest.data());
  return load_integer<std::uint32_t>(digest.data());
}

std::string compute_signature(const Secret& key, std::string_view claims) {
  std::array<std::uint8_t, SHA256_DIGEST_LENGTH> digest{};
  if (HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), to_bytes(claims).data(), claims.size(),
           digest.data(), nullptr) == nullptr) {
    throw Error(ErrorKind::kSystem, "OpenSSL could not compute HMAC-SHA-256");
  }
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

std::int64_t to_unix_seconds(std::chrono::system_clock::time_point time) {
  return std::chrono::floor<std::chrono::seconds>(time.time_since_epoch()).count();
}

}  // namespace

std::string sign_token(const Secret& key, std::string_view account,
                       std::chrono::system_clock::time_point expiry) {
  if (!is_valid_account(account)) {
    throw Error(ErrorKind::kInvalidArgument,
                fmt::format("account name {:?} must have 1 to {} bytes and no control character", account,
                            kMaxAccountSize));
  }
  const std::string claims = fmt::format("{}.{}.{}", compute_key_id(key), to_unix_seconds(expiry), account);
  return fmt::format("{}.{}", compute_signature(key, claims), claims);
}

std::string_view to_string(TokenError error) {
  switch (error) {
    case TokenError::kMalformed:
      return "the logon token is malformed";
    case TokenError::kUnknownKey:
      return "the logon token names an unknown signing key";
    case TokenError::kInvalidSignature:
      return "the logon token has an invalid signature";
    case TokenError::kExpired:
      return "the logon token has expired";
  }
  return {};
}

std::variant<std::string, TokenError> verify_token(std::span<const Secret> keys, std::string_view token,
                                                   std::chrono::system_clock::time_point now) {
  const std::vector<std::string> fields = absl::StrSplit(std::string(token), absl::MaxSplits('.', 3));
  std::uint32_t key_id = 0;
  std::int64_t expiry = 0;
  if (fields.size() != 4 || !absl::SimpleAtoi(fields[1], &key_id) || !absl::SimpleAtoi(fields[2], &expiry) ||
      !is_valid_account(fields[3])) {
    return TokenError::kMalformed;
  }
  const auto key = std::ranges::find(keys, key_id, compute_key_id);
  if (key == keys.end()) return TokenError::kUnknownKey;
  const std::string& signature = fields[0];
  const std::string expected = compute_signature(*key, token.substr(signature.size() + 1));
  if (signature.size() != expected.size() ||
      CRYPTO_memcmp(signature.data(), expected.data(), expected.size()) != 0) {
    return TokenError::kInvalidSignature;
  }
  if (expiry <= to_unix_seconds(now)) return TokenError::kExpired;
  return fields[3];
}

}  // namespace hst
