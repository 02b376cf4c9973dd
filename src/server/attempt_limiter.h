#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "hst/types.h"

namespace hst::server {

// Decides when a node may start another handoff attempt.
//
// Every party repeats its messages while a handoff is late, so unlimited attempts turn a full target or
// network into a congestion collapse. A congestion window therefore limits the attempts that are young or
// overdue. Both periods are bounded, so distant or silent clients cannot stop other handoffs. A second limit
// bounds the burst of work that delays other connections. See journal/drain-overload.md.
class AttemptLimiter {
 public:
  static constexpr std::size_t kMaxNewCount = 64;
  static constexpr Duration kNewPeriod = std::chrono::milliseconds{3};
  // The window cannot grow before a handoff completes, so this alone must keep P5 for distant clients.
  static constexpr std::size_t kInitialWindow = 128;
  static constexpr std::size_t kMinWindow = 32;
  static constexpr Duration kYoungPeriod = std::chrono::milliseconds{100};
  static constexpr Duration kOverduePeriod = std::chrono::seconds{1};
  // The queueing delay after which an attempt is overdue. An unpaced drain has no rate to keep and no other
  // requests to delay, so it yields sooner.
  static constexpr Duration kDelayLimit = std::chrono::milliseconds{300};
  static constexpr Duration kDrainDelayLimit = std::chrono::milliseconds{100};

  // Requires that `handle` has no attempt.
  void add_attempt(ConnectionHandle handle, TimePoint now, Duration client_rtt,
                   bool is_unpaced_drain = false);
  // Does nothing if `handle` has no attempt.
  void remove_attempt(ConnectionHandle handle);
  // Like remove_attempt, for a confirmed handoff, whose duration adjusts the window.
  void complete_attempt(ConnectionHandle handle, TimePoint now);
  void advance_time(TimePoint now);

  bool allows_attempt() const;
  // The next time at which advance_time() has an effect.
  TimePoint get_deadline() const;

 private:
  enum Phase : std::uint8_t { kNew, kYoung, kOnTime, kOverdue, kPhaseCount };
  using PhaseEndTimes = std::array<TimePoint, kPhaseCount>;

  std::size_t count_attempts_in_window() const { return attempts_.size() - phases_[kOnTime].size(); }

  std::size_t window_ = kInitialWindow;
  TimePoint last_start_time_;
  absl::flat_hash_map<ConnectionHandle, PhaseEndTimes> attempts_;
  // The attempts in each phase, by the time at which it ends.
  std::array<absl::btree_set<std::pair<TimePoint, ConnectionHandle>>, kPhaseCount> phases_;
};

}  // namespace hst::server
