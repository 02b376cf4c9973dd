#include "controller/ejection_policy.h"

#include <algorithm>

namespace hst::controller {
namespace {

constexpr std::size_t kGatewaysPerEjection = 20;
// With this queue_delay, a gateway lacks CPU time of its own.
constexpr Duration kSaturatedQueueDelay = std::chrono::milliseconds{400};
// A saturated gateway that completes no handoff in this time will complete none, because its queue grows.
constexpr Duration kSaturatedHandoffTimeout = std::chrono::milliseconds{600};
// One that does complete them has moved its busiest accounts by then.
constexpr Duration kSaturatedShedTimeout = std::chrono::seconds{3};
// Any other gateway waits for the network or for its members, as a fence and the resumes would.
constexpr Duration kCommitHandoffTimeout = std::chrono::seconds{10};

bool has_shedding_failed(const GatewayHistory& history) {
  if (history.first_shed_time == kNever || !history.is_persistently_slow()) return false;
  const TimePoint start_time = std::max(history.first_shed_time, history.first_slow_time);
  const Duration idle_time = history.report_time - std::max(start_time, history.handoff_time);
  if (history.load.queue_delay < kSaturatedQueueDelay ||
      history.previous_queue_delay < kSaturatedQueueDelay / 2)
    return history.load.has_pending_moves && idle_time >= kCommitHandoffTimeout;
  return idle_time >= kSaturatedHandoffTimeout || history.report_time - start_time >= kSaturatedShedTimeout;
}

}  // namespace

std::vector<SetEjection> plan_ejections(const GatewaySurvey& survey) {
  // If the others are drained or down, logons and drains need the slow ones.
  const bool is_any_available = std::ranges::any_of(survey.gateways, &GatewaySurvey::Gateway::is_available);
  std::vector<SetEjection> requests;
  std::size_t ejected_count = 0;
  for (const GatewaySurvey::Gateway& gateway : survey.gateways) {
    if (gateway.record.state != MemberState::kEjected) continue;
    if (!is_any_available || gateway.history.ejection_period.is_expired(survey.time)) {
      requests.push_back({gateway.record.node.name, false});
    } else {
      ++ejected_count;
    }
  }
  if (!survey.has_room) return requests;
  for (const GatewaySurvey::Gateway& gateway : survey.gateways) {
    if (ejected_count >= std::max<std::size_t>(1, survey.gateways.size() / kGatewaysPerEjection)) break;
    if (!gateway.is_available || gateway.load.order_delay == Duration{} || !gateway.has_prompt_members ||
        gateway.get_relative_rate() > survey.max_normal_rate || !has_shedding_failed(gateway.history))
      continue;
    requests.push_back({gateway.record.node.name, true});
    ++ejected_count;
  }
  return requests;
}

}  // namespace hst::controller
