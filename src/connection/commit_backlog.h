#pragma once

#include <algorithm>

#include "base/timers.h"

namespace hst::core {

// Measures how long records queue for their commit (protocol.md, "Delay signal"). The log's links yield to a
// queue outside the node, so that queue shows here and not in the clients' RTTs (journal/commit-backlog.md).
class CommitBacklog {
 public:
  void add_commit(TimePoint now, Duration commit_time) {
    latest_commit_time_ = commit_time;
    floor_ = std::min(floor_, commit_time - get_drift(now));
  }

  // `oldest_wait` is that of the oldest uncommitted batch. A log that has stopped after a fast commit has no
  // backlog: it has failed, and a reported delay would postpone the failover.
  Duration get_delay(TimePoint now, Duration oldest_wait) const {
    const Duration wait = std::min(latest_commit_time_, oldest_wait);
    if (wait <= kToleratedWait) return 0s;
    return std::min(get_lag(now, wait - kToleratedWait), kMaxDelay);
  }

  // The part of `wait` that the members' distance does not explain. Before the first commit, that is all.
  Duration get_lag(TimePoint now, Duration wait) const {
    if (floor_ == Duration::max()) return wait;
    return std::max<Duration>(wait - 2 * (floor_ + get_drift(now)), 0s);
  }

 private:
  // Lost packets between the servers and a slow sync.
  static constexpr Duration kToleratedWait = 50ms;
  // Clients batch for no longer.
  static constexpr Duration kMaxDelay = 250ms;

  // The floor rises by about 1 ms in each second, so that more distant members stop counting as a queue.
  static Duration get_drift(TimePoint now) { return now.time_since_epoch() / 1024; }

  Duration latest_commit_time_{};
  Duration floor_ = Duration::max();  // The minimum of each commit time less the drift until its end.
};

}  // namespace hst::core
