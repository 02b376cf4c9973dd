// The input is a part size, and then a byte stream between a terminal and an edge. It is also a resume token.
#include "base/check.h"
#include "edge/messages.h"
#include "edge/resume_token.h"

namespace hst::edge {
namespace {

// The messages before the first malformed one, encoded again, and then that one's reason.
Bytes transcode_messages(ByteView input, std::size_t part_size, bool includes_reason) {
  Bytes output;
  MessageReader reader;
  for (std::size_t offset = 0; offset < input.size(); offset += part_size) {
    const auto malformed = reader.read_messages(
        input.subspan(offset, std::min(part_size, input.size() - offset)), [&](const Message& message) {
          append_message(output, message);
          return true;
        });
    if (!malformed) continue;
    if (includes_reason) output.insert(output.end(), malformed->reason.begin(), malformed->reason.end());
    break;
  }
  return output;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  if (size < 2) return 0;
  const ByteView input{data + 1, size - 1};
  HST_CHECK(transcode_messages(input, data[0] + 1, true) == transcode_messages(input, size, true),
            "parts of size={} give other messages", data[0] + 1);
  const Bytes encoding = transcode_messages(input, size, false);
  HST_CHECK(transcode_messages(encoding, size, true) == encoding,
            "an encoding of size={} changes in a round trip", encoding.size());
  static TokenSealer sealer({Secret{1}});
  HST_CHECK(!sealer.open_token(input), "a token of size={} is valid without the key", input.size());
  return 0;
}

}  // namespace hst::edge
