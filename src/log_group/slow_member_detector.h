// Finds the members that answer, but do not keep up with this node's log (docs/internals/replication.md,
// "Member selection").
#pragma once

#include <map>

#include "log_group/held_log.h"

namespace hst::replication {

// Commits do not wait for such a member, so it would go unnoticed until the failure of another one. Its
// progress is kept across generations, each of which restarts the leader's streams.
class SlowMemberDetector {
 public:
  explicit SlowMemberDetector(Duration member_timeout) : member_timeout_(member_timeout) {}

  // Call it in each tick, for this node's own log.
  void observe_members(const HeldLog& log, TimePoint now);
  // Whether the node has recently been too slow as a member.
  bool is_slow(const std::string& name) const { return hold_down_end_times_.contains(name); }
  // The bytes of earlier generations and of released entries that the member has not confirmed, to within one
  // tick of appends.
  std::uint64_t get_earlier_lag_size(const std::string& name) const;

 private:
  struct MemberProgress {
    std::uint64_t awaited_index = 0;  // The commit index at `wait_start_time`.
    TimePoint wait_start_time;
    std::uint64_t lag_size = 0;  // In the generation of the last observation.
    std::uint64_t earlier_lag_size = 0;
    std::uint64_t synced_size = 0;        // As in Replica::get_total_size().
    std::uint64_t released_lag_size = 0;  // The part of `lag_size` that has left the memory.
  };

  const Duration member_timeout_;
  std::uint64_t generation_ = 0;
  TimePoint observation_time_;
  std::map<std::string, MemberProgress> members_;
  std::map<std::string, TimePoint> hold_down_end_times_;
};

}  // namespace hst::replication
