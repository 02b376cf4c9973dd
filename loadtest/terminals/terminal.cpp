#include "loadtest/terminals/terminal.h"

#include <algorithm>

namespace hst::terminals {
namespace {

// After this time and 8 RTTs, doubled for each round over the admission nodes, the next node is tried.
constexpr Duration kHandshakeTimeout = std::chrono::seconds{2};
// A reconnect waits at most this long for the final offset, so that resent orders can precede newer ones.
constexpr Duration kReconnectDelay = std::chrono::seconds{1};
// The second part of a split order follows with the next order, or after this time.
constexpr Duration kSplitDelay = std::chrono::milliseconds{1};
// For each class, at 32 bytes per order. Further orders are counted as lost.
constexpr std::uint64_t kMaxPendingOrderCount = 16'000'000;

}  // namespace

Terminal::Terminal(ShardContext& context, const TerminalIdentity& identity, TerminalSocket& socket)
    : context_(context),
      identity_(identity),
      class_(context.scenario.classes[identity.profile.class_index]),
      result_(context.result.classes[identity.profile.class_index]),
      socket_(socket),
      admission_index_(context.random() % context.admission_nodes.size()),
      is_trading_(identity.has_valid_token && !class_.connect_at) {}

Connection* Terminal::find_connection() const {
  const auto* online = std::get_if<Online>(&state_);
  return online != nullptr ? online->connection.get() : nullptr;
}

bool Terminal::is_logon_pending() const {
  const Connection* connection = find_connection();
  return connection != nullptr ? !connection->is_logged_on() : std::holds_alternative<Handshaking>(state_);
}

// --- Orders ---

void Terminal::submit_orders(std::uint32_t order_count, std::uint32_t reply_count, TimePoint scheduled_time) {
  if (is_trading_) queue_orders(order_count, reply_count, scheduled_time);
}

void Terminal::queue_orders(std::uint32_t order_count, std::uint32_t reply_count, TimePoint scheduled_time) {
  if (identity_.has_valid_token) {
    result_.orders.sent += order_count;
    if (report::Interval* interval = context_.find_interval(scheduled_time)) interval->sent += order_count;
    if (result_.orders.get_pending_count() > kMaxPendingOrderCount) {
      result_.orders.lost += order_count;
      return result_.background_latency.record_infinite(order_count);
    }
  }
  const auto draw_size = [&](scenario::Range<std::uint32_t> range) {
    return std::uniform_int_distribution{range.min, range.max}(context_.random);
  };
  for (std::uint32_t count = 0; count < order_count; ++count) {
    queue_.push_back(
        {{draw_size(class_.request_size), next_sequence_++, draw_size(class_.reply_size), reply_count},
         scheduled_time});
  }

  Connection* connection = find_connection();
  if (connection == nullptr) return;
  const bool should_split = std::bernoulli_distribution{class_.split_write_fraction}(context_.random);
  connection->write_orders(queue_, should_split);
  if (!should_split) return;
  context_.loop.add_timer(read_clock() + kSplitDelay, [this] {
    if (Connection* current = find_connection()) current->write_orders(queue_, false);
  });
}

void Terminal::read_messages() {
  Connection* connection = find_connection();
  if (connection == nullptr || (reader_pause_count_ > 0 && connection->is_logged_on())) return;
  connection->read_messages();
  is_trading_ = is_trading_ || connection->is_logged_on();
}

void Terminal::resume_reader() {
  --reader_pause_count_;
  read_messages();
  finish_if_idle();
}

// Every event but FinalOffsetResolved belongs to the handle in `state_`.
void Terminal::handle_event(const Event& event) {
  std::visit(Overloaded{[&](const Readable&) { read_messages(); },
                        [&](const Writable&) { find_connection()->write_orders(queue_, false); },
                        [&](const Connected&) { handle_connected(); },
                        [&](const HandoffPreparing& handoff) {
                          find_connection()->handle_handoff(handoff);
                          // The probe order gives an idle connection a sample of the handoff's delay.
                          if (find_connection()->is_open() && !is_stopping_) queue_orders(1, 1, read_clock());
                        },
                        [&](const HandoffFinished& handoff) { find_connection()->handle_handoff(handoff); },
                        [&](const Closed& closed) { handle_close(closed); },
                        [&](const FinalOffsetResolved& resolved) {
                          handle_final_offset(event.handle, resolved.final_offset);
                        },
                        [](const auto& /*server_event*/) {}},
             event.details);
  finish_if_idle();
}

// --- Connecting ---

void Terminal::start_logon() {
  if (!std::holds_alternative<NotStarted>(state_)) return;
  if (class_.connect_at) {
    queue_handshake();
  } else {
    start_handshake(read_clock(), 0);
  }
}

void Terminal::queue_handshake() {
  state_ = HandshakeQueued{};
  context_.handshake_pacer.schedule_start(
      [this, begin_time = read_clock()] { start_handshake(begin_time, 0); });
}

// Nothing is written before Connected, so a cancelled handshake leaves no order in doubt.
void Terminal::start_handshake(TimePoint logon_begin_time, unsigned attempt) {
  const ClusterNode& node = context_.admission_nodes[admission_index_];
  const Duration timeout =
      (kHandshakeTimeout + 8 * class_.link.rtt.max) * (1 << attempt / context_.admission_nodes.size());
  state_ =
      Handshaking{socket_.connect(node.public_address, node.name, *this),
                  context_.loop.add_timer(read_clock() + timeout, [this] { handle_handshake_timeout(); }),
                  logon_begin_time, attempt};
}

Terminal::Handshaking Terminal::cancel_handshake() {
  const auto handshake = std::get<Handshaking>(state_);
  context_.loop.cancel_timer(handshake.timeout);
  socket_.get_endpoint().abort(handshake.handle);
  socket_.release(handshake.handle);
  select_next_admission_node();
  return handshake;
}

void Terminal::select_next_admission_node() {
  admission_index_ = (admission_index_ + 1) % context_.admission_nodes.size();
}

void Terminal::handle_handshake_timeout() {
  if (read_clock() - std::get<Handshaking>(state_).logon_begin_time >
      context_.settings.endpoint.liveness_timeout) {
    return fail_handshake("no admission node answered within liveness_timeout");
  }
  const Handshaking handshake = cancel_handshake();
  start_handshake(handshake.logon_begin_time, handshake.attempt + 1);
}

void Terminal::fail_handshake(std::string_view reason) {
  const SocketAddress address = context_.admission_nodes[admission_index_].public_address;
  is_outage_injected_ =
      record_failure(context_, identity_, {address}, cancel_handshake().logon_begin_time, reason);
  schedule_reconnect(false);
}

void Terminal::handle_draining_node() {
  const Handshaking handshake = cancel_handshake();
  if (handshake.attempt + 1 < context_.admission_nodes.size())
    return start_handshake(handshake.logon_begin_time, handshake.attempt + 1);
  schedule_reconnect(false);
}

void Terminal::handle_connected() {
  const auto handshake = std::get<Handshaking>(state_);
  context_.loop.cancel_timer(handshake.timeout);
  state_ = Online{std::make_unique<Connection>(context_, identity_, socket_.get_endpoint(), handshake.handle,
                                               handshake.logon_begin_time)};
  queue_orders(class_.pipelined_order_count, 1, read_clock());
}

// --- Closing ---

void Terminal::disconnect(bool is_graceful) {
  if (Connection* connection = find_connection()) connection->disconnect(is_graceful);
}

void Terminal::stop() {
  is_stopping_ = true;
  if (std::holds_alternative<NotStarted>(state_)) end_trading();
  finish_if_idle();
}

void Terminal::finish_if_idle() {
  if (!is_stopping_ || !queue_.empty()) return;
  if (Connection* connection = find_connection(); connection != nullptr && connection->is_idle())
    connection->finish();
}

void Terminal::abandon() {
  is_stopping_ = true;
  if (std::holds_alternative<Handshaking>(state_)) fail_handshake("the run ended first");
  if (Connection* connection = find_connection()) handle_close(connection->abandon());
  end_trading();
  while (!closed_connections_.empty()) handle_final_offset(closed_connections_.back()->get_handle(), {});
}

void Terminal::handle_close(const Closed& closed) {
  if (std::holds_alternative<Handshaking>(state_)) {
    if (closed.reason == venue::kDrainingReason) return handle_draining_node();
    return fail_handshake(closed.reason);
  }
  Connection& connection = *closed_connections_.emplace_back(std::move(std::get<Online>(state_).connection));
  const OrderQueue unsent = connection.handle_close(closed);
  queue_.insert(queue_.begin(), unsent.begin(), unsent.end());
  // A logon that is rejected after a crash is part of the same outage.
  is_outage_injected_ = connection.is_end_injected() || (is_outage_injected_ && !connection.is_logged_on());
  failed_logon_count_ = connection.is_logged_on() ? 0 : failed_logon_count_ + 1;
  select_next_admission_node();
  schedule_reconnect(connection.is_logged_on());
  if (closed.cause == CloseCause::kCompleted) handle_final_offset(connection.get_handle(), {});
}

void Terminal::handle_final_offset(ConnectionHandle handle, std::optional<StreamOffset> final_offset) {
  const auto position = std::ranges::find(closed_connections_, handle, &Connection::get_handle);
  const std::unique_ptr<Connection> connection = std::move(*position);
  closed_connections_.erase(position);
  socket_.release(handle);

  const OrderQueue undelivered = connection->handle_final_offset(final_offset);
  queue_.insert(queue_.begin(), undelivered.begin(), undelivered.end());
  if (!class_.reconnect) return end_trading();
  result_.orders.resent += undelivered.size();
  if (Connection* current = find_connection()) return current->write_orders(queue_, false);
  // Once a logon has failed at every admission node, the next waits for the whole reconnect delay.
  const bool is_waiting =
      std::holds_alternative<Reconnecting>(state_) && failed_logon_count_ < context_.admission_nodes.size();
  if (is_waiting || (std::holds_alternative<Ended>(state_) && !queue_.empty())) reconnect();
}

void Terminal::schedule_reconnect(bool was_logged_on) {
  if (!class_.reconnect || !identity_.has_valid_token || (is_stopping_ && !was_logged_on))
    return end_trading();
  state_ = Reconnecting{context_.loop.add_timer(read_clock() + kReconnectDelay, [this] { reconnect(); })};
}

void Terminal::reconnect() {
  if (const auto* waiting = std::get_if<Reconnecting>(&state_)) context_.loop.cancel_timer(waiting->timer);
  if (is_stopping_ && queue_.empty()) return end_trading();
  queue_handshake();
}

void Terminal::end_trading() {
  state_ = Ended{};
  is_trading_ = false;
  const std::size_t order_count = identity_.has_valid_token ? queue_.size() : 0;
  queue_.clear();
  if (is_outage_injected_) {
    result_.orders.undelivered += order_count;
  } else {
    result_.orders.lost += order_count;
    result_.background_latency.record_infinite(order_count);
  }
}

}  // namespace hst::terminals
