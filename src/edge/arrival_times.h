#pragma once

#include <algorithm>

#include "hst/types.h"

namespace hst::edge {

// When a terminal's unsaved bytes arrived. A byte appears at most kResolution older than it is.
class ArrivalTimes {
 public:
  static constexpr Duration kResolution = std::chrono::milliseconds{10};

  void add_bytes(StreamOffset end_offset, TimePoint now) {
    if (ranges_.empty() || now - ranges_.back().time >= kResolution) ranges_.push_back({end_offset, now});
    ranges_.back().end_offset = end_offset;
  }
  void remove_bytes(StreamOffset saved_offset) {
    ranges_.erase(ranges_.begin(), std::ranges::upper_bound(ranges_, saved_offset, {}, &Range::end_offset));
    if (ranges_.empty() && ranges_.capacity() > kIdleCapacity) ranges_.shrink_to_fit();
  }
  // Zero without bytes.
  Duration get_oldest_age(TimePoint now) const {
    return ranges_.empty() ? Duration{} : now - ranges_.front().time;
  }

 private:
  static constexpr std::size_t kIdleCapacity = 4;

  struct Range {
    StreamOffset end_offset;
    TimePoint time;
  };

  std::vector<Range> ranges_;
};

}  // namespace hst::edge
