#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "hst/types.h"

namespace hst::node {

// Decides when a node may start another handoff attempt.
//
// An attempt counts against one limit while it is new, which bounds the burst of work that delays other
// connections. It counts against a second limit while it is overdue, because every party repeats its messages
// then, and further attempts would overload them. Both periods are bounded, so a slow target or a silent
// client cannot stop other handoffs. See journal/handoff-pacing.md.
class AttemptLimiter {
 public:
  static constexpr std::size_t kMaxNewCount = 64;
  static constexpr Duration kNewPeriod = std::chrono::milliseconds{3};
  static constexpr std::size_t kMaxOverdueCount = 128;
  static constexpr Duration kOverduePeriod = std::chrono::milliseconds{40};

  // Requires that `handle` has no attempt.
  void add_attempt(ConnectionHandle handle, TimePoint now, Duration client_rtt);
  // Does nothing if `handle` has no attempt.
  void remove_attempt(ConnectionHandle handle);
  void advance_time(TimePoint now);

  bool allows_attempt() const;
  // The next time at which advance_time() has an effect.
  TimePoint get_deadline() const;

 private:
  enum Phase : std::uint8_t { kNew, kOnTime, kOverdue, kPhaseCount };
  using PhaseEndTimes = std::array<TimePoint, kPhaseCount>;

  absl::flat_hash_map<ConnectionHandle, PhaseEndTimes> attempts_;
  // The attempts in each phase, by the time at which it ends.
  std::array<absl::btree_set<std::pair<TimePoint, ConnectionHandle>>, kPhaseCount> phases_;
};

}  // namespace hst::node
