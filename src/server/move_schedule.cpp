#include "server/move_schedule.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>

namespace hst::server {
namespace {

// Keeps the schedule of a tiny rate within the range of Duration.
constexpr double kMaxScheduleSeconds = 1e9;
// A connection trades normally while it waits for its move, whereas handoffs delay the orders of the others.
// This rate takes a tenth of the source's core.
constexpr double kMinDefaultRate = 1000;
// That rate begins after this many moves, which take their source 3 ms.
constexpr std::ptrdiff_t kInitialMoveCount = 64;
// What is left of P5's 2 s after the six round trips of a handoff at 230 ms RTT and 30% loss.
constexpr double kMaxDefaultSeconds = 0.6;
// A drain has 10 s, of which the slowest handoff at 30% loss takes the other half.
constexpr Duration kMaxPostponement = std::chrono::seconds{5};

double get_interval_seconds(const MovePolicy& policy, double connection_count) {
  if (is_burst(policy)) return std::min(1 / kMinDefaultRate, kMaxDefaultSeconds / connection_count);
  return policy.rate > 0 ? 1 / policy.rate : to_seconds(policy.duration) / connection_count;
}

using HandleGroup = absl::InlinedVector<ConnectionHandle, 2>;

// A connection that is still arriving has no account, and is a group of its own.
std::vector<HandleGroup> group_by_account(const std::vector<SessionHost*>& hosts) {
  std::vector<HandleGroup> groups;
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
                                         const MovePolicy& policy) {
  const double interval_seconds = get_interval_seconds(policy, static_cast<double>(hosts.size()));
  auto groups = group_by_account(hosts);
  std::ranges::shuffle(groups, context.random_generator);
  const Duration max_postponement =
      is_burst(policy) ? std::min(kMaxPostponement, policy.timeout / 2) : Duration{};
  std::vector<MoveStep> steps;
  for (const HandleGroup& group : groups) {
    const std::ptrdiff_t paced_count = std::ssize(steps) - (is_burst(policy) ? kInitialMoveCount : 0);
    const double delay_seconds = std::max(0.0, static_cast<double>(paced_count) * interval_seconds);
    const TimePoint time = context.get_time() + from_seconds(std::min(kMaxScheduleSeconds, delay_seconds));
    const TimePoint latest_time = time + max_postponement * std::ssize(steps) / std::ssize(hosts);
    for (const ConnectionHandle handle : group) steps.push_back({time, latest_time, handle});
  }
  return steps;
}

}  // namespace hst::server
