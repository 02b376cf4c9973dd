#include "server/session_runner.h"

#include "hst/logon.h"
#include "server/account_keeper.h"
#include "server/session_log.h"
#include "support/exceptions.h"

namespace hst::server {
namespace {

// As long as the Endpoint's own work between two transmissions. Votes, commits and the answers that prevent a
// failover wait for both.
constexpr Duration kHandlerTimePerIteration = std::chrono::milliseconds{3};
constexpr Duration kMinThrottleInterval = std::chrono::milliseconds{1};
// How long the buffers that a large turn has grown are kept.
constexpr Duration kBufferLifetime = std::chrono::seconds{2};
// The exception's text is only logged, because it may describe the venue's internals.
constexpr std::string_view kHandlerFailureText = "the application failed";

}  // namespace

// The Endpoint's own limit also allows for the queued output.
Bytes save_application_state(const Context& context, const SessionHost& host) {
  Bytes state = host.session->save_state();
  if (state.size() > context.endpoint_config.max_application_state_size)
    throw Error(ErrorKind::kInvalidArgument, "the state exceeds max_application_state_size");
  return state;
}

SessionRunner::SessionRunner(const Context& context, HandlerClock clock)
    : context_(context), clock_(std::move(clock)), limiter_(context.settings.read_rate_limit) {}

void SessionRunner::serve_session(SessionHost& host) {
  if (host.flags.is_runnable || host.phase != SessionPhase::kActive || !host.session) return;
  if (!turns_.allows_immediate_turn(host) || !has_time_left()) return queue_runnable(host);
  run_unthrottled_turn(host, {});
}

void SessionRunner::run_queued_turns() {
  turns_.release_committed_input();
  for (std::size_t count = turns_.get_turn_count();
       count > 0 && turns_.has_ready_turn() && !context_.endpoint.is_delivery_stalled(); --count) {
    const bool is_last_turn = !has_time_left();
    const TurnQueue::Turn turn = turns_.pop_turn();
    if (SessionHost* host = context_.sessions.find_host(turn.handle)) {
      host->flags.is_runnable = false;
      run_unthrottled_turn(*host, context_.get_time() - turn.request_time);
    }
    if (is_last_turn) break;
  }
  iteration_deadline_.reset();
}

bool SessionRunner::has_time_left() {
  const TimePoint now = clock_();
  if (!iteration_deadline_) iteration_deadline_ = now + kHandlerTimePerIteration;
  return now < *iteration_deadline_;
}

void SessionRunner::run_unthrottled_turn(SessionHost& host, Duration wait_duration) {
  context_.endpoint.set_input_delay(host.handle, wait_duration);
  run_turn(host, throttled_.empty() ? limiter_.get_allowance(context_.get_time()) : 0);
}

std::optional<Bytes> SessionRunner::save_session(SessionHost& host, bool is_pinned) try {
  const Bytes application_state = host.state.logon ? Bytes{} : save_application_state(context_, host);
  host.complete_output_size = host.state.output.get_size();
  host.state.send_capacity_at_freeze =
      std::min<std::size_t>(context_.endpoint.get_send_capacity(host.handle), UINT32_MAX);
  std::swap(host.state.is_pinned, is_pinned);
  Bytes state = encode_session_state(host.state, application_state, context_.get_time());
  host.state.is_pinned = is_pinned;
  // freeze() logs this state as a checkpoint, so a later change must not repeat the unrecorded ones.
  host.flags.needs_checkpoint = true;
  return state;
} catch (...) {
  log_session_problem(context_, host, "cannot save the session", describe_current_exception());
  context_.accounts.handle_freeze_failure(host);
  return std::nullopt;
}

void SessionRunner::end_session(SessionHost& host, bool was_frozen, const SessionEnd& end) {
  context_.timers.cancel_timer(host.timer);
  const OutputQueue output = std::exchange(host.state.output, {});
  // A resume sends the queued bytes that the log has.
  const std::size_t resumable_size =
      host.changes && is_failure(end.cause) && end.cause != CloseCause::kTimedOut
          ? std::min(host.changes->get_recorded_output_size(), output.get_size())
          : 0;
  const ByteView undelivered =
      output.get_bytes().subspan(was_frozen ? host.complete_output_size : resumable_size);
  if (!undelivered.empty() && !host.is_activated()) {
    context_.metrics.undelivered_output_size += undelivered.size();
    log_session_problem(context_, host, "written bytes were not delivered",
                        "no session is active on this node");
  }
  finalizer_.deactivate_session(host, undelivered, end);
  host.session.reset();
  host.changes.reset();
}

void SessionRunner::deactivate_session(SessionHost& host) {
  finalizer_.deactivate_session(host, {}, {CloseCause::kFenced});
  queue_runnable(host);
}

std::size_t SessionRunner::get_send_capacity(const SessionHost& host) const {
  if (!accepts_output(host)) return 0;
  const std::size_t capacity = std::min(context_.endpoint.get_send_capacity(host.handle), kTurnSize);
  return capacity - std::min(capacity, host.state.output.get_size());
}

void SessionRunner::request_close(SessionHost& host, const Reason& reason) {
  host.state.needs_writable = false;
  start_close(host, reason, /*has_pending_replies=*/false);
}

void SessionRunner::start_close(SessionHost& host, const Reason& reason, bool has_pending_replies) {
  if (host.state.close_reason) {
    if (std::exchange(host.state.has_pending_replies, false)) mark_changed(host);
    return;
  }
  set_close_reason(host, reason, has_pending_replies);
  if (host.phase != SessionPhase::kFrozen) return;
  // The state has left without the reason. The Endpoint passes it to the owner's deferred_close_handler.
  context_.endpoint.record_frozen_change(host.handle, encode_close_change(reason));
  context_.endpoint.close(host.handle, reason);
  // Only this node can send the held bytes ahead of the close.
  if (host.state.output.get_size() > host.complete_output_size) context_.endpoint.cancel_handoff(host.handle);
}

void SessionRunner::set_close_reason(SessionHost& host, const Reason& reason, bool has_pending_replies) {
  host.state.close_reason = std::make_unique<Reason>(reason);
  host.state.has_pending_replies = has_pending_replies;
  host.flags.needs_checkpoint = true;
  context_.timers.cancel_timer(host.timer);
  if (host.phase != SessionPhase::kOffered) mark_changed(host);
}

void SessionRunner::replace_record(const SessionHost& host, ByteView record) {
  if (&host != running_host_)
    throw Error(ErrorKind::kInvalidArgument, "replace_record() was called outside the session's handlers");
  dispatcher_.replace_record(record);
}

void SessionRunner::return_output(const SessionHost& host, ByteView output) {
  if (output.empty()) return;
  context_.metrics.undelivered_output_size += output.size();
  host.session->handle_undelivered_output(output);
}

void SessionRunner::run_turn(SessionHost& host, std::uint64_t max_order_count) {
  if (host.phase != SessionPhase::kActive || !host.session) return;
  if (host.flags.awaits_account && !host.state.close_reason) return;
  if (context_.endpoint.is_delivery_stalled()) return queue_runnable(host);
  // The state that arrived may be a logon, or have another state_version than this node's changes.
  if (host.flags.is_resumable && !host.changes) {
    host.changes = std::make_unique<ChangeEncoder>();
    host.flags.needs_checkpoint = true;
  }
  flush_output(host);
  host.state.output.borrow_memory(spare_output_);
  running_host_ = &host;
  End end = End::kStopped;
  const std::size_t output_size = host.state.output.get_size();
  const bool was_open =
      host.account != nullptr && host.account->get_session_stage(host.connection_id) == SessionStage::kOpen;
  try {
    if (host.account != nullptr) host.account->start_turn(host);
    if (!host.flags.awaits_account && !host.flags.is_deactivated) end = run_handlers(host, max_order_count);
    if (host.account != nullptr) host.account->record_turn(host, dispatcher_.get_handled_size());
  } catch (...) {
    log_session_problem(context_, host, "session handler failed", describe_current_exception());
    host.state.output.truncate_to(host.complete_output_size);
    host.state.is_finished = false;  // A FIN could complete the connection ahead of the close.
    request_close(host, kHandlerFailureText);
    if (host.account != nullptr) discard_turn(host, output_size, was_open);
  }
  const std::size_t input_size = dispatcher_.get_handled_size();
  count_orders(host, dispatcher_.consume_messages(host));
  turns_.record_input(host, input_size);
  flush_output(host);
  host.state.output.return_memory(spare_output_);
  if (host.state.is_finished && !host.state.close_reason && host.state.output.is_empty())
    context_.endpoint.finish(host.handle);
  record_end(host);
  record_state(host);
  running_host_ = nullptr;
  release_timer_.set_timeout(kBufferLifetime);
  if (host.state.close_reason) return continue_close(host);
  schedule_next_turn(host, end);
}

SessionRunner::End SessionRunner::run_handlers(SessionHost& host, std::uint64_t max_order_count) {
  SessionState& state = host.state;
  const bool is_output_waiting = !state.output.is_empty();
  const auto prepare_next_handler = [&] {
    host.complete_output_size = state.output.get_size();
    return state.close_reason == nullptr;
  };
  if (!host.is_activated()) activate_session(host);
  while (prepare_next_handler() && state.timers.get_next_deadline() <= context_.get_time()) {
    const std::uint64_t key = state.timers.get_next_key();
    host.session->cancel_timer(key);
    host.session->handle_timer(key);
  }
  if ((prepare_next_handler() || state.has_pending_replies) && host.state.needs_writable &&
      get_send_capacity(host) > 0) {
    host.state.needs_writable = false;
    mark_changed(host);
    host.session->handle_writable();
  }
  const auto deliver_entries = [&] {
    return host.find_mailbox() != nullptr && host.find_mailbox()->deliver_entries(host) > 0;
  };
  deliver_entries();
  if (!prepare_next_handler()) return End::kStopped;
  if (is_output_waiting) return End::kTurnLimit;
  mark_changed(host);
  const End end = dispatcher_.dispatch_messages(host, max_order_count);
  // handle_end_of_input() has waited for these entries.
  const bool is_end_due = host.has_unsent_entries() && deliver_entries() && end == End::kNeedsInput &&
                          context_.endpoint.is_peer_finished(host.handle);
  return is_end_due ? End::kTurnLimit : end;
}

// The account may have a part of the failed handler's changes, and is known only as it was before the turn.
void SessionRunner::discard_turn(SessionHost& host, std::size_t output_size, bool was_open) {
  host.flags.has_discarded_turn = true;
  // Without a valid state of the session, its end runs only Account::handle_session_end().
  if (was_open) host.account->record_only_stage(host.connection_id, SessionStage::kDeactivated);
  dispatcher_.discard_messages();
  host.state.output.truncate_to(output_size);
  context_.accounts.reload_account(host.state.account);
}

void SessionRunner::activate_session(SessionHost& host) {
  host.attach_session(*this);
  mark_changed(host);
  if (std::exchange(host.state.logon, nullptr)) {
    host.activation_cause = ActivationCause::kLogon;
    Bytes reply;
    const bool is_from_edge =
        context_.endpoint.get_info(host.handle).value_or(ConnectionInfo{}).allows_takeover;
    append_logon_reply(reply, {.account_digest = is_from_edge ? compute_account_digest(host.state.account)
                                                              : AccountDigest{}});
    host.state.output.append_bytes(reply);
  }
  host.complete_output_size = host.state.output.get_size();
  host.session->handle_activation(host.activation_cause);
}

void SessionRunner::count_orders(SessionHost& host, std::uint64_t order_count) {
  if (order_count == 0) return;
  const TimePoint now = context_.get_time();
  limiter_.record_orders(now, order_count);
  host.order_rate.add_events(now, order_count);
  context_.metrics.order_rate.add_events(now, order_count);
  context_.metrics.order_count += order_count;
  context_.metrics.order_latency.add_orders(host.handle, order_count);
  watchdog_.record_progress(host);
}

void SessionRunner::flush_output(SessionHost& host) {
  OutputQueue& output = host.state.output;
  if (output.is_empty()) return;
  const std::size_t size = context_.endpoint.write(host.handle, output.get_bytes()).size;
  if (size == 0) return;
  output.remove_prefix(size);
  host.written_offset = host.written_offset + size;
  host.flags.has_unrecorded_changes = true;
  if (host.changes) host.changes->add_output_removal(size);
}

// The end of a closed session commits with that turn, and does not wait for a client that may be dead. After
// finish(), only the connection's end tells a logoff from a client that fails behind its FIN.
void SessionRunner::record_end(SessionHost& host) {
  SessionState& state = host.state;
  state.has_pending_replies &= state.needs_writable && !state.is_finished;
  if (!state.close_reason || state.has_pending_replies) return;
  const ReasonCode code = state.close_reason->code;
  if (context_.endpoint.record_session_end(host.handle, CloseCause::kClosedLocally, code) != Status::kOk ||
      std::exchange(state.has_ended, true))
    return;
  const StreamOffset saved_offset = context_.endpoint.get_info(host.handle).value().saved_offset;
  host.session = make_ended_session(finalizer_.deactivate_session(
      host, {},
      {CloseCause::kClosedLocally, {}, host.get_unsaved_size(saved_offset), code, /*is_final=*/true}));
  state.logon.reset();
  state.needs_writable = false;
  host.flags.needs_checkpoint = host.flags.has_unrecorded_changes = true;
  context_.accounts.update_demand(state.account);
}

// A plain Session's state is an item of a change, so that queued output and timers are not logged again.
void SessionRunner::record_state(SessionHost& host) try {
  if (!std::exchange(host.flags.has_unrecorded_changes, false) || !host.changes) return;
  Endpoint& endpoint = context_.endpoint;
  Status status = Status::kOk;
  if (std::exchange(host.flags.needs_checkpoint, false) || endpoint.is_checkpoint_due(host.handle)) {
    status = endpoint.record_checkpoint(
        host.handle,
        encode_session_state(host.state, save_application_state(context_, host), context_.get_time()));
  } else {
    if (dynamic_cast<IncrementalSession*>(host.session.get()) == nullptr)
      host.changes->add_application_state(save_application_state(context_, host));
    status = endpoint.record_change(host.handle, host.changes->finish_change(host.state));
  }
  host.changes->reset_changes(host.state);
  if (status == Status::kInvalidArgument)
    throw Error(ErrorKind::kInvalidArgument, "the state exceeds max_application_state_size");
} catch (...) {
  // Otherwise the client would rely on a resume that cannot succeed.
  log_session_problem(context_, host, "cannot save the session", describe_current_exception());
  request_close(host, kHandlerFailureText);
  record_end(host);
  host.flags.needs_checkpoint = true;
}

// Like Endpoint::close(), it gives the client one liveness timeout to read.
void SessionRunner::continue_close(SessionHost& host) {
  const auto close_connection = [this, &host] {
    if (std::exchange(host.state.has_pending_replies, false)) {
      record_end(host);
      record_state(host);
    }
    const Reason& reason = *host.state.close_reason;
    if (reason.code == ReasonCode::kProtocolViolation) {
      ++context_.metrics.malformed_order_count;
      log_session_problem(context_, host, "order rejected", reason.text);
    }
    if (host.phase == SessionPhase::kActive) host.phase = SessionPhase::kClosing;
    context_.timers.cancel_timer(host.timer);
    context_.endpoint.close(host.handle, reason);
  };
  if (host.state.output.is_empty() && !host.state.has_pending_replies) return close_connection();
  if (host.state.output.is_empty() && !host.flags.awaits_account) {
    if (context_.endpoint.get_send_capacity(host.handle) > 0) {
      queue_runnable(host);
    } else {
      context_.endpoint.request_writable(host.handle);
    }
  }
  if (host.timer.deadline != kNever) return;
  host.timer = context_.timers.add_timer(context_.get_time() + context_.endpoint_config.liveness_timeout,
                                         close_connection);
}

// If output is queued, the Endpoint's Writable event starts the next turn.
void SessionRunner::schedule_next_turn(SessionHost& host, End end) {
  const bool has_output = !host.state.output.is_empty();
  const bool needs_capacity = host.state.needs_writable || host.has_unsent_entries();
  host.flags.needs_input = end == End::kNeedsInput && !has_output && !needs_capacity;
  if (end == End::kOrderLimit) {
    if (!std::exchange(host.flags.is_throttled, true)) throttled_.push_back(host.handle);
    schedule_throttled_turns();
  }
  if (!has_output && (end == End::kTurnLimit || (needs_capacity && get_send_capacity(host) > 0))) {
    queue_runnable(host);
  } else if (needs_capacity) {
    context_.endpoint.request_writable(host.handle);
  }
  if (const TimePoint deadline = host.state.timers.get_next_deadline(); deadline < host.timer.deadline) {
    context_.timers.cancel_timer(host.timer);
    host.timer = context_.timers.add_timer(deadline, [this, &host] {
      host.timer = {};
      serve_session(host);
    });
  }
}

void SessionRunner::queue_runnable(SessionHost& host) {
  if (!std::exchange(host.flags.is_runnable, true)) turns_.add_turn(host);
}

void SessionRunner::schedule_throttled_turns() {
  throttle_timer_.set_deadline(
      std::max(limiter_.get_next_read_time(), context_.get_time() + kMinThrottleInterval));
}

// The throttled sessions get equal shares of the allowance.
void SessionRunner::run_throttled_turns() {
  for (std::size_t count = throttled_.size(); count > 0; --count) {
    const std::uint64_t allowance = limiter_.get_allowance(context_.get_time());
    if (allowance == 0) break;
    SessionHost* host = context_.sessions.find_host(throttled_.front());
    throttled_.pop_front();
    if (host == nullptr) continue;
    host->flags.is_throttled = false;
    run_turn(*host, (allowance + count - 1) / count);
  }
  if (!throttled_.empty()) schedule_throttled_turns();
}

void SessionRunner::release_buffers() {
  spare_output_ = Bytes{};
  dispatcher_.release_buffer();
}

}  // namespace hst::server
