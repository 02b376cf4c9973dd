#include "wire/frames.h"

namespace hst::core {

std::optional<ByteView> decode_frames(ByteView plaintext, std::vector<Frame>& frames) {
  Reader reader(plaintext);
  for (auto type = reader.read_fixed<1>(); type != kEndOfFrames; type = reader.read_fixed<1>()) {
    reader.read_alternative(type, frames.emplace_back());
  }
  if (!reader.is_valid()) return std::nullopt;
  return reader.get_remainder();
}

}  // namespace hst::core
