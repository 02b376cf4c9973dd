#pragma once

#include <algorithm>

#include "hst/types.h"

namespace hst::server {

// Knows how long orders wait at this node, and whether it has room for more (protocol.md, "Room").
class LoadMonitor {
 public:
  // Eight full rounds of the endpoint's scheduler. A burst, or a wait for a core, seldom takes longer.
  static constexpr Duration kMaxDelayWithRoom = std::chrono::milliseconds{25};
  // The delay signal of an overloaded node can be zero for a moment, but not for several of its fade times.
  static constexpr Duration kRecoveryTime = std::chrono::seconds{2};

  // Call it in each iteration.
  void add_delay(TimePoint now, Duration delay) {
    delay_ = delay;
    if (delay > kMaxDelayWithRoom) room_time_ = now + kRecoveryTime;
  }

  bool has_room(TimePoint now) const { return now >= room_time_; }
  // For a source. It exceeds kMaxDelayWithRoom unless has_room().
  Duration get_reported_delay(TimePoint now) const {
    return has_room(now) ? delay_ : std::max(delay_, 2 * kMaxDelayWithRoom);
  }

 private:
  Duration delay_{};
  TimePoint room_time_ = TimePoint::min();
};

}  // namespace hst::server
