#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "io/iteration_profiler.h"

namespace hst::io {

// Callbacks ordered by deadline and then by creation. A callback may add and cancel timers.
class TimerQueue {
 public:
  TimerId add_timer(TimePoint deadline, std::function<void()> callback, const char* work_class);
  // Has no effect if the timer has run or was removed.
  void remove_timer(TimerId timer);
  TimePoint get_next_deadline() const { return order_.empty() ? kNever : order_.begin()->first; }
  // A timer that a callback adds runs in a later call, even if it is due, so this call always returns.
  void run_due_timers(TimePoint now, std::size_t max_count, IterationProfiler& profiler);

 private:
  struct Timer {
    TimePoint deadline;
    std::function<void()> callback;
    const char* work_class;
  };

  std::uint64_t last_id_ = 0;
  absl::flat_hash_map<TimerId, Timer> timers_;
  absl::btree_set<std::pair<TimePoint, TimerId>> order_;
  std::vector<TimerId> due_timers_;
};

}  // namespace hst::io
