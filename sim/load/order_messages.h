// The orders, replies and reports of a load run: a header and padding, with the venue's sizes.
#pragma once

#include <cstring>
#include <optional>

#include "hst/types.h"

namespace hst::sim {

struct MessageHeader {
  static constexpr std::uint32_t kReportSequence = UINT32_MAX;

  std::uint32_t sequence = 0;
  std::uint16_t size = 0;
  std::uint16_t reply_size = 0;
};

inline void append_message(Bytes& output, const MessageHeader& header) {
  output.resize(output.size() + header.size);
  std::memcpy(&output[output.size() - header.size], &header, sizeof header);
}

// Empty until the whole message has arrived.
inline std::optional<MessageHeader> parse_message(ByteView input) {
  MessageHeader header;
  if (input.size() < sizeof header) return std::nullopt;
  std::memcpy(&header, input.data(), sizeof header);
  return input.size() < header.size ? std::nullopt : std::optional{header};
}

}  // namespace hst::sim
