// The input is a feed message, or the text of a cursor.
#include "feed/feed_protocol.h"
#include "hst/feed_types.h"
#include "tests/fuzz/round_trip.h"

namespace hst::feed {

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const ByteView input(data, size);
  core::check_round_trip(input, core::transcode_tagged_message<Request>);
  core::check_round_trip(input, core::transcode_tagged_message<Reply>);
  if (const auto cursor = core::try_decode([&] { return parse_feed_cursor(to_text(input)); })) {
    const std::string text = format_feed_cursor(*cursor);
    HST_CHECK(parse_feed_cursor(text) == *cursor, "the cursor {} differs from its source", text);
  }
  return 0;
}

}  // namespace hst::feed
