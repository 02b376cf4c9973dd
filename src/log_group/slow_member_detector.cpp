#include "log_group/slow_member_detector.h"

namespace hst::replication {
namespace {

// Outside the group a slow node looks healthy, so it would be selected again at once.
constexpr Duration kSlowMemberHoldDownTime = 1min;
constexpr std::size_t kMaxTimeoutExponent = 4;

}  // namespace

void SlowMemberDetector::observe_members(const HeldLog& log, TimePoint now) {
  std::erase_if(hold_down_end_times_, [now](const auto& entry) { return entry.second <= now; });
  const Leader* leader = log.get_consensus().find_leader();
  const Group& group = log.get_group();
  const Replica& replica = log.get_replica();
  const bool is_new_generation =
      std::exchange(generation_, log.get_generation().number) != log.get_generation().number;
  const TimePoint previous_time = std::exchange(observation_time_, now);
  auto previous_members = std::exchange(members_, {});
  for (std::size_t slot = kOwnerSlot + 1; leader && slot < group.get_member_count(); ++slot) {
    if (group.get_member_state(slot) != LogMemberState::kCurrent) continue;
    const std::string& name = group.get_member(slot).get_name();
    const std::uint64_t synced_index = leader->get_synced_index(slot);
    const auto previous = previous_members.extract(name);
    MemberProgress& member = members_[name] = previous ? previous.mapped() : MemberProgress{};
    if (is_new_generation) member.earlier_lag_size += member.lag_size;
    if (synced_index > 0) member.earlier_lag_size = 0;
    if (is_new_generation) member.synced_size = 0;
    const std::uint64_t cached_lag_size = replica.get_size_from(synced_index);
    if (synced_index >= replica.get_first_index() || !previous)
      member.synced_size = replica.get_total_size() - cached_lag_size;
    member.lag_size = std::max(
        cached_lag_size, replica.get_total_size() - std::min(member.synced_size, replica.get_total_size()));
    member.released_lag_size = member.lag_size - cached_lag_size;
    if (synced_index >= member.awaited_index) {
      member.awaited_index = replica.get_commit_index();
      member.wait_start_time = now;
    } else if (log.get_state_sender().is_yielding(group.get_member(slot))) {
      member.wait_start_time += now - previous_time;
    }
    // If this node's uplink or the size of its state is the cause, each replacement is as slow, and adds a
    // state transfer to the load. The timeout therefore doubles with each of them.
    const std::size_t exponent = std::min(hold_down_end_times_.size(), kMaxTimeoutExponent);
    if (now >= member.wait_start_time + member_timeout_ * (2 << exponent))
      hold_down_end_times_[name] = now + kSlowMemberHoldDownTime;
  }
}

std::uint64_t SlowMemberDetector::get_earlier_lag_size(const std::string& name) const {
  const auto member = members_.find(name);
  return member == members_.end() ? 0 : member->second.earlier_lag_size + member->second.released_lag_size;
}

}  // namespace hst::replication
