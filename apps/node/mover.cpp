#include "apps/node/mover.h"

#include <algorithm>

#include "support/logging.h"

namespace hst::node {
namespace {

using node_results::RequestOutcome;

constexpr Duration kCheckInterval = std::chrono::milliseconds{100};

void run_callbacks(std::vector<Mover::Callback>& callbacks, Session& session, const MoveResult& result) {
  for (const Mover::Callback& callback : std::exchange(callbacks, {})) callback(session, result);
}

}  // namespace

Mover::Mover(const Context& context, Targets& targets, node_results::NodeResultsWriter* results)
    : context_(context),
      targets_(targets),
      results_(results),
      limiter_timer_(context.loop, [this] { start_attempts(); }),
      check_timer_(context.loop, [this] { check_requests(); }) {}

void Mover::request_move(const Session& session, std::shared_ptr<const MovePlan> plan,
                         TimePoint scheduled_time, Callback callback) {
  const auto [entry, is_new] =
      requests_.try_emplace(session.handle, Request{.scheduled_time = scheduled_time});
  Request& request = entry->second;
  request.plan = std::move(plan);
  if (callback) request.callbacks.push_back(std::move(callback));
  if (is_new) queue_request(session.handle, request);
  check_timer_.set_timeout(kCheckInterval);
}

void Mover::continue_chain(const Session& session, HopChain chain) {
  const TimePoint now = context_.loop.get_time();
  MovePlan plan{.targets = std::move(chain.targets),
                .avoided_target = std::move(chain.source_name),
                .hop_count = chain.hop_count,
                .deadline = now + MovePolicy{}.timeout};
  request_move(session, std::make_shared<MovePlan>(std::move(plan)), now);
}

bool Mover::has_request_scheduled_by(TimePoint time) const {
  return std::ranges::any_of(std::views::values(requests_),
                             [time](const Request& request) { return request.scheduled_time <= time; });
}

bool Mover::has_attempts() const {
  return std::ranges::any_of(std::views::values(requests_), [this](const Request& request) {
    return (request.stage == Stage::kAttempting || request.stage == Stage::kCommitted) &&
           !targets_.is_silent(request.target);
  });
}

void Mover::start_attempts() {
  limiter_.advance_time(context_.loop.get_time());
  for (; !queue_.empty() && limiter_.allows_attempt(); queue_.pop_front()) {
    const auto entry = requests_.find(queue_.front());
    if (entry != requests_.end())
      process_request(*context_.sessions.find_session(entry->first), entry->second);
  }
  if (!queue_.empty()) limiter_timer_.set_deadline(limiter_.get_deadline());
}

void Mover::handle_freeze_request(Session& session, Epoch epoch) {
  Request& request = requests_.at(session.handle);
  TransferredState state{session.state};
  if (request.plan->hop_count > 1)
    state.chain = {request.plan->hop_count - 1, context_.self.name, request.plan->targets};
  if (session.phase != SessionPhase::kActive ||
      context_.endpoint.freeze(session.handle, epoch, encode_state(state)) != Status::kOk) {
    context_.endpoint.cancel_handoff(session.handle);
    return;
  }
  session.phase = SessionPhase::kFrozen;
  request.freeze_time = context_.loop.get_time();
}

void Mover::handle_outcome(Session& session, const HandoffFinished& event) {
  Request& request = requests_.at(session.handle);
  ++context_.metrics.attempts_by_outcome[to_string(event.outcome)];
  if (session.phase == SessionPhase::kFrozen) {
    context_.metrics.freeze_duration.Observe(to_seconds(context_.loop.get_time() - request.freeze_time));
    session.phase = SessionPhase::kActive;
  }
  if (event.outcome == HandoffOutcome::kCommitted) {
    session.phase = SessionPhase::kHandedOff;
    request.stage = Stage::kCommitted;
    request.outcome = RequestOutcome::kCommitted;
    return;
  }

  limiter_.remove_attempt(session.handle);
  log_info("handoff attempt failed", {{"connection", session.connection_id},
                                      {"epoch", event.epoch},
                                      {"target", request.target.name},
                                      {"outcome", to_string(event.outcome)},
                                      {"reason", event.reason}});
  request.stage = Stage::kWaiting;
  request.failure_reason = fmt::format("{}: {}", request.target.name, event.reason);
  if (event.outcome == HandoffOutcome::kUnknown) {
    session.phase = SessionPhase::kClosing;
    request.outcome = RequestOutcome::kUnresolved;
  } else if (event.outcome == HandoffOutcome::kRefused) {
    request.outcome = RequestOutcome::kRefused;
    targets_.record_refusal(request.target.name, event.reason);
    queue_request(session.handle, request);
  } else {
    request.outcome = RequestOutcome::kAborted;
    // Repeated attempts at the same target wait for the next check.
    if (request.attempt_count == 1 || targets_.is_silent(request.target))
      queue_request(session.handle, request);
  }
}

void Mover::handle_close(Session& session, CloseCause cause) {
  const auto entry = requests_.find(session.handle);
  if (entry == requests_.end()) return;
  if (entry->second.stage != Stage::kCommitted) return finish_request(session, ConnectionEnded{});
  finish_request(session, Moved{entry->second.target.name}, cause == CloseCause::kHandedOff);
}

bool Mover::is_expired(const Request& request) const {
  return request.plan->is_cancelled || context_.loop.get_time() >= request.plan->deadline;
}

void Mover::queue_request(ConnectionHandle handle, Request& request) {
  request.stage = Stage::kQueued;
  queue_.push_back(handle);
}

void Mover::process_request(Session& session, Request& request) {
  if (is_expired(request)) {
    return finish_request(
        session, MoveFailed{request.plan->is_cancelled ? "the move was cancelled" : request.failure_reason});
  }
  request.stage = Stage::kWaiting;
  if (session.phase != SessionPhase::kActive) {
    request.failure_reason = "the connection is arriving or closing";
  } else if (const ClusterNode* gateway = select_target(session, request)) {
    start_attempt(session, request, *gateway);
  } else if (const ClusterNode* unavailable = targets_.find_eligible(session.state.account, *request.plan)) {
    request.failure_reason = targets_.describe_unavailability(*unavailable);
  } else {
    request.outcome = RequestOutcome::kRefused;
    finish_request(session, MoveFailed{"no other gateway is allowed and without a drain mark"});
  }
}

const ClusterNode* Mover::select_target(const Session& session, const Request& request) const {
  if (request.attempt_count == 0) return targets_.find_available(session.state.account, *request.plan);
  // A target that answers this node may still be unreachable for the client.
  MovePlan retry_plan = *request.plan;
  retry_plan.avoided_target = request.target.name;
  return targets_.find_available(session.state.account, retry_plan);
}

void Mover::start_attempt(const Session& session, Request& request, const ClusterNode& gateway) {
  request.target = gateway.to_handoff_target();
  if (const Status status = context_.endpoint.start_handoff(session.handle, request.target);
      status != Status::kOk) {
    request.failure_reason = fmt::format("the handoff could not start: {}", to_string(status));
    return;
  }
  const TimePoint now = context_.loop.get_time();
  request.stage = Stage::kAttempting;
  ++request.attempt_count;
  // In the iteration of the activation, the previous hop's source has no confirmation yet.
  if (!request.plan->avoided_target.empty() && now == request.scheduled_time) request.is_overlapped = true;
  limiter_.add_attempt(session.handle, now, context_.endpoint.get_info(session.handle)->smoothed_rtt,
                       request.plan->is_unpaced_drain);
}

void Mover::check_requests() {
  for (auto& [handle, request] : requests_) check_request(*context_.sessions.find_session(handle), request);
  if (!requests_.empty()) check_timer_.set_timeout(kCheckInterval);
}

void Mover::check_request(Session& session, Request& request) {
  // A paused or dead target is not congestion, and must not delay the handoffs to other targets.
  if (request.attempt_count > 0 && targets_.is_silent(request.target))
    limiter_.remove_attempt(session.handle);
  switch (request.stage) {
    case Stage::kQueued:
      return;
    case Stage::kWaiting:
      return queue_request(session.handle, request);
    case Stage::kAttempting:
      return check_attempt(session, request);
    case Stage::kCommitted:
      if (is_expired(request)) run_callbacks(request.callbacks, session, Moved{request.target.name});
      return;
  }
}

void Mover::check_attempt(Session& session, Request& request) {
  const bool is_target_silent = targets_.is_silent(request.target);
  if (is_expired(request)) {
    context_.endpoint.cancel_handoff(session.handle);
    if (request.plan->waits_while_frozen && session.phase == SessionPhase::kFrozen) return;
    const std::string reason = fmt::format(
        "{}: {}", request.target.name,
        is_target_silent ? "the node does not answer" : "the handoff did not finish within the timeout");
    run_callbacks(request.callbacks, session, MoveFailed{reason});
  } else if (is_target_silent && targets_.find_available(session.state.account, *request.plan) != nullptr) {
    context_.endpoint.cancel_handoff(session.handle);
  }
}

void Mover::finish_request(Session& session, const MoveResult& result, bool is_confirmed) {
  Request request = std::move(requests_.extract(session.handle).mapped());
  if (is_confirmed) {
    limiter_.complete_attempt(session.handle, context_.loop.get_time());
  } else {
    limiter_.remove_attempt(session.handle);
  }
  const Duration duration = context_.loop.get_time() - request.scheduled_time;
  if (std::holds_alternative<Moved>(result)) ++moved_count_;
  ++context_.metrics.requests_by_outcome[to_string(request.outcome)];
  if (is_confirmed) context_.metrics.handoff_duration.Observe(to_seconds(duration));
  if (results_ != nullptr) {
    results_->add_handoff(
        {.account = session.state.account,
         .is_admission = context_.self.role == NodeRole::kAdmission,
         .outcome = request.outcome,
         .is_overlapped = request.is_overlapped,
         .is_confirmed = is_confirmed,
         .is_cancelled = request.stage != Stage::kCommitted &&
                         (request.plan->is_cancelled || std::holds_alternative<ConnectionEnded>(result)),
         .scheduled_unix_ns = to_unix_nanoseconds(request.scheduled_time),
         .duration_ns = duration.count()});
  }
  run_callbacks(request.callbacks, session, result);
}

}  // namespace hst::node
