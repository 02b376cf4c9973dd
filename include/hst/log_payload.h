// The payload of a node's DeliveryRecord: docs/reference/venue-protocol.md, "Delivery log records". The
// record of a logon has an empty payload, because a logon contains a credential.
#pragma once

#include <bit>
#include <optional>

#include "hst/types.h"

namespace hst {

struct LogPayload {
  std::string_view account;  // Not empty.
  ByteView stream_bytes;     // Whole messages, or what Session::replace_record() put in their place.
  // Zero without account state. The records of one account and epoch are in one log, and the account has
  // handled those of a lower epoch earlier.
  Epoch account_epoch{};
};

inline void append_log_payload(Bytes& output, const LogPayload& payload) {
  if (std::uint64_t epoch = payload.account_epoch.get_value(); epoch != 0) {
    output.push_back(0);
    output.push_back(static_cast<std::uint8_t>((std::bit_width(epoch) + 7) / 8));
    for (; epoch != 0; epoch >>= 8) output.push_back(static_cast<std::uint8_t>(epoch));
  }
  output.push_back(static_cast<std::uint8_t>(payload.account.size()));
  output.insert(output.end(), payload.account.begin(), payload.account.end());
  output.insert(output.end(), payload.stream_bytes.begin(), payload.stream_bytes.end());
}

// Empty for the record of a logon. The result refers to `input`.
inline std::optional<LogPayload> parse_log_payload(ByteView input) {
  std::uint64_t epoch = 0;
  if (input.size() >= 2 && input[0] == 0) {
    const std::size_t epoch_size = input[1];
    if (epoch_size > sizeof epoch || input.size() < 2 + epoch_size) return std::nullopt;
    for (std::size_t index = epoch_size; index > 0; --index) epoch = (epoch << 8) | input[1 + index];
    input = input.subspan(2 + epoch_size);
  }
  if (input.empty() || input.size() <= input[0]) return std::nullopt;
  return LogPayload{to_text(input.subspan(1, input[0])), input.subspan(1 + input[0]), Epoch{epoch}};
}

}  // namespace hst
