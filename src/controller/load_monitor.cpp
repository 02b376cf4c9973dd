#include "controller/load_monitor.h"

#include "support/logging.h"
#include "support/units.h"

namespace hst::controller {
namespace {

// A check visits every node, so many reports share one.
constexpr Duration kCheckDelay = std::chrono::milliseconds{50};
constexpr Duration kEjectionCheckInterval = std::chrono::seconds{1};

}  // namespace

LoadMonitor::LoadMonitor(const ClusterState& state, const Publisher& publisher, server::TimerQueue& timers,
                         bool ejects_gateways, std::function<void(Request)> request_callback)
    : state_(state),
      publisher_(publisher),
      timers_(timers),
      ejects_gateways_(ejects_gateways),
      request_callback_(std::move(request_callback)) {}

void LoadMonitor::handle_report(const std::string& name, const NodeLoad& load) {
  if (!ejects_gateways_ || state_.find_member(name) == nullptr) return;
  histories_[name].add_report(load, timers_.get_time());
  if (load.order_delay >= kSlowOrderDelay) check_timer_.set_timeout(kCheckDelay);
}

void LoadMonitor::follow_state() {
  const std::uint64_t number = state_.get_shared_commit_number();
  if (std::exchange(followed_commit_number_, number) != number) check_timer_.set_timeout(kCheckDelay);
}

void LoadMonitor::check_gateways() {
  const TimePoint now = timers_.get_time();
  if (follow_ejections(state_.get_nodes(), now, histories_)) check_timer_.set_timeout(kEjectionCheckInterval);
  const auto is_connected = [this](const std::string& name) {
    return publisher_.find_node_link(name) != nullptr;
  };
  for (SetEjection& request : plan_ejections(state_.get_nodes(), histories_, is_connected, now)) {
    if (request.is_ejected) {
      const NodeLoad& load = histories_.at(request.name).load;
      log_warning("ejecting a slow gateway", {{"node", request.name},
                                              {"order_delay_seconds", to_seconds(load.order_delay)},
                                              {"order_rate", load.order_rate}});
    } else {
      log_info("returning an ejected gateway to service", {{"node", request.name}});
    }
    request_callback_(std::move(request));
  }
}

}  // namespace hst::controller
