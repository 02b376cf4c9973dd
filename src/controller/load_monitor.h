#pragma once

#include "controller/gateway_history.h"
#include "controller/publisher.h"

namespace hst::controller {

// Collects the gateways' load reports during one term, and requests what plan_moves() and plan_ejections()
// return.
class LoadMonitor {
 public:
  // The references must outlive the monitor.
  LoadMonitor(const ClusterState& state, const Publisher& publisher, server::TimerQueue& timers,
              bool ejects_gateways, std::function<void(Request)> request_callback);

  void handle_report(const std::string& name, const NodeLoad& load);
  // Call it after each commit.
  void follow_state();

 private:
  void check_gateways();

  const ClusterState& state_;
  const Publisher& publisher_;
  server::TimerQueue& timers_;
  const bool ejects_gateways_;
  const std::function<void(Request)> request_callback_;
  GatewayHistories histories_;
  std::uint64_t followed_commit_number_ = 0;
  server::Timer check_timer_{timers_, [this] { check_gateways(); }};
};

}  // namespace hst::controller
