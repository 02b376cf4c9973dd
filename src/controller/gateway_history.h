// What a controller remembers of the gateways' load reports, within its term. No safety depends on it.
#pragma once

#include <deque>

#include "controller/cluster_state.h"
#include "hst/node_load.h"

namespace hst::controller {

// The duration of a gateway's warm mark or ejection. Only orders show whether a gateway has recovered, so it
// returns on trial, and each repetition lasts twice as long.
class MarkPeriod {
 public:
  explicit MarkPeriod(Duration min_duration) : min_duration_(min_duration) {}

  void follow_mark(bool is_marked, TimePoint now);
  bool is_running() const { return start_time_ != kNever; }
  bool is_expired(TimePoint now) const { return is_running() && now - start_time_ >= duration_; }

 private:
  Duration min_duration_;
  TimePoint start_time_ = kNever;  // When this controller first saw the present mark.
  TimePoint end_time_ = TimePoint::min();
  Duration duration_{};
};

struct GatewayHistory {
  struct Report {
    TimePoint time;
    Duration order_delay;
  };

  void add_report(const NodeLoad& new_load, TimePoint now);
  // The latest report, or zeros if the gateway has been idle or stopped since.
  NodeLoad get_load(TimePoint now) const;
  // Whether its orders have waited long for a second, and that delay is not shrinking.
  bool is_persistently_slow() const;

  NodeLoad load;
  Duration previous_queue_delay{};
  TimePoint report_time = TimePoint::min();
  // Of the last 2 s, since the last ShedLoad, except for the backlog of an outage. Oldest first.
  std::deque<Report> recent_reports;
  TimePoint outage_time = TimePoint::min();  // Of the first report that was omitted as such a backlog.
  // Of the latest reports, if all of them are slow and none has less than 3/4 of an earlier one's delay.
  Duration max_slow_delay{};
  TimePoint first_slow_time = kNever;
  std::size_t slow_report_count = 0;
  TimePoint handoff_time = TimePoint::min();  // Of the last report with a new handoff_count.
  TimePoint first_shed_time = kNever;         // Of the first ShedLoad since the delay was normal.
  // A machine that other tenants slow down stays slow for minutes, and a warm gateway still serves.
  MarkPeriod warm_period{std::chrono::minutes{5}};
  MarkPeriod ejection_period{std::chrono::minutes{2}};
};
using GatewayHistories = std::map<std::string, GatewayHistory, std::less<>>;

// The gateways at one time: the input of plan_moves() and plan_ejections().
struct GatewaySurvey {
  struct Gateway {
    const NodeRecord& record;
    const GatewayHistory& history;
    NodeLoad load;
    bool is_available;  // It is serving, and has a subscription.
    bool has_room = false;
    bool has_prompt_members = false;  // They can commit a fence without it, and take its resumes.

    double get_relative_rate() const { return load.order_rate / record.node.weight; }
  };

  TimePoint time;
  std::vector<Gateway> gateways;  // By descending order_delay.
  DelayLimits limits{{}};
  bool has_room = false;  // At least half of the serving gateways have it.
  // The highest order rate for each weight among the gateways with room, doubled. More than that is a busy
  // gateway or account, and not a slow machine. It might overload its next gateways too.
  double max_normal_rate = 0;
  double mean_normal_rate = 0;  // The mean among them.
};

// Also notes the marks that have begun or ended in `nodes`. `is_connected` tells whether a node has a
// subscription. The result refers to both maps.
GatewaySurvey survey_gateways(const ClusterState::NodeMap& nodes, GatewayHistories& histories,
                              const std::function<bool(const std::string&)>& is_connected, TimePoint now);

}  // namespace hst::controller
