#include "apps/node/gateway.h"

namespace hst::node {
namespace {

// One turn per log sync must carry 1 Gbit/s: this size allows a sync of 4 ms.
constexpr std::size_t kTurnSize = std::size_t{512} << 10;
constexpr Duration kMinThrottleInterval = std::chrono::milliseconds{1};
// After a stall, reports that were due longer ago are not generated.
constexpr Duration kMaxReportLag = std::chrono::milliseconds{100};
// Keeps the interval of a tiny report_rate within the range of Duration.
constexpr double kMaxReportIntervalSeconds = 1e9;

}  // namespace

Gateway::Gateway(const Context& context, Recorder& recorder)
    : context_(context),
      recorder_(recorder),
      limiter_(context.settings.server.read_rate_limit),
      queue_timer_(context.loop, [this] { run_queued_turns(); }) {}

void Gateway::start_session(Session& session) {
  session.account_hash = venue::hash_account(session.state.account);
  if (!std::exchange(session.state.is_logon_answered, true))
    write_logon_reply(context_.endpoint, session, {});
  if (context_.settings.application == ApplicationKind::kOrders && session.state.report_rate > 0) {
    schedule_report(session, context_.loop.get_time() + draw_report_interval(session));
  }
  serve_session(session);
}

void Gateway::serve_session(Session& session) {
  if (session.is_runnable) return;
  run_turn(session, throttled_.empty() ? limiter_.get_allowance(context_.loop.get_time()) : 0);
}

void Gateway::run_turn(Session& session, std::uint64_t max_order_count) {
  if (session.phase != SessionPhase::kActive) return;
  Endpoint& endpoint = context_.endpoint;
  const ByteView input = endpoint.peek(session.handle);
  const std::size_t send_capacity = endpoint.get_send_capacity(session.handle);
  const TurnLimits limits{.order_count = max_order_count,
                          .input_size = kTurnSize,
                          .output_size = std::min(send_capacity, kTurnSize),
                          .message_size = context_.settings.max_message_size,
                          .should_verify_bodies = context_.settings.should_verify_order_bodies};
  output_.clear();
  const TurnResult turn = context_.settings.application == ApplicationKind::kOrders
                              ? run_orders_turn(session, input, limits, output_)
                              : run_echo_turn(input, limits, output_);
  write_bytes(endpoint, session, output_);
  recorder_.consume_bytes(session, input.first(turn.consumed_size));

  const TimePoint now = context_.loop.get_time();
  limiter_.record_orders(now, turn.order_count);
  session.order_rate.add_events(now, turn.order_count);
  context_.metrics.order_rate.add_events(now, turn.order_count);
  context_.metrics.order_count += turn.order_count;
  if (turn.order_count > 0) watchdog_.record_progress(session);
  session.needs_input = turn.end == TurnResult::End::kNeedsInput;

  switch (turn.end) {
    case TurnResult::End::kNeedsInput:
      return handle_exhausted_input(session, input.size() - turn.consumed_size);
    case TurnResult::End::kOrderLimit:
      return queue_throttled(session);
    case TurnResult::End::kInputLimit:
      return queue_runnable(session);
    case TurnResult::End::kOutputLimit:
      if (send_capacity > kTurnSize) return queue_runnable(session);
      endpoint.request_writable(session.handle);
      return;
    case TurnResult::End::kMalformed:
      return reject_order(session, turn.error);
  }
}

// `unread_size` bytes of an incomplete order remain, and no output is pending.
void Gateway::handle_exhausted_input(Session& session, std::size_t unread_size) {
  if (unread_size >= context_.settings.endpoint.receive_buffer_size) {
    return reject_order(session, "the order size exceeds receive_buffer_size");
  }
  if (!context_.endpoint.is_peer_finished(session.handle)) return;
  if (unread_size > 0) return reject_order(session, "the stream ends inside an order");
  context_.endpoint.finish(session.handle);
}

void Gateway::reject_order(Session& session, std::string_view reason) {
  ++context_.metrics.malformed_order_count;
  close_session(context_, session, "order rejected", reason);
}

void Gateway::queue_runnable(Session& session) {
  if (!std::exchange(session.is_runnable, true)) runnable_.push_back(session.handle);
  queue_timer_.set_timeout({});
}

void Gateway::queue_throttled(Session& session) {
  if (!std::exchange(session.is_throttled, true)) throttled_.push_back(session.handle);
  schedule_throttled_turns();
}

void Gateway::schedule_throttled_turns() {
  queue_timer_.set_deadline(
      std::max(limiter_.get_next_read_time(), context_.loop.get_time() + kMinThrottleInterval));
}

void Gateway::run_queued_turns() {
  const auto run_first = [&](auto& queue, bool Session::* is_queued, std::uint64_t max_order_count) {
    Session* session = context_.sessions.find_session(queue.front());
    queue.pop_front();
    if (session == nullptr) return;
    session->*is_queued = false;
    run_turn(*session, max_order_count);
  };
  const auto get_allowance = [&] { return limiter_.get_allowance(context_.loop.get_time()); };
  const std::size_t runnable_count = runnable_.size();
  // The throttled sessions get equal shares of the allowance.
  for (std::size_t count = throttled_.size(); count > 0 && get_allowance() > 0; --count) {
    run_first(throttled_, &Session::is_throttled, (get_allowance() + count - 1) / count);
  }
  for (std::size_t count = runnable_count; count > 0; --count)
    run_first(runnable_, &Session::is_runnable, get_allowance());
  if (!throttled_.empty()) schedule_throttled_turns();
}

Duration Gateway::draw_report_interval(const Session& session) {
  std::exponential_distribution<double> distribution(session.state.report_rate);
  return from_seconds(std::min(distribution(context_.random_generator), kMaxReportIntervalSeconds));
}

// Poisson arrivals are memoryless, so no report time moves with a connection.
void Gateway::schedule_report(Session& session, TimePoint due_time) {
  session.next_report_time = due_time;
  session.timer = context_.loop.add_timer(due_time, [this, handle = session.handle] {
    send_due_reports(*context_.sessions.find_session(handle));
  });
}

void Gateway::send_due_reports(Session& session) {
  if (!session.is_owned() || context_.endpoint.is_peer_finished(session.handle)) return;
  const TimePoint now = context_.loop.get_time();
  TimePoint due_time = std::max(session.next_report_time, now - kMaxReportLag);
  for (; due_time <= now; due_time += draw_report_interval(session)) ++session.state.output.report_count;
  schedule_report(session, due_time);
  serve_session(session);
}

}  // namespace hst::node
