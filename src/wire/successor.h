#pragma once

#include <string>
#include <vector>

#include "wire/codec.h"

namespace hst::core {

// The ownership that continues another one, with what is needed to fence it in turn.
struct Successor {
  // Set in `first_position` if the server of `log` removes an ownership's row at its handoff, so that only
  // the entries show whether it was activated. No log reaches such a position, so a table answers unknown.
  static constexpr std::uint64_t kRemovesRowBit = std::uint64_t{1} << 63;

  Epoch epoch;
  Incarnation log;
  std::uint64_t first_position = 0;  // Its records follow this position of `log`.
  std::uint64_t group_version = 0;
  std::vector<std::string> member_names;
  HST_WIRE_FIELDS(epoch, log, first_position, group_version, member_names)

  // A takeover is never activated. It only excludes lower epochs, and `first_position` is its requester.
  bool is_takeover() const { return log == Incarnation{}; }
};

// The high bits of an epoch count the takeovers before it. The low ones have room for 8,192 resumes.
inline constexpr int kTakeoverNumberShift = 46;

constexpr std::uint64_t get_takeover_number(Epoch epoch) { return epoch.get_value() >> kTakeoverNumberShift; }
constexpr Epoch get_next_takeover_epoch(Epoch epoch) {
  return Epoch{(get_takeover_number(epoch) + 1) << kTakeoverNumberShift};
}

}  // namespace hst::core
