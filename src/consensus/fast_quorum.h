// Tells a leader which members need new records at once (docs/internals/replication.md, "A commit").
#pragma once

#include <bitset>
#include <deque>
#include <optional>

#include "consensus/generation.h"
#include "consensus/schedule.h"
#include "hst/endpoint_config.h"

namespace hst::replication {

// The fast quorum is the set of members that made the latest commit. The others are on standby: they get many
// batches in one message, and sync them together, unless a commit is late. It affects only timing.
class FastQuorum {
 public:
  // This often, all members get a new entry together, so that a faster one can join the fast quorum. Even at
  // the longest commit interval, a member on standby then does a quarter of the work.
  static constexpr Duration kRaceInterval = 4 * EndpointConfig::kMaxCommitInterval;

  void handle_append(std::uint64_t end_index, TimePoint now) { uncommitted_.push_back({end_index, now}); }
  void handle_commit(std::uint64_t commit_index, const Supporters& supporters, TimePoint now);
  // When the member in `slot`, which got its last entries at `last_send_time`, needs the uncommitted ones.
  TimePoint get_send_time(std::size_t slot, TimePoint last_send_time) const;

 private:
  struct UncommittedEntry {
    std::uint64_t end_index = 0;
    TimePoint append_time;
  };

  Duration get_late_commit_time() const;

  std::deque<UncommittedEntry> uncommitted_;  // EndpointConfig::max_uncommitted_bytes bounds it.
  std::bitset<kMaxMemberCount> standby_slots_;
  Duration usual_commit_time_{};
};

}  // namespace hst::replication
