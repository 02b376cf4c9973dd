// Why a connection was closed or a handoff was refused.
#pragma once

#include <concepts>
#include <string>

#include "hst/types.h"

namespace hst {

// The values are part of the wire format. A receiver passes on values that it does not know.
enum class ReasonCode : std::uint16_t {
  kUnspecified = 0,
  kDraining = 1,
  kShuttingDown = 2,
  kConnectionLimit = 3,
  kBufferLimit = 4,
  kOverloaded = 5,
  kStorageUnavailable = 6,  // The server cannot commit records.
  kWrongRole = 7,           // The server does not take this kind of connection.
  kUnauthorized = 8,
  kProtocolViolation = 9,
  kIncompatibleApplication = 10,  // Another application protocol, or an unsupported state version.
  kInvalidState = 11,             // The application state cannot be decoded.
  kTimeout = 12,
  kNoTarget = 13,  // No server accepted the connection.
  kNotResumable = 14,
  kConnectionEnded = 15,         // The end of the connection aborted its handoff.
  kSuperseded = 16,              // A later takeover or resume has taken the connection.
  kFirstApplicationCode = 1000,  // Applications define the values from here on.
};

// A snake_case name, suitable as a metric label: "application" or "unknown" for a value without an
// enumerator.
std::string_view to_string(ReasonCode code);

// Programs act on `code` and `retry_delay`. `text` is for people, and a peer receives its first 256 bytes.
struct Reason {
  Reason() = default;
  template <std::convertible_to<std::string_view> Text>
  Reason(const Text& description) : text(description) {}
  Reason(ReasonCode reason_code, std::string_view description, Duration min_retry_delay = {})
      : code(reason_code), text(description), retry_delay(min_retry_delay) {}

  ReasonCode code = ReasonCode::kUnspecified;
  std::string text;
  Duration retry_delay{};  // How long to wait before trying the same server again.
};

}  // namespace hst
