#pragma once

#include <optional>

#include "base/check.h"
#include "hst/error.h"
#include "hst/types.h"
#include "wire/message_buffer.h"

namespace hst::core {

// `transcode` decodes its argument and returns the encoding of the result, unless the argument is malformed.
// An input may use overlong integers, but an encoding must reproduce itself.
inline void check_round_trip(ByteView input, std::optional<Bytes> (*transcode)(ByteView)) {
  const std::optional<Bytes> encoding = transcode(input);
  if (!encoding) return;
  HST_CHECK(encoding->size() <= input.size() && transcode(*encoding) == encoding,
            "an input with size={} has an unstable encoding with size={}", input.size(), encoding->size());
}

template <typename Messages>
std::optional<Bytes> encode_variant(const std::optional<Messages>& message) {
  if (!message) return std::nullopt;
  Bytes encoding;
  std::visit([&](const auto& alternative) { append_tagged_message(encoding, alternative); }, *message);
  return encoding;
}

template <typename Messages>
std::optional<Bytes> transcode_tagged_message(ByteView input) {
  return encode_variant(decode_tagged_message<Messages>(input));
}

// Empty if `decode` rejects its input by throwing Error.
template <typename Decode>
std::optional<std::invoke_result_t<Decode>> try_decode(const Decode& decode) {
  try {
    return decode();
  } catch (const Error&) {
    return std::nullopt;
  }
}

}  // namespace hst::core
