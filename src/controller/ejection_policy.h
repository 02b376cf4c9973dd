// Which slow gateways lose their connections, and when they serve again. No safety depends on it.
#pragma once

#include "controller/cluster_state.h"
#include "hst/node_load.h"

namespace hst::controller {

// What a controller remembers of one gateway, within its term.
struct GatewayHistory {
  void add_report(const NodeLoad& new_load, TimePoint now);

  NodeLoad load;
  TimePoint report_time = TimePoint::min();
  // Of the latest reports, if all of them are slow and none has less than 3/4 of an earlier one's delay.
  Duration max_slow_delay{};
  TimePoint first_slow_time = kNever;
  std::size_t slow_report_count = 0;
  TimePoint ejection_time = kNever;          // When this controller first saw the present ejection.
  TimePoint return_time = TimePoint::min();  // The end of the last one.
  Duration ejection_duration{};              // Of the present or the last one.
};
using GatewayHistories = std::map<std::string, GatewayHistory, std::less<>>;

// Notes the ejections that have begun or ended in `nodes`. Returns whether there is one.
bool follow_ejections(const ClusterState::NodeMap& nodes, TimePoint now, GatewayHistories& histories);

// Requires follow_ejections(). `is_connected` tells whether a node has a subscription.
std::vector<SetEjection> plan_ejections(const ClusterState::NodeMap& nodes, const GatewayHistories& histories,
                                        const std::function<bool(const std::string&)>& is_connected,
                                        TimePoint now);

}  // namespace hst::controller
