#pragma once

#include "server/control_service.h"
#include "server/session_runner.h"

namespace hst::server {

// Takes a node from serving to the point at which its process can exit.
class Shutdown {
 public:
  Shutdown(const Context& context, const TargetSelector& targets, HandoffScheduler& scheduler,
           Drainer& drainer, ControlService& control, SessionRunner& runner)
      : context_(context),
        targets_(targets),
        scheduler_(scheduler),
        drainer_(drainer),
        control_(control),
        runner_(runner) {}

  void start_drain();
  // Skips or ends the drain, and does not wait for nodes that still need this one's log.
  void start_immediate_stop();
  // See Server::abandon_sessions().
  void abandon_sessions();
  // Call it once in each iteration.
  void advance_phase();
  std::optional<std::size_t> get_result() const {
    return phase_ == Phase::kFinished ? std::optional{closed_count_} : std::nullopt;
  }

 private:
  enum class Phase : std::uint8_t { kRunning, kDraining, kClosingConnections, kClosingLog, kFinished };

  void enter_phase(Phase phase, Duration timeout);
  void close_connections();
  void end_closed_sessions();
  void stop_application();
  bool is_drain_finished() const;
  bool are_sessions_ended() const;

  const Context& context_;
  const TargetSelector& targets_;
  HandoffScheduler& scheduler_;
  Drainer& drainer_;
  ControlService& control_;
  SessionRunner& runner_;
  Phase phase_ = Phase::kRunning;
  bool has_ended_sessions_ = false;
  bool is_immediate_ = false;
  TimePoint phase_start_time_;
  TimePoint phase_deadline_ = kNever;
  std::size_t closed_count_ = 0;
};

}  // namespace hst::server
