#include "controller/ejection_policy.h"

#include <algorithm>

namespace hst::controller {
namespace {

// The backlog of a pause or of a change of members ends sooner.
constexpr Duration kMinSlowDuration = std::chrono::milliseconds{800};
constexpr std::size_t kMinSlowReportCount = 3;
// The backlog of an overloaded gateway exceeds this by then. Packet loss in a group that lacks a member
// causes a smaller, steady delay, which costs less than the failovers of an ejection.
constexpr Duration kMinEjectionDelay = std::chrono::milliseconds{400};
// Without a newer report, a gateway is idle or has stopped. The failover handles the latter.
constexpr Duration kReportLifetime = std::chrono::seconds{3};
constexpr Duration kMaxHealthyDelay = kSlowOrderDelay / 3;
// A gateway with more than this multiple of every healthy one's load is busy, and not slow. Its connections
// might overload their next gateways too.
constexpr double kMaxLoadRatio = 2;
constexpr std::size_t kGatewaysPerEjection = 20;
// An ejected gateway has no orders that could show its recovery, so it returns on trial.
constexpr Duration kMinEjectionDuration = std::chrono::minutes{2};
constexpr Duration kMaxEjectionDuration = std::chrono::hours{1};

bool is_current(const GatewayHistory& history, TimePoint now) {
  return history.report_time > now - kReportLifetime;
}

bool is_persistently_slow(const GatewayHistory& history) {
  return history.slow_report_count >= kMinSlowReportCount && history.load.order_delay >= kMinEjectionDelay &&
         history.report_time - history.first_slow_time >= kMinSlowDuration;
}

}  // namespace

void GatewayHistory::add_report(const NodeLoad& new_load, TimePoint now) {
  const bool is_slow = new_load.order_delay >= kSlowOrderDelay;
  // The backlog of a pause shrinks, even if that takes several long round trips.
  const bool is_recovering = new_load.order_delay < max_slow_delay * 3 / 4;
  if (!is_slow || is_recovering || !is_current(*this, now)) slow_report_count = 0;
  max_slow_delay = std::max(slow_report_count > 0 ? max_slow_delay : Duration{}, new_load.order_delay);
  if (is_slow && slow_report_count++ == 0) first_slow_time = now;
  load = new_load;
  report_time = now;
}

bool follow_ejections(const ClusterState::NodeMap& nodes, TimePoint now, GatewayHistories& histories) {
  bool has_ejection = false;
  for (const auto& [name, record] : nodes) {
    if (record.state == MemberState::kEjected) {
      GatewayHistory& history = histories[name];
      if (history.ejection_time == kNever) {
        const bool is_repeated = history.return_time > now - kMaxEjectionDuration;
        history.ejection_duration = is_repeated
                                        ? std::min(2 * history.ejection_duration, kMaxEjectionDuration)
                                        : kMinEjectionDuration;
        history.ejection_time = now;
      }
      has_ejection = true;
    } else if (const auto entry = histories.find(name);
               entry != histories.end() && entry->second.ejection_time != kNever) {
      entry->second = {.return_time = now, .ejection_duration = entry->second.ejection_duration};
    }
  }
  return has_ejection;
}

std::vector<SetEjection> plan_ejections(const ClusterState::NodeMap& nodes, const GatewayHistories& histories,
                                        const std::function<bool(const std::string&)>& is_connected,
                                        TimePoint now) {
  struct Candidate {
    const std::string* name;
    Duration order_delay;
    double load;
  };
  std::vector<SetEjection> requests;
  std::vector<Candidate> candidates;
  std::vector<const std::string*> ejected_names;
  std::size_t gateway_count = 0;
  std::size_t serving_count = 0;
  std::size_t connected_count = 0;
  std::size_t healthy_count = 0;
  double max_healthy_load = 0;
  for (const auto& [name, record] : nodes) {
    if (record.node.role != NodeRole::kGateway || record.state == MemberState::kRemoved) continue;
    ++gateway_count;
    const auto entry = histories.find(name);
    const GatewayHistory history = entry == histories.end() ? GatewayHistory{} : entry->second;
    if (record.state == MemberState::kEjected) {
      if (now - history.ejection_time >= history.ejection_duration) {
        requests.push_back({name, false});
      } else {
        ejected_names.push_back(&name);
      }
    }
    if (record.state != MemberState::kServing) continue;
    ++serving_count;
    if (!is_connected(name)) continue;
    ++connected_count;
    const NodeLoad load = is_current(history, now) ? history.load : NodeLoad{};
    if (load.order_delay <= kMaxHealthyDelay) {
      ++healthy_count;
      max_healthy_load = std::max(max_healthy_load, load.order_rate / record.node.weight);
    } else if (is_persistently_slow(history)) {
      candidates.push_back({&name, load.order_delay, load.order_rate / record.node.weight});
    }
  }
  // The others are drained or down, so logons and drains need the slow ones.
  if (connected_count == 0) {
    for (const std::string* name : ejected_names) requests.push_back({*name, false});
  }
  if (2 * healthy_count < serving_count) return requests;
  std::ranges::sort(candidates, std::greater{}, &Candidate::order_delay);
  std::size_t ejected_count = ejected_names.size();
  for (const Candidate& candidate : candidates) {
    if (ejected_count >= std::max<std::size_t>(1, gateway_count / kGatewaysPerEjection)) break;
    if (candidate.load > kMaxLoadRatio * max_healthy_load) continue;
    requests.push_back({*candidate.name, true});
    ++ejected_count;
  }
  return requests;
}

}  // namespace hst::controller
