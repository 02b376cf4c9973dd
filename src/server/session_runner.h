#pragma once

#include <deque>
#include <functional>

#include "server/budget_watchdog.h"
#include "server/input_dispatcher.h"
#include "server/read_limiter.h"
#include "server/session_finalizer.h"
#include "server/turn_queue.h"

namespace hst::server {

// Throws if the session does, or if its state is too large.
Bytes save_application_state(const Context& context, const SessionHost& host);

// Runs the sessions' handlers in bounded turns, so that a busy account does not delay the others.
// A turn's input, output and state reach the Endpoint together, and so they are in one batch of the log.
class SessionRunner {
 public:
  SessionRunner(const Context& context, HandlerClock clock);

  const Context& get_context() const { return context_; }
  SessionFinalizer& get_finalizer() { return finalizer_; }
  // `host` may have input, send capacity or a due timer. It runs handlers, so no handler may call it.
  void serve_session(SessionHost& host);
  void queue_runnable(SessionHost& host);
  // Runs waiting turns for the remainder of the iteration's time, and at least one.
  void run_queued_turns();
  bool has_queued_turns() const {
    return (turns_.has_ready_turn() || turns_.has_committed_input()) &&
           !context_.endpoint.is_delivery_stalled();
  }
  // Returns the state for Endpoint::freeze(), or nothing if the session cannot save it.
  std::optional<Bytes> save_session(SessionHost& host, bool is_pinned);
  // Returns the output that did not move with the session, and destroys the session. Requires !is_owned().
  void end_session(SessionHost& host, bool was_frozen, const SessionEnd& end);
  // For a session whose end its account has applied. Its connection continues.
  void deactivate_session(SessionHost& host);
  // Stops the input, and closes the connection once the session no longer waits for handle_writable().
  // Requires that it has no close_reason.
  void request_disconnect(SessionHost& host, const Reason& reason) {
    start_close(host, reason, /*has_pending_replies=*/true);
  }
  // The session's next turn on this node starts to close the connection. It does not call the Endpoint.
  void set_close_reason(SessionHost& host, const Reason& reason, bool has_pending_replies);

  // For Session.
  void mark_changed(SessionHost& host) {
    host.flags.has_unrecorded_changes = true;
    if (&host != running_host_) queue_runnable(host);
  }
  bool accepts_output(const SessionHost& host) const {
    return !host.state.is_finished &&
           (!host.state.close_reason || (host.state.has_pending_replies && &host == running_host_));
  }
  std::size_t get_send_capacity(const SessionHost& host) const;
  void request_close(SessionHost& host, const Reason& reason);
  void replace_record(const SessionHost& host, ByteView record);
  void return_output(const SessionHost& host, ByteView output);

 private:
  using End = InputDispatcher::End;

  // The first call in an iteration starts its time.
  bool has_time_left();
  void run_unthrottled_turn(SessionHost& host, Duration wait_duration);
  void run_turn(SessionHost& host, std::uint64_t max_order_count);
  End run_handlers(SessionHost& host, std::uint64_t max_order_count);
  void discard_turn(SessionHost& host, std::size_t output_size, bool was_open);
  void activate_session(SessionHost& host);
  void count_orders(SessionHost& host, std::uint64_t order_count);
  void flush_output(SessionHost& host);
  void record_end(SessionHost& host);
  void record_state(SessionHost& host);
  void start_close(SessionHost& host, const Reason& reason, bool has_pending_replies);
  void continue_close(SessionHost& host);
  void schedule_next_turn(SessionHost& host, End end);
  void schedule_throttled_turns();
  void run_throttled_turns();
  void release_buffers();

  const Context& context_;
  const HandlerClock clock_;
  InputDispatcher dispatcher_{context_, clock_};
  SessionFinalizer finalizer_{context_, *this};
  ReadLimiter limiter_;
  BudgetWatchdog watchdog_{context_};
  const SessionHost* running_host_ = nullptr;
  std::optional<TimePoint> iteration_deadline_;
  TurnQueue turns_{context_};
  std::deque<ConnectionHandle> throttled_;
  Bytes spare_output_;
  Timer throttle_timer_{context_.timers, [this] { run_throttled_turns(); }};
  Timer release_timer_{context_.timers, [this] { release_buffers(); }};
};

}  // namespace hst::server
