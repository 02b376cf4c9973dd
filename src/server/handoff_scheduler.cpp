#include "server/handoff_scheduler.h"

#include <algorithm>

#include "server/account_keeper.h"
#include "support/logging.h"

namespace hst::server {
namespace {

constexpr Duration kCheckInterval = std::chrono::milliseconds{100};
// A client that has not confirmed a commit by then has probably ended or changed its address. Checks measure
// this time, so that a pause of the node does not count.
constexpr int kMaxConfirmationCheckCount = std::chrono::seconds{4} / kCheckInterval;
// A node with a core of its own opens its links to 600 gateways in this time.
constexpr Duration kMaxLinkWait = std::chrono::seconds{1};
constexpr Duration kMaxDistantLinkWait = std::chrono::seconds{3};  // The same at a server RTT of 60 ms.
// Each attempt freezes the connection until the target has rejected its state again.
constexpr Duration kRejectedStateRetryDelay = std::chrono::seconds{1};
// The activation and then every order would wait as long, while the next gateway is probably prompt.
constexpr Duration kMaxTargetCommitLag = std::chrono::milliseconds{300};

void run_callbacks(HandoffScheduler::Callbacks& callbacks, SessionHost& host, const MoveResult& result) {
  for (const HandoffScheduler::Callback& callback : std::exchange(callbacks, {})) callback(host, result);
}

// Nobody waits for a plan without retries, and a drain replaces the previous drain.
bool should_suspend_plan(const MovePlan& plan, const MovePlan& next_plan) {
  return plan.allows_retries() && (plan.cause != MoveCause::kDrain || next_plan.cause != MoveCause::kDrain);
}

}  // namespace

HandoffScheduler::HandoffScheduler(const Context& context, TargetSelector& targets)
    : context_(context), targets_(targets), check_timer_(context.timers, [this] { check_requests(); }) {}

void HandoffScheduler::request_move(const SessionHost& host, std::shared_ptr<const MovePlan> plan,
                                    TimePoint scheduled_time, Callback callback) {
  const auto [entry, is_new] = requests_.try_emplace(host.handle);
  Request& request = entry->second;
  if (!is_new && !request.is_cancelled && should_suspend_plan(*request.plan, *plan))
    request.suspended_plans.push_back({request.plan, std::exchange(request.callbacks, {})});
  if (request.cause == MoveCause::kConvergence || request.is_cancelled) {
    request.cause = plan->cause;
    request.scheduled_time = scheduled_time;
  }
  request.is_cancelled = false;
  request.plan = std::move(plan);
  if (callback) request.callbacks.push_back(std::move(callback));
  if (is_new) queue_request(host.handle, request);
  check_timer_.set_timeout(kCheckInterval);
}

void HandoffScheduler::cancel_requests(MoveCause cause) {
  for (const ConnectionHandle handle : std::views::keys(requests_)) cancel_request(handle, cause);
}

void HandoffScheduler::cancel_request(ConnectionHandle handle, MoveCause cause) {
  const auto entry = requests_.find(handle);
  if (entry == requests_.end()) return;
  Request& request = entry->second;
  // A request that another plan has joined continues for that plan alone.
  std::erase_if(request.suspended_plans, [&](const SuspendedPlan& suspended) {
    if (suspended.plan->cause != cause) return false;
    std::ranges::copy(suspended.callbacks, std::back_inserter(request.callbacks));
    return true;
  });
  if (request.cause == cause) request.cause = request.plan->cause;
  if (request.plan->cause != cause) return;
  request.is_cancelled = true;
  if (request.stage == Stage::kAttempting) context_.endpoint.cancel_handoff(handle);
}

bool HandoffScheduler::has_request_scheduled_by(TimePoint time) const {
  return std::ranges::any_of(std::views::values(requests_),
                             [time](const Request& request) { return request.scheduled_time <= time; });
}

bool HandoffScheduler::has_attempts() const {
  return std::ranges::any_of(std::views::values(requests_), [this](const Request& request) {
    return (request.stage == Stage::kAttempting || request.stage == Stage::kCommitted) &&
           !targets_.is_silent(request.target);
  });
}

void HandoffScheduler::start_attempts() {
  links_.collect_finished_handshakes();
  for (int count = 0; count < kMaxStartsPerIteration; ++count) {
    if (!handshake_queue_.empty() && links_.can_start_handshake()) {
      process_first_request(handshake_queue_);
    } else if (!queue_.empty()) {
      process_first_request(queue_);
    } else {
      return;
    }
  }
}

bool HandoffScheduler::probe_gateway(const ClusterNode& gateway) {
  const HandoffTarget target = gateway.to_handoff_target();
  // With a full window of handshakes, the first attempt opens the link.
  if (!links_.try_open_link(target)) return true;
  if (context_.endpoint.get_peer_link_state(target) != PeerLinkState::kOpen) return false;
  context_.endpoint.probe_peer_link(target);
  return true;
}

bool HandoffScheduler::try_open_link(const SessionHost& host, const MovePlan& plan) {
  if (!handshake_queue_.empty() || !links_.can_start_handshake()) return false;
  if (const ClusterNode* gateway = targets_.find_available(host.state.account, plan))
    links_.try_open_link(gateway->to_handoff_target());
  return true;
}

bool HandoffScheduler::can_start_attempt() const {
  return !queue_.empty() || (!handshake_queue_.empty() && links_.can_start_handshake());
}

std::string HandoffScheduler::handle_outcome(const SessionHost& host, const HandoffFinished& event) {
  Request& request = requests_.at(host.handle);
  const bool is_cancellation = event.outcome == HandoffOutcome::kAborted &&
                               (request.is_cancelled || event.reason_code == ReasonCode::kConnectionEnded);
  if (!is_cancellation || request.outcome != HandoffOutcome::kRefused) request.outcome = event.outcome;
  ++context_.metrics.attempts_by_outcome[to_string(event.outcome)];
  const TimePoint now = context_.get_time();
  const TimePoint freeze_time = host.phase == SessionPhase::kFrozen ? request.freeze_time : now;
  if (host.phase == SessionPhase::kFrozen) context_.metrics.freeze_duration.add_sample(now - freeze_time);
  context_.attempts.add_attempt(
      host.state.account, now,
      {.connection = host.connection_id,
       .source = context_.self.name,
       .target = request.target.name,
       .outcome = std::string{to_string(event.outcome)},
       .reason = event.reason,
       .wait_duration = std::max<Duration>(request.start_time - request.scheduled_time, {}),
       .prepare_duration = freeze_time - request.start_time,
       .freeze_duration = now - freeze_time});
  if (event.outcome == HandoffOutcome::kCommitted) {
    request.stage = Stage::kCommitted;
    return request.target.name;
  }

  log_info("handoff attempt failed", {{"connection", host.connection_id},
                                      {"epoch", event.epoch},
                                      {"target", request.target.name},
                                      {"outcome", to_string(event.outcome)},
                                      {"reason", event.reason}});
  request.stage = Stage::kWaiting;
  request.failure_reason = fmt::format("{}: {}", request.target.name, event.reason);
  if (event.outcome == HandoffOutcome::kAborted && event.reason_code == ReasonCode::kNoTarget)
    request.unreachable_targets.push_back(request.target.name);
  // The first use of an idle link fails if the target has restarted since.
  request.is_target_avoided = request.attempt_count > 1 ||
                              context_.endpoint.get_peer_link_state(request.target) != PeerLinkState::kClosed;
  if (event.outcome == HandoffOutcome::kRefused && event.reason_code == ReasonCode::kInvalidState) {
    // It concerns only this connection. The target may take the others.
    if (request.attempt_count > 1) request.retry_time = context_.get_time() + kRejectedStateRetryDelay;
  } else if (event.outcome == HandoffOutcome::kRefused) {
    targets_.record_refusal(request.target.name, {event.reason_code, event.reason, event.retry_delay});
    queue_request(host.handle, request);
  } else if (event.outcome == HandoffOutcome::kAborted) {
    // Repeated attempts at the same target wait for the next check.
    if (request.attempt_count == 1 || targets_.is_silent(request.target)) queue_request(host.handle, request);
  }
  return request.target.name;
}

MoveResult HandoffScheduler::handle_close(SessionHost& host, const ConnectionEnded& end) {
  MoveResult result = end;
  const auto entry = requests_.find(host.handle);
  if (entry == requests_.end()) return result;
  if (entry->second.stage == Stage::kCommitted) result = Moved{entry->second.target.name};
  finish_request(host, result, end.cause == CloseCause::kHandedOff);
  return result;
}

bool HandoffScheduler::is_expired(const Request& request) const {
  return request.is_cancelled || context_.get_time() >= request.plan->deadline;
}

Duration HandoffScheduler::get_age(const Request& request) const {
  return context_.get_time() - request.scheduled_time;
}

void HandoffScheduler::queue_request(ConnectionHandle handle, Request& request) {
  request.stage = Stage::kQueued;
  queue_.push_back(handle);
}

void HandoffScheduler::process_first_request(std::deque<ConnectionHandle>& queue) {
  const auto entry = requests_.find(queue.front());
  queue.pop_front();
  if (entry != requests_.end()) process_request(*context_.sessions.find_host(entry->first), entry->second);
}

void HandoffScheduler::process_request(SessionHost& host, Request& request) {
  if (is_expired(request) || (!request.plan->allows_retries() &&
                              (request.is_target_avoided || select_target(host, request) == nullptr))) {
    if (request.failure_reason.empty()) request.failure_reason = "no attempt started within the timeout";
    return fail_plan(host, request, request.is_cancelled ? "the move was cancelled" : request.failure_reason);
  }
  request.stage = Stage::kWaiting;
  if (context_.get_time() < request.retry_time) return;
  if (host.phase != SessionPhase::kActive) {
    request.failure_reason = "the connection is arriving or closing";
  } else if (const ClusterNode* gateway = select_target(host, request)) {
    start_attempt(host, request, *gateway);
  } else if (const ClusterNode* unavailable = targets_.find_eligible(host.state.account, *request.plan)) {
    request.failure_reason = targets_.describe_unavailability(*unavailable);
  } else {
    request.outcome = HandoffOutcome::kRefused;
    fail_plan(host, request, "no other gateway is allowed and without a drain mark");
  }
}

// A handshake for each connection would prolong both the drain and the overload. Handoffs over few links also
// share their packets and commits. The PlacementReconciler completes the move when the overload has ended.
const ClusterNode* HandoffScheduler::find_interim_target(const SessionHost& host,
                                                         const Request& request) const {
  if (request.plan->cause != MoveCause::kDrain || request.plan->is_deliberate()) return nullptr;
  // Otherwise the targets may be the overloaded ones, or only distant.
  const bool is_overloaded = context_.endpoint.get_queue_delay() > Duration{};
  if (get_age(request) < (is_overloaded ? kMaxLinkWait : kMaxDistantLinkWait)) return nullptr;
  return targets_.find_linked(host.state.account, *request.plan,
                              request.is_target_avoided ? request.target.name : request.plan->avoided_target);
}

const ClusterNode* HandoffScheduler::select_target(const SessionHost& host, const Request& request) const {
  if (const ClusterNode* gateway = find_interim_target(host, request)) return gateway;
  if (!request.is_target_avoided) return targets_.find_available(host.state.account, *request.plan);
  // A target that answers this node may still be unreachable for the client.
  std::vector<std::string> avoided_targets = request.unreachable_targets;
  avoided_targets.push_back(request.target.name);
  return targets_.find_available(host.state.account, *request.plan, avoided_targets);
}

void HandoffScheduler::start_attempt(const SessionHost& host, Request& request, const ClusterNode& gateway) {
  HandoffTarget target = gateway.to_handoff_target();
  if (!links_.try_open_link(target)) {
    request.stage = Stage::kQueued;
    return handshake_queue_.push_back(host.handle);
  }
  request.target = std::move(target);
  // Later attempts take any target, because all may be that slow. So does a session that seeks its account.
  if (request.attempt_count == 0 && request.cause != MoveCause::kAdmission &&
      request.cause != MoveCause::kAccount)
    request.target.max_commit_lag = kMaxTargetCommitLag;
  if (const Status status = context_.endpoint.start_handoff(host.handle, request.target);
      status != Status::kOk) {
    request.failure_reason = fmt::format("the handoff could not start: {}", to_string(status));
    return;
  }
  context_.accounts.handle_attempt(host, request.target.name);
  request.stage = Stage::kAttempting;
  request.start_time = context_.get_time();
  if (request.attempt_count++ > 0) return;
  request.first_attempt_time = request.start_time;
  // No confirmation has left yet in the iteration of the activation.
  request.is_overlapped = request.start_time == host.activation_time ||
                          context_.endpoint.get_info(host.handle).value().is_arrival_unsettled;
}

void HandoffScheduler::check_requests() {
  bool has_waiting_logons = false;
  for (; !handshake_queue_.empty(); handshake_queue_.pop_front()) {
    const auto entry = requests_.find(handshake_queue_.front());
    if (entry == requests_.end()) continue;
    has_waiting_logons =
        entry->second.cause == MoveCause::kAdmission && get_age(entry->second) >= kMaxLinkWait;
    if (find_interim_target(*context_.sessions.find_host(entry->first), entry->second) == nullptr) break;
    queue_.push_back(entry->first);
  }
  // Further logons would wait until they time out, while other admission nodes may be idle.
  context_.endpoint.set_busy(has_waiting_logons);
  for (auto& [handle, request] : requests_) check_request(*context_.sessions.find_host(handle), request);
  if (!requests_.empty()) check_timer_.set_timeout(kCheckInterval);
}

void HandoffScheduler::check_request(SessionHost& host, Request& request) {
  expire_suspended_plans(host, request);
  switch (request.stage) {
    case Stage::kQueued:
      return;
    case Stage::kWaiting:
      return queue_request(host.handle, request);
    case Stage::kAttempting:
      return check_attempt(host, request);
    case Stage::kCommitted:
      if (is_expired(request)) run_callbacks(request.callbacks, host, Moved{request.target.name});
      if (++request.committed_check_count == kMaxConfirmationCheckCount)
        context_.endpoint.waive_client_confirmation(host.handle);
      return;
  }
}

void HandoffScheduler::check_attempt(SessionHost& host, Request& request) {
  const bool is_target_silent = targets_.is_silent(request.target);
  if (is_expired(request)) {
    context_.endpoint.cancel_handoff(host.handle);
    if (request.plan->waits_while_frozen && host.phase == SessionPhase::kFrozen) return;
    const std::string reason = fmt::format(
        "{}: {}", request.target.name,
        is_target_silent ? "the node does not answer" : "the handoff did not finish within the timeout");
    run_callbacks(request.callbacks, host, MoveFailed{reason});
  } else if (is_target_silent && !request.plan->allows_retries()) {
    request.is_cancelled = true;
    context_.endpoint.cancel_handoff(host.handle);
  } else if (is_target_silent && targets_.find_available(host.state.account, *request.plan) != nullptr) {
    context_.endpoint.cancel_handoff(host.handle);
  }
}

void HandoffScheduler::expire_suspended_plans(SessionHost& host, Request& request) {
  std::erase_if(request.suspended_plans, [&](SuspendedPlan& suspended) {
    if (context_.get_time() < suspended.plan->deadline ||
        (suspended.plan->waits_while_frozen && host.phase == SessionPhase::kFrozen))
      return false;
    run_callbacks(suspended.callbacks, host,
                  request.stage == Stage::kCommitted
                      ? MoveResult{Moved{request.target.name}}
                      : MoveFailed{"the handoff of a concurrent request did not finish within the timeout"});
    return true;
  });
}

void HandoffScheduler::fail_plan(SessionHost& host, Request& request, const std::string& reason) {
  if (request.suspended_plans.empty()) return finish_request(host, MoveFailed{reason});
  run_callbacks(request.callbacks, host, MoveFailed{reason});
  request.cause = request.suspended_plans.front().plan->cause;
  request.is_cancelled = false;
  request.plan = std::move(request.suspended_plans.back().plan);
  request.callbacks = std::move(request.suspended_plans.back().callbacks);
  request.suspended_plans.pop_back();
  queue_request(host.handle, request);
}

void HandoffScheduler::finish_request(SessionHost& host, const MoveResult& result, bool is_confirmed) {
  Request request = std::move(requests_.extract(host.handle).mapped());
  const MoveReport report{
      .connection = host.connection_id,
      .account = host.state.account,
      .cause = request.cause,
      .outcome = request.outcome,
      .target = request.target.name,
      .is_confirmed = is_confirmed,
      .is_cancelled = request.stage != Stage::kCommitted &&
                      (request.is_cancelled || std::holds_alternative<ConnectionEnded>(result)),
      .is_overlapped = request.is_overlapped,
      .activation_time = host.activation_time,
      .request_time = request.scheduled_time,
      .first_attempt_time = request.first_attempt_time,
      .end_time = context_.get_time()};
  context_.metrics.count_request(report);
  context_.application.handle_move_report(report);
  for (SuspendedPlan& suspended : request.suspended_plans) run_callbacks(suspended.callbacks, host, result);
  run_callbacks(request.callbacks, host, result);
}

}  // namespace hst::server
