// The input is the state that a Server transfers or logs: a checkpoint, a change, and the change's size.
#include "server/session_state.h"
#include "tests/fuzz/round_trip.h"

namespace hst::server {
namespace {

Bytes transcode_state(const HandoffActivated& activated) {
  constexpr TimePoint kNow{std::chrono::hours{1}};
  const DecodedState decoded = decode_session_state(activated, kNow);
  return encode_session_state(decoded.state, decoded.application_state, kNow);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  if (size == 0) return 0;
  const std::uint8_t* end = data + size - 1;
  const std::uint8_t* change = end - *end % size;
  const HandoffActivated activated{Bytes(data, change), {Bytes(change, end)}};
  if (const auto encoding = core::try_decode([&] { return transcode_state(activated); })) {
    HST_CHECK(transcode_state({*encoding}) == *encoding, "a state with size={} has an unstable encoding",
              size);
  }
  return 0;
}

}  // namespace hst::server
