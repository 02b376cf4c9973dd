// The input is the plaintext of a protected packet.
#include "tests/fuzz/round_trip.h"
#include "wire/frames.h"

namespace hst::core {
namespace {

std::optional<Bytes> transcode_frames(ByteView plaintext) {
  std::vector<Frame> frames;
  const std::optional<ByteView> data = decode_frames(plaintext, frames);
  if (!data) return std::nullopt;
  Bytes encoding(plaintext.size());
  Writer writer(encoding);
  for (const Frame& frame : frames)
    std::visit([&](const auto& alternative) { writer.write_tagged(alternative); }, frame);
  writer.write_fixed<1>(kEndOfFrames);
  writer.write_raw(*data);
  encoding.resize(writer.get_size());
  return encoding;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  check_round_trip({data, size}, transcode_frames);
  return 0;
}

}  // namespace hst::core
