#include "server/move_schedule.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <ranges>

namespace hst::server {
namespace {

// Keeps the schedule of a tiny rate within the range of Duration.
constexpr double kMaxScheduleSeconds = 1e9;
// Handoffs to one target that start together share their packets and commits. Longer runs would gain little,
// and load one target at a time.
constexpr std::size_t kRunLength = 16;

double get_interval_seconds(const MovePolicy& policy, double connection_count) {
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

// Orders `groups` in runs with the same probable target. The targets take turns in the order of `groups`.
void order_by_target(const Context& context, std::vector<HandleGroup>& groups) {
  struct Target {
    std::size_t index;
    std::size_t group_count = 0;
  };
  absl::flat_hash_map<const ClusterNode*, Target> targets;
  std::vector<std::tuple<std::size_t, std::size_t, HandleGroup>> entries;
  for (HandleGroup& group : groups) {
    const ClusterNode* gateway = context.directory.find_gateway(
        context.sessions.find_host(group.front())->state.account,
        [&](const ClusterNode& node) { return node.name != context.self.name; });
    Target& target = targets.try_emplace(gateway, targets.size()).first->second;
    entries.emplace_back(target.group_count++ / kRunLength, target.index, std::move(group));
  }
  std::ranges::sort(entries);
  std::ranges::move(std::views::elements<2>(entries), groups.begin());
}

}  // namespace

std::vector<MoveStep> make_move_schedule(const Context& context, const std::vector<SessionHost*>& hosts,
                                         const MovePolicy& policy) {
  const double interval_seconds = get_interval_seconds(policy, static_cast<double>(hosts.size()));
  auto groups = group_by_account(hosts);
  std::ranges::shuffle(groups, context.random_generator);
  order_by_target(context, groups);
  std::vector<MoveStep> steps;
  for (const HandleGroup& group : groups) {
    const double delay_seconds = static_cast<double>(steps.size()) * interval_seconds;
    const TimePoint time = context.get_time() + from_seconds(std::min(kMaxScheduleSeconds, delay_seconds));
    for (const ConnectionHandle handle : group) steps.push_back({time, handle});
  }
  return steps;
}

}  // namespace hst::server
