// The signed token that entitles a terminal to one account. See docs/reference/venue-protocol.md.
#pragma once

#include <chrono>
#include <span>
#include <string>
#include <variant>

#include "hst/directory.h"

namespace hst {

// Returns one line of text. Throws Error if `account` is not valid.
std::string sign_token(const Secret& key, std::string_view account,
                       std::chrono::system_clock::time_point expiry);

enum class TokenError : std::uint8_t { kMalformed, kUnknownKey, kInvalidSignature, kExpired };

std::string_view to_string(TokenError error);

// Returns the account if one of `keys` signed `token` and it expires after `now`.
std::variant<std::string, TokenError> verify_token(std::span<const Secret> keys, std::string_view token,
                                                   std::chrono::system_clock::time_point now);

}  // namespace hst
