#include "controller/gateway_history.h"

#include <algorithm>

namespace hst::controller {
namespace {

constexpr Duration kSlowOrderDelay = std::chrono::milliseconds{150};
// The backlog of a pause or of a change of members ends sooner.
constexpr Duration kMinSlowDuration = std::chrono::milliseconds{800};
constexpr std::size_t kMinSlowReportCount = 3;
// The backlog of an overloaded gateway exceeds this by then. Packet loss in a group that lacks a member
// causes a smaller, steady delay.
constexpr Duration kMinPersistentDelay = std::chrono::milliseconds{400};
// Without a newer report, a gateway is idle or has stopped. The failover handles the latter.
constexpr Duration kReportLifetime = std::chrono::seconds{3};
constexpr Duration kRecentReportWindow = std::chrono::seconds{2};
// A running gateway samples its delay every 200 ms, so a step of this size follows a pause or a cut.
constexpr Duration kMinOutageDelay = std::chrono::milliseconds{400};
// With distant members, the backlog of an outage spans several reports before it shrinks.
constexpr Duration kOutageBacklogDuration = std::chrono::seconds{1};
// More frequent outages are those of a slow machine.
constexpr Duration kMinOutageInterval = std::chrono::seconds{10};
constexpr double kMaxNormalRateRatio = 2;
constexpr Duration kMaxMarkDuration = std::chrono::hours{1};

}  // namespace

void MarkPeriod::follow_mark(bool is_marked, TimePoint now) {
  if (is_marked == is_running()) return;
  if (is_marked) {
    const bool is_repeated = end_time_ > now - kMaxMarkDuration;
    duration_ = is_repeated ? std::min(2 * duration_, kMaxMarkDuration) : min_duration_;
    start_time_ = now;
  } else {
    start_time_ = kNever;
    end_time_ = now;
  }
}

void GatewayHistory::add_report(const NodeLoad& new_load, TimePoint now) {
  const bool is_current = report_time > now - kReportLifetime;
  const bool is_slow = new_load.order_delay >= kSlowOrderDelay;
  // The backlog of a pause shrinks, even if that takes several long round trips.
  const bool is_recovering =
      new_load.order_delay < max_slow_delay * 3 / 4 && new_load.queue_delay <= load.queue_delay;
  if (!is_slow || is_recovering || !is_current) slow_report_count = 0;
  max_slow_delay = std::max(slow_report_count > 0 ? max_slow_delay : Duration{}, new_load.order_delay);
  if (is_slow && slow_report_count++ == 0) first_slow_time = now;
  if (new_load.order_delay < kMinWarmDelay || !is_current) first_shed_time = kNever;
  if (new_load.handoff_count != load.handoff_count) handoff_time = now;
  const bool follows_outage = report_time != TimePoint::min() && load.order_delay < kSlowOrderDelay &&
                              std::max(new_load.order_delay, new_load.queue_delay) >= kMinOutageDelay;
  if (follows_outage && outage_time <= now - kMinOutageInterval) outage_time = now;
  if (outage_time <= now - kOutageBacklogDuration) recent_reports.push_back({now, new_load.order_delay});
  std::erase_if(recent_reports, [&](const Report& each) { return each.time <= now - kRecentReportWindow; });
  previous_queue_delay = load.queue_delay;
  load = new_load;
  report_time = now;
}

NodeLoad GatewayHistory::get_load(TimePoint now) const {
  return report_time > now - kReportLifetime ? load : NodeLoad{};
}

bool GatewayHistory::is_persistently_slow() const {
  return slow_report_count >= kMinSlowReportCount && load.order_delay >= kMinPersistentDelay &&
         report_time - first_slow_time >= kMinSlowDuration;
}

GatewaySurvey survey_gateways(const ClusterState::NodeMap& nodes, GatewayHistories& histories,
                              const std::function<bool(const std::string&)>& is_connected, TimePoint now) {
  std::multimap<Duration, GatewaySurvey::Gateway, std::greater<>> gateways;
  std::vector<Duration> order_delays;
  std::size_t serving_count = 0;
  for (const auto& [name, record] : nodes) {
    if (record.node.role != NodeRole::kGateway || record.state == MemberState::kRemoved) continue;
    GatewayHistory& history = histories[name];
    // The reports from before the end of a mark must not renew it.
    if (record.state == MemberState::kServing && !record.is_warm &&
        (history.warm_period.is_running() || history.ejection_period.is_running()))
      history = {.warm_period = history.warm_period, .ejection_period = history.ejection_period};
    history.warm_period.follow_mark(record.is_warm, now);
    history.ejection_period.follow_mark(record.state == MemberState::kEjected, now);
    serving_count += record.state == MemberState::kServing ? 1 : 0;
    const bool is_available = record.state == MemberState::kServing && is_connected(name);
    const NodeLoad load = history.get_load(now);
    if (is_available) order_delays.push_back(load.order_delay);
    gateways.insert({load.order_delay, {record, history, load, is_available}});
  }
  GatewaySurvey survey{.time = now, .limits = DelayLimits{std::move(order_delays)}};
  std::size_t room_count = 0;
  for (auto& [order_delay, gateway] : gateways) {
    gateway.has_room = gateway.is_available && !gateway.record.is_warm && survey.limits.has_room(order_delay);
    const std::vector<std::string>& members = gateway.load.members;
    const std::size_t prompt_count = std::ranges::count_if(members, [&](const std::string& name) {
      const auto entry = histories.find(name);
      return is_connected(name) && (entry == histories.end() ||
                                    survey.limits.compute_ratio(entry->second.get_load(now).order_delay) < 1);
    });
    gateway.has_prompt_members = prompt_count >= std::min(members.size(), (members.size() + 1) / 2 + 1);
    survey.gateways.push_back(gateway);
    if (!gateway.has_room) continue;
    ++room_count;
    survey.mean_normal_rate +=
        (gateway.get_relative_rate() - survey.mean_normal_rate) / static_cast<double>(room_count);
    survey.max_normal_rate =
        std::max(survey.max_normal_rate, kMaxNormalRateRatio * gateway.get_relative_rate());
  }
  survey.has_room = room_count > 0 && 2 * room_count >= serving_count;
  return survey;
}

}  // namespace hst::controller
