#pragma once

#include <algorithm>
#include <map>
#include <utility>

#include "log_group/held_log.h"

namespace hst::replication {

// Finds the members of this node's log that answer, but lack entries that were committed long ago or during
// their absence. A busy member always lacks the newest entries.
class MemberLagMonitor {
 public:
  explicit MemberLagMonitor(Duration member_timeout) : member_timeout_(member_timeout) {}

  // Call it in each tick.
  void observe_members(const HeldLog& log, TimePoint now) {
    const std::uint64_t commit_index = log.get_replica().get_commit_index();
    if (now >= next_sample_time_) {
      next_sample_time_ = now + member_timeout_;
      overdue_index_ = std::exchange(sampled_index_, commit_index);
    }
    std::map<std::string, std::uint64_t> required_indexes;
    for (std::size_t slot = 0; slot < log.get_group().get_member_count(); ++slot) {
      const std::string& name = log.get_generation().members[slot].name;
      const bool is_absent = log.get_group().get_member_state(slot) != LogMemberState::kCurrent;
      if (!is_absent && !is_lagging(log, slot)) continue;
      required_indexes[name] = is_absent ? commit_index : get_required_index(name);
    }
    required_indexes_.swap(required_indexes);
  }

  bool has_lagging_member(const HeldLog& log) const {
    for (std::size_t slot = 0; slot < log.get_group().get_member_count(); ++slot) {
      if (is_lagging(log, slot)) return true;
    }
    return false;
  }

  // Repair covers the earlier generations.
  bool is_lagging(const HeldLog& log, std::size_t slot) const {
    const Leader* leader = log.get_consensus().find_leader();
    return leader && std::max(leader->get_synced_index(slot), log.get_replica().get_begin_index()) <
                         get_required_index(log.get_generation().members[slot].name);
  }

 private:
  std::uint64_t get_required_index(const std::string& name) const {
    const auto entry = required_indexes_.find(name);
    return entry == required_indexes_.end() ? overdue_index_ : std::max(overdue_index_, entry->second);
  }

  const Duration member_timeout_;
  std::map<std::string, std::uint64_t> required_indexes_;  // By the name of each absent or lagging member.
  std::uint64_t sampled_index_ = 0;
  std::uint64_t overdue_index_ = 0;  // The commit index of at least member_timeout ago.
  TimePoint next_sample_time_ = TimePoint::min();
};

}  // namespace hst::replication
