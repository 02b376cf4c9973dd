#include "server/shutdown.h"

#include "server/account_keeper.h"
#include "support/logging.h"

namespace hst::server {
namespace {

// A node waits this long even if every other gateway has a drain mark or is shutting down.
constexpr Duration kMinShutdownDrainTime = std::chrono::seconds{5};
// How long an exiting node waits for its peers to confirm that their connections are closed.
constexpr Duration kCloseTimeout = std::chrono::seconds{1};

}  // namespace

void Shutdown::start_drain() {
  if (phase_ != Phase::kRunning) return;
  log_info("shutdown started", {{"connections", is_immediate_ ? "close" : "move"}});
  drainer_.start_shutdown(/*moves_connections=*/!is_immediate_);
  enter_phase(Phase::kDraining, MovePolicy{}.timeout);
  context_.timers.add_timer(phase_start_time_ + kMinShutdownDrainTime, [this] { advance_phase(); });
}

void Shutdown::start_immediate_stop() {
  is_immediate_ = true;
  start_drain();
  if (phase_ == Phase::kDraining) close_connections();
  if (phase_ == Phase::kClosingLog) enter_phase(Phase::kClosingLog, {});
}

void Shutdown::close_connections() {
  const Reason reason = drainer_.get_refusal().value();
  for (SessionHost& host : context_.sessions.get_hosts()) {
    if (host.is_owned()) ++closed_count_;
    if (host.phase == SessionPhase::kActive) host.phase = SessionPhase::kClosing;
    // The close of a frozen connection would also end it at the target.
    if (host.phase != SessionPhase::kFrozen && host.phase != SessionPhase::kHandedOff)
      context_.endpoint.close(host.handle, reason);
  }
  control_.close_connections(reason);
  enter_phase(Phase::kClosingConnections, kCloseTimeout);
}

void Shutdown::advance_phase() {
  ReplicatedLog* log = context_.replicated_log;
  const auto is_expired = [this] { return context_.get_time() >= phase_deadline_; };
  if (phase_ == Phase::kDraining && (is_expired() || is_drain_finished())) close_connections();
  if (phase_ == Phase::kClosingConnections && !std::exchange(has_ended_sessions_, true))
    end_closed_sessions();
  if (phase_ == Phase::kClosingConnections && (is_expired() || are_sessions_ended())) {
    context_.accounts.record_changed_accounts();
    context_.accounts.destroy_accounts();
    if (log != nullptr) log->start_close();
    // The log may wait for the seal of a failed owner, which has no quorum after this node's exit.
    const Duration seal_timeout =
        context_.endpoint_config.liveness_timeout + 2 * ReplicatedLogConfig{}.member_timeout;
    enter_phase(Phase::kClosingLog, is_immediate_ ? kCloseTimeout : seal_timeout);
  }
  if (phase_ == Phase::kClosingLog && (is_expired() || log == nullptr || log->is_closed())) {
    phase_ = Phase::kFinished;
    stop_application();
  }
}

void Shutdown::enter_phase(Phase phase, Duration timeout) {
  phase_ = phase;
  phase_start_time_ = context_.get_time();
  phase_deadline_ = phase_start_time_ + timeout;
  for (const TimePoint time : {phase_start_time_, phase_deadline_})
    context_.timers.add_timer(time, [this] { advance_phase(); });
}

// It does not wait for the clients' confirmations, by which time the log group may have stopped too. The
// handler's changes commit with or after the end of the connection, which prevents a resume.
void Shutdown::end_closed_sessions() {
  for (SessionHost& host : context_.sessions.get_hosts()) {
    if (host.phase != SessionPhase::kClosing || context_.endpoint.end_session(host.handle) != Status::kOk)
      continue;
    const bool is_final = !host.changes || context_.can_commit();
    runner_.end_session(host, /*was_frozen=*/false,
                        {.cause = is_final ? CloseCause::kClosedLocally : CloseCause::kOutcomeUnknown,
                         .reason_code = ReasonCode::kShuttingDown,
                         .is_final = is_final});
  }
  context_.accounts.run_due_work();
}

// The members would repeat each end that this node has not confirmed.
bool Shutdown::are_sessions_ended() const {
  return context_.endpoint.is_quiescent() &&
         (!runner_.get_finalizer().has_uncommitted_ends() || !context_.can_commit());
}

// The remaining sessions were frozen or had failed when the connections were closed, or have resumed here
// since.
void Shutdown::stop_application() {
  for (SessionHost& host : context_.sessions.get_hosts()) {
    const bool was_frozen = std::exchange(host.phase, SessionPhase::kClosing) == SessionPhase::kFrozen;
    const CloseCause cause =
        was_frozen || host.changes ? CloseCause::kOutcomeUnknown : CloseCause::kClosedLocally;
    scheduler_.handle_close(host, {cause, ReasonCode::kShuttingDown});
    const bool is_final = cause == CloseCause::kClosedLocally && host.is_activated() &&
                          !context_.application.get_protocol().has_accounts;
    runner_.end_session(host, was_frozen, {.cause = cause, .is_final = is_final});
  }
  context_.application.handle_stop();
}

void Shutdown::abandon_sessions() {
  context_.accounts.destroy_accounts();
  for (SessionHost& host : context_.sessions.get_hosts()) {
    const bool was_frozen = std::exchange(host.phase, SessionPhase::kClosing) == SessionPhase::kFrozen;
    runner_.end_session(host, was_frozen, {CloseCause::kFenced});
  }
}

bool Shutdown::is_drain_finished() const {
  if (context_.sessions.is_empty()) return !context_.accounts.can_move_accounts();
  // A silent gateway may return, but gateways that are shutting down would only wait for each other.
  return context_.get_time() >= phase_start_time_ + kMinShutdownDrainTime && !scheduler_.has_attempts() &&
         targets_.find_available({}, {}) == nullptr && targets_.are_all_shutting_down(phase_start_time_);
}

}  // namespace hst::server
