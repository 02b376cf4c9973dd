#pragma once

#include <optional>

#include "base/check.h"
#include "hst/types.h"

namespace hst::core {

// `transcode` decodes its argument and returns the encoding of the result, unless the argument is malformed.
// An input may use overlong integers, but an encoding must reproduce itself.
inline void check_round_trip(ByteView input, std::optional<Bytes> (*transcode)(ByteView)) {
  const std::optional<Bytes> encoding = transcode(input);
  if (!encoding) return;
  HST_CHECK(encoding->size() <= input.size() && transcode(*encoding) == encoding,
            "an input with size={} has an unstable encoding with size={}", input.size(), encoding->size());
}

}  // namespace hst::core
