#include "server/move_schedule.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

namespace hst::server {
namespace {

// Keeps the schedule of a tiny rate within the range of Duration.
constexpr double kMaxScheduleSeconds = 1e9;
// A connection trades normally while it waits for its move, whereas a burst of handoffs delays the orders of
// every connection on both nodes. See journal/handoff-pacing.md.
constexpr double kBurstIntervalSeconds = 0.001;
constexpr double kMaxBurstSeconds = 0.6;
constexpr double kDrainIntervalSeconds = 0.0025;
constexpr double kMinDrainSeconds = 0.3;
constexpr double kMaxDrainSeconds = 1.5;
// P5 allows a handoff this long. At 30% loss it takes up to a number of client round trips and a fixed time.
// See journal/drain-overload.md.
constexpr double kHandoffLimitSeconds = 2;
constexpr double kLossyHandoffRoundTripCount = 6;
constexpr double kLossyHandoffFixedSeconds = 0.3;

// A drain loads few targets from many sources, so its starts use all the time that P5 leaves.
double get_max_drain_seconds(Duration client_rtt) {
  const double handoff_seconds =
      kLossyHandoffFixedSeconds + kLossyHandoffRoundTripCount * to_seconds(client_rtt);
  return std::clamp(kHandoffLimitSeconds - handoff_seconds, kMinDrainSeconds, kMaxDrainSeconds);
}

// A connection that is still arriving has no account, and is a group of its own.
std::vector<std::vector<ConnectionHandle>> group_by_account(const std::vector<SessionHost*>& hosts) {
  std::vector<std::vector<ConnectionHandle>> groups;
  absl::flat_hash_map<std::string_view, std::size_t> group_indexes;
  for (const SessionHost* host : hosts) {
    std::size_t index = groups.size();
    if (!host->state.account.empty())
      index = group_indexes.try_emplace(host->state.account, index).first->second;
    if (index == groups.size()) groups.emplace_back();
    groups[index].push_back(host->handle);
  }
  return groups;
}

}  // namespace

std::vector<MoveStep> make_move_schedule(const Context& context, const std::vector<SessionHost*>& hosts,
                                         const MovePolicy& policy, MoveCause cause) {
  const auto count = static_cast<double>(hosts.size());
  const auto get_interval_seconds = [&](ConnectionHandle handle) {
    if (!is_burst(policy)) return policy.rate > 0 ? 1 / policy.rate : to_seconds(policy.duration) / count;
    if (cause != MoveCause::kDrain) return std::min(kBurstIntervalSeconds, kMaxBurstSeconds / count);
    const Duration client_rtt = context.endpoint.get_info(handle).value_or(ConnectionInfo{}).smoothed_rtt;
    return std::min(kDrainIntervalSeconds, get_max_drain_seconds(client_rtt) / count);
  };
  auto groups = group_by_account(hosts);
  std::ranges::shuffle(groups, context.random_generator);
  std::vector<MoveStep> steps;
  for (const std::vector<ConnectionHandle>& group : groups) {
    const double delay_seconds = static_cast<double>(steps.size()) * get_interval_seconds(group.front());
    const TimePoint time = context.get_time() + from_seconds(std::min(kMaxScheduleSeconds, delay_seconds));
    for (const ConnectionHandle handle : group) steps.push_back({time, handle});
  }
  std::ranges::sort(steps, {}, &MoveStep::time);
  return steps;
}

}  // namespace hst::server
