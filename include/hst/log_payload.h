// The payload of a node's DeliveryRecord: the account name's size in one byte, the name, and the record's
// stream bytes. The record of a logon has an empty payload, because a logon contains a credential.
#pragma once

#include <optional>

#include "hst/types.h"

namespace hst {

struct LogPayload {
  std::string_view account;
  ByteView stream_bytes;  // Whole messages, or what Session::replace_record() put in their place.
};

inline void append_log_payload(Bytes& output, const LogPayload& payload) {
  output.push_back(static_cast<std::uint8_t>(payload.account.size()));
  output.insert(output.end(), payload.account.begin(), payload.account.end());
  output.insert(output.end(), payload.stream_bytes.begin(), payload.stream_bytes.end());
}

// Empty for the record of a logon. The result refers to `input`.
inline std::optional<LogPayload> parse_log_payload(ByteView input) {
  if (input.empty() || input.size() <= input[0]) return std::nullopt;
  return LogPayload{to_text(input.subspan(1, input[0])), input.subspan(1 + input[0])};
}

}  // namespace hst
