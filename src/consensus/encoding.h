// Converts between one tagged message and a buffer that holds exactly that message.
#pragma once

#include <optional>

#include "wire/message_buffer.h"

namespace hst::replication {

Bytes encode_tagged(const core::WireMessage auto& message) {
  Bytes bytes;
  core::append_tagged_message(bytes, message);
  return bytes;
}

// The result's views point into `input`.
template <typename Variant>
std::optional<Variant> decode_tagged(ByteView input) {
  std::optional<Variant> message = core::decode_tagged_message<Variant>(input);
  if (!input.empty()) message.reset();
  return message;
}

}  // namespace hst::replication
