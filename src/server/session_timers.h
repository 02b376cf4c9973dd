#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <algorithm>

#include "hst/types.h"

namespace hst::server {

// The pending timers of one session.
class SessionTimers {
 public:
  // The deadline is after `now`, so a handler that sets its timer again cannot prolong its own turn.
  void set_timer(std::uint64_t key, TimePoint now, Duration delay) {
    cancel_timer(key);
    keys_by_deadline_.emplace(deadlines_[key] = now + std::clamp(delay, Duration{1}, kMaxDelay), key);
  }
  void cancel_timer(std::uint64_t key) {
    if (const auto entry = deadlines_.extract(key)) keys_by_deadline_.erase({entry.mapped(), key});
  }

  TimePoint get_next_deadline() const {
    return deadlines_.empty() ? kNever : keys_by_deadline_.begin()->first;
  }
  // Requires a pending timer.
  std::uint64_t get_next_key() const { return keys_by_deadline_.begin()->second; }
  const absl::btree_map<std::uint64_t, TimePoint>& get_deadlines() const { return deadlines_; }

 private:
  static constexpr Duration kMaxDelay = Duration::max() / 2;  // Keeps a deadline in the range of TimePoint.

  absl::btree_map<std::uint64_t, TimePoint> deadlines_;
  absl::btree_set<std::pair<TimePoint, std::uint64_t>> keys_by_deadline_;
};

}  // namespace hst::server
