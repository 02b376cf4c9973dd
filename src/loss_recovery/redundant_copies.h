#pragma once

#include "base/range_set.h"
#include "base/timers.h"

namespace hst::core {

// Schedules further transmissions of the latest stream bytes, without evidence of their loss.
//
// An interval separates the transmissions from a burst of losses. Several copies leave in pairs, which share
// a segmentation-offload send and the receiver's wake-up.
class RedundantCopies {
 public:
  // `range` has just been sent, and gets `count` copies. They also cover the ranges whose copies are pending.
  void add_range(OffsetRange range, int count, TimePoint now, Duration interval) {
    if (count == 0) return;
    // Messages in quick succession share their copies, and each would otherwise repeat all earlier ones.
    const bool may_pair_with_original = is_empty() && count > 1;
    range_ = is_empty() ? range
                        : OffsetRange{std::min(range_.begin, range.begin), std::max(range_.end, range.end)};
    if (range_.get_size() > kMaxSize) range_.begin = StreamOffset{range_.end.get_value() - kMaxSize};
    count_ = static_cast<std::uint8_t>(count);
    due_time_ = may_pair_with_original && is_pair_open() ? now : now + interval;
  }
  // Cancels the copies of the bytes from `offset` on.
  void remove_from(StreamOffset offset) {
    range_.end = std::min(range_.end, offset);
    if (range_.is_empty()) *this = {};
  }
  // Returns the range of the copy that is due.
  OffsetRange take_copy(TimePoint now, Duration interval) {
    due_time_ = --count_ == 0 ? kNever : now + (is_pair_open() ? 0s : interval);
    return range_;
  }

  bool is_empty() const { return count_ == 0; }
  TimePoint get_due_time() const { return due_time_; }

 private:
  static constexpr std::size_t kMaxSize = 64 << 10;  // A longer message is a bulk transfer.

  bool is_pair_open() const { return count_ % 2 == 1; }

  OffsetRange range_;
  TimePoint due_time_ = kNever;
  std::uint8_t count_ = 0;
};

}  // namespace hst::core
