#include "server/move_schedule.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>

namespace hst::server {
namespace {

// Keeps the schedule of a tiny rate within the range of Duration.
constexpr double kMaxScheduleSeconds = 1e9;

// The schedule of an operation without a rate or a duration.
struct DefaultPace {
  std::ptrdiff_t initial_count;  // Of the moves that start at once.
  double min_rate;               // Of the others, per second.
  double max_seconds;            // Until the last start.
  Duration max_postponement;     // Of the last start.
};

// A connection trades normally while it waits for its move, whereas handoffs delay the orders of the others.
// The rate takes a tenth of the source's core. The time is what is left of P5's 2 s after the six round trips
// of a handoff at 230 ms RTT and 30% loss.
constexpr DefaultPace kBurstPace{.initial_count = 64, .min_rate = 1000, .max_seconds = 0.6};
// Many nodes drain together, and share their targets, terminal machines and network. Of a drain's 10 s, the
// last 5 s remain for the slowest handoff.
constexpr DefaultPace kDrainPace{
    .initial_count = 8, .min_rate = 200, .max_seconds = 3, .max_postponement = std::chrono::seconds{2}};

struct HandleGroup {
  absl::InlinedVector<ConnectionHandle, 2> handles;
  double load = 0;  // Orders per second, plus one for each connection.
};

// A connection that is still arriving has no account, and is a group of its own.
std::vector<HandleGroup> group_by_account(const std::vector<SessionHost*>& hosts, TimePoint now) {
  std::vector<HandleGroup> groups;
  absl::flat_hash_map<std::string_view, std::size_t> group_indexes;
  for (const SessionHost* host : hosts) {
    std::size_t index = groups.size();
    if (!host->state.account.empty())
      index = group_indexes.try_emplace(host->state.account, index).first->second;
    if (index == groups.size()) groups.emplace_back();
    groups[index].handles.push_back(host->handle);
    groups[index].load += 1 + host->order_rate.get_rate(now);
  }
  return groups;
}

}  // namespace

std::vector<MoveStep> make_move_schedule(const Context& context, const std::vector<SessionHost*>& hosts,
                                         const MovePolicy& policy, MoveCause cause) {
  const auto host_count = static_cast<double>(hosts.size());
  const DefaultPace& pace = cause == MoveCause::kDrain ? kDrainPace : kBurstPace;
  const bool is_default = has_default_pace(policy);
  const double interval_seconds = is_default ? std::min(1 / pace.min_rate, pace.max_seconds / host_count)
                                  : policy.rate > 0 ? 1 / policy.rate
                                                    : to_seconds(policy.duration) / host_count;
  auto groups = group_by_account(hosts, context.get_time());
  std::ranges::shuffle(groups, context.random_generator);
  // The other moves then start at a node that has lost most of its load (journal/handoff-delay-causes.md).
  std::ranges::sort(groups, std::greater{}, &HandleGroup::load);
  double total_load = 0;
  for (const HandleGroup& group : groups) total_load += group.load;
  const Duration max_postponement =
      is_default ? std::min(pace.max_postponement, policy.timeout / 2) : Duration{};
  std::vector<MoveStep> steps;
  double moved_load = 0;
  for (const HandleGroup& group : groups) {
    const std::ptrdiff_t paced_count = std::ssize(steps) - (is_default ? pace.initial_count : 0);
    const double delay_seconds = std::max(0.0, static_cast<double>(paced_count) * interval_seconds);
    const TimePoint time = context.get_time() + from_seconds(std::min(kMaxScheduleSeconds, delay_seconds));
    const TimePoint latest_time = time + from_seconds(moved_load / total_load * to_seconds(max_postponement));
    moved_load += group.load;
    for (const ConnectionHandle handle : group.handles) steps.push_back({time, latest_time, handle});
  }
  return steps;
}

}  // namespace hst::server
