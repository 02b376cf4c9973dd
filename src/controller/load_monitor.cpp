#include "controller/load_monitor.h"

#include "controller/ejection_policy.h"
#include "controller/move_planner.h"
#include "support/logging.h"
#include "support/units.h"

namespace hst::controller {
namespace {

// A check visits every node, so many reports share one.
constexpr Duration kCheckDelay = std::chrono::milliseconds{50};
constexpr Duration kMarkCheckInterval = std::chrono::seconds{1};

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
  if (load.order_delay >= kMinWarmDelay) check_timer_.set_timeout(kCheckDelay);
}

void LoadMonitor::follow_state() {
  const std::uint64_t number = state_.get_shared_commit_number();
  if (std::exchange(followed_commit_number_, number) != number) check_timer_.set_timeout(kCheckDelay);
}

void LoadMonitor::check_gateways() {
  const auto is_connected = [this](const std::string& name) {
    return publisher_.find_node_link(name) != nullptr;
  };
  const GatewaySurvey survey =
      survey_gateways(state_.get_nodes(), histories_, is_connected, timers_.get_time());
  if (std::ranges::any_of(survey.gateways, [](const GatewaySurvey::Gateway& gateway) {
        return gateway.history.warm_period.is_running() || gateway.history.ejection_period.is_running();
      })) {
    check_timer_.set_timeout(kMarkCheckInterval);
  }
  const auto log_change = [this](LogLevel level, const char* message, const std::string& name) {
    const NodeLoad& load = histories_.at(name).load;
    write_log(level, message,
              {{"node", name},
               {"order_delay_seconds", to_seconds(load.order_delay)},
               {"queue_delay_seconds", to_seconds(load.queue_delay)},
               {"order_rate", load.order_rate}});
  };
  for (const SetEjection& request : plan_ejections(survey)) {
    if (request.is_ejected) {
      log_change(LogLevel::kWarning, "ejecting a slow gateway", request.name);
    } else {
      log_info("returning an ejected gateway to service", {{"node", request.name}});
    }
    request_callback_(request);
  }
  const LoadMoves moves = plan_moves(survey);
  for (const SetWarmMark& request : moves.marks) {
    log_change(
        LogLevel::kInfo,
        request.is_warm ? "moving accounts off a warm gateway" : "returning accounts to a warm gateway",
        request.name);
    request_callback_(request);
  }
  for (const auto& [name, request] : moves.shed_requests)
    publisher_.find_node_link(name)->channel.send_message(request);
  note_shed_requests(moves, survey.time, histories_);
}

}  // namespace hst::controller
