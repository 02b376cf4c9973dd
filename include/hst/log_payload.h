// The payload of a node's DeliveryRecord: docs/reference/venue-protocol.md, "Delivery log records". The
// record of a logon has an empty payload, because a logon contains a credential.
#pragma once

#include <bit>
#include <optional>

#include "hst/message.h"
#include "hst/types.h"

namespace hst {

struct LogPayload {
  std::string_view account;  // Not empty.
  ByteView stream_bytes;     // Whole messages, or what Session::replace_record() put in their place.
  // Zero without account state. The records of one account and epoch are in one log, and the account has
  // handled those of a lower epoch earlier.
  Epoch account_epoch{};
  // Set if `stream_bytes` is a message that the account has handled. It requires `account_epoch`.
  std::optional<MessageHeader> message{};
};

namespace detail {

// In the byte that has the size of the account epoch.
inline constexpr std::uint8_t kMessagePayloadBit = 0x10;

// A size byte with `flags`, and the significant bytes of `value`.
inline void append_payload_number(Bytes& output, std::uint64_t value, std::uint8_t flags) {
  output.push_back(static_cast<std::uint8_t>((std::bit_width(value) + 7) / 8 | flags));
  for (; value != 0; value >>= 8) output.push_back(static_cast<std::uint8_t>(value));
}

inline void append_payload_name(Bytes& output, std::string_view name) {
  output.push_back(static_cast<std::uint8_t>(name.size()));
  output.insert(output.end(), name.begin(), name.end());
}

// Both remove the field from `input`, and return false if it is malformed.
inline bool read_payload_number(ByteView& input, std::uint64_t& value, std::uint8_t& flags) {
  const std::size_t size = input.empty() ? 0 : input[0] & 0x0f;
  if (size > sizeof value || input.size() <= size) return false;
  flags = input[0] & 0xf0;
  for (std::size_t index = size; index > 0; --index) value = (value << 8) | input[index];
  input = input.subspan(1 + size);
  return true;
}

inline bool read_payload_name(ByteView& input, std::string_view& name) {
  if (input.empty() || input.size() <= input[0]) return false;
  name = to_text(input.subspan(1, input[0]));
  input = input.subspan(1 + name.size());
  return true;
}

}  // namespace detail

inline void append_log_payload(Bytes& output, const LogPayload& payload) {
  const std::optional<MessageHeader>& message = payload.message;
  if (payload.account_epoch != Epoch{}) {
    output.push_back(0);
    detail::append_payload_number(output, payload.account_epoch.get_value(),
                                  message ? detail::kMessagePayloadBit : 0);
  }
  detail::append_payload_name(output, payload.account);
  if (message) {
    detail::append_payload_name(output, message->sender);
    const auto reason = static_cast<std::uint8_t>(message->return_reason.value_or(ReturnReason{}));
    detail::append_payload_number(output, message->sequence_number, static_cast<std::uint8_t>(reason << 4));
  }
  output.insert(output.end(), payload.stream_bytes.begin(), payload.stream_bytes.end());
}

// Empty for the record of a logon. The result refers to `input`.
inline std::optional<LogPayload> parse_log_payload(ByteView input) {
  std::uint64_t epoch = 0;
  std::uint8_t flags = 0;
  if (input.size() >= 2 && input[0] == 0) {
    input = input.subspan(1);
    if (!detail::read_payload_number(input, epoch, flags) || flags > detail::kMessagePayloadBit)
      return std::nullopt;
  }
  LogPayload payload{.account_epoch = Epoch{epoch}};
  if (!detail::read_payload_name(input, payload.account)) return std::nullopt;
  if (flags == detail::kMessagePayloadBit) {
    MessageHeader& message = payload.message.emplace();
    if (!detail::read_payload_name(input, message.sender) ||
        !detail::read_payload_number(input, message.sequence_number, flags))
      return std::nullopt;
    if (flags != 0) message.return_reason = static_cast<ReturnReason>(flags >> 4);
  }
  payload.stream_bytes = input;
  return payload;
}

}  // namespace hst
