#include "controller/move_planner.h"

#include <algorithm>

namespace hst::controller {
namespace {

// Each recent report above the warm delay adds its ratio to that delay, so a gateway is warm after six
// reports near the limit, or after two far above it. One report may be the backlog of a pause.
constexpr double kMinWarmScore = 6;
constexpr double kMaxReportScore = 3;
// The mean delay of fewer orders is noise, and moves would not lower it.
constexpr double kMinWarmOrderRate = 200;
constexpr std::size_t kGatewaysPerWarmMark = 4;

bool has_warm_reports(const GatewaySurvey::Gateway& gateway, const DelayLimits& limits) {
  double score = 0;
  Duration max_delay{};
  for (const GatewayHistory::Report& report : gateway.history.recent_reports) {
    const double ratio = limits.compute_ratio(report.order_delay);
    if (ratio >= 1) score += std::min(ratio, kMaxReportScore);
    max_delay = std::max(max_delay, report.order_delay);
  }
  // A backlog that is shrinking needs no moves.
  return score >= kMinWarmScore && limits.compute_ratio(gateway.load.order_delay) >= 1 &&
         gateway.load.order_delay >= max_delay * 3 / 4;
}

std::vector<std::string> list_gateways_without_room(const GatewaySurvey& survey) {
  std::vector<std::string> names;
  for (const GatewaySurvey::Gateway& gateway : survey.gateways) {
    if (!gateway.has_room && gateway.record.state == MemberState::kServing)
      names.push_back(gateway.record.node.name);
  }
  return names;
}

}  // namespace

LoadMoves plan_moves(const GatewaySurvey& survey) {
  const std::size_t max_warm_count = std::max<std::size_t>(1, survey.gateways.size() / kGatewaysPerWarmMark);
  std::size_t warm_count = std::ranges::count_if(
      survey.gateways, [](const GatewaySurvey::Gateway& gateway) { return gateway.record.is_warm; });
  LoadMoves moves;
  for (const GatewaySurvey::Gateway& gateway : survey.gateways) {
    const NodeRecord& record = gateway.record;
    const GatewayHistory& history = gateway.history;
    const NodeLoad& load = gateway.load;
    if (history.warm_period.is_expired(survey.time) && survey.limits.has_room(load.order_delay))
      moves.marks.push_back({record.node.name, false});
    if (!survey.has_room || !gateway.is_available || !has_warm_reports(gateway, survey.limits)) continue;
    if (!record.is_warm) {
      const bool may_be_marked = warm_count < max_warm_count && load.order_rate >= kMinWarmOrderRate;
      if (!may_be_marked && !history.is_persistently_slow()) continue;
      moves.marks.push_back({record.node.name, true});
      ++warm_count;
    }
    moves.shed_requests[record.node.name] = {
        survey.limits.compute_shed_share(load.order_delay), survey.max_normal_rate * record.node.weight,
        list_gateways_without_room(survey), survey.mean_normal_rate * record.node.weight};
  }
  return moves;
}

void note_shed_requests(const LoadMoves& moves, TimePoint now, GatewayHistories& histories) {
  for (const auto& [name, request] : moves.shed_requests) {
    GatewayHistory& history = histories.at(name);
    history.recent_reports.clear();
    history.first_shed_time = std::min(history.first_shed_time, now);
  }
}

}  // namespace hst::controller
