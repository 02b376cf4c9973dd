#include "loadtest/terminals/terminal.h"

#include <algorithm>

#include "hst/token.h"
#include "loadtest/terminals/edge_transport.h"

namespace hst::terminals {
namespace {

constexpr std::chrono::hours kTokenValidity{1};
// After this time and 8 RTTs, a terminal adds a handshake with the next admission node. It exceeds the
// default, because a handshake also waits for those of the other terminals in this process.
constexpr Duration kAttemptInterval = std::chrono::seconds{2};
// A reconnect waits at most this long for the final offset, so that resent orders can precede newer ones.
constexpr Duration kReconnectDelay = std::chrono::seconds{1};
// The second part of a split order follows with the next order, or after this time.
constexpr Duration kSplitDelay = std::chrono::milliseconds{1};
// For each class, at 32 bytes per order. Further orders are counted as lost.
constexpr std::uint64_t kMaxPendingOrderCount = 16'000'000;

}  // namespace

Terminal::Terminal(ShardContext& context, const TerminalIdentity& identity, TerminalSocket* socket)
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
  if (is_trading_ && (socket_ == nullptr || !socket_->is_suspended()))
    queue_orders(order_count, reply_count, scheduled_time);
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
  if (connection != nullptr && reader_pause_count_ == 0) connection->read_messages();
}

void Terminal::resume_reader() {
  --reader_pause_count_;
  read_messages();
  finish_if_idle();
}

// Every event but FinalOffsetResolved belongs to the Connector in `state_`.
void Terminal::handle_event(std::uint32_t logon_index, const ConnectorEvent& event) {
  std::visit(Overloaded{[&](const Readable&) { read_messages(); },
                        [&](const Writable&) { find_connection()->write_orders(queue_, false); },
                        [&](const LogonSent&) { handle_logon_sent(); },
                        [&](const LogonRejected&) { find_connection()->handle_logon_rejection(); },
                        [&](const Connected&) {
                          find_connection()->handle_logon_acceptance();
                          is_trading_ = identity_.has_valid_token;
                        },
                        [&](const Resumed& resumed) { find_connection()->handle_resume(resumed); },
                        [&](const HandoffPreparing& handoff) {
                          find_connection()->handle_handoff(handoff);
                          // The probe order gives an idle connection a sample of the handoff's delay.
                          if (find_connection()->is_open() && !is_stopping_) queue_orders(1, 1, read_clock());
                        },
                        [&](const HandoffFinished& handoff) { find_connection()->handle_handoff(handoff); },
                        [&](const Closed& closed) { handle_close(closed); },
                        [&](const FinalOffsetResolved&) {
                          if (logon_index == logon_index_ && find_connection() != nullptr) {
                            if (find_connection()->try_resume()) return;
                            retire_connection();
                          }
                          handle_final_offset(logon_index);
                        }},
             event);
  finish_if_idle();
}

// --- Connecting ---

void Terminal::start_logon() {
  if (!std::holds_alternative<NotStarted>(state_)) return;
  if (class_.connect_at) {
    queue_handshake();
  } else {
    start_handshake(read_clock());
  }
}

void Terminal::queue_handshake() {
  state_ = HandshakeQueued{};
  context_.handshake_pacer.schedule_start([this, begin_time = read_clock()] { start_handshake(begin_time); });
}

void Terminal::start_handshake(TimePoint logon_begin_time) {
  const auto handler = [this, index = ++logon_index_](const ConnectorEvent& event) {
    handle_event(index, event);
  };
  std::unique_ptr<Transport> transport;
  if (class_.uses_edge) {
    transport = std::make_unique<EdgeTransport>(context_, identity_.profile, create_logon_options(), handler);
  } else {
    transport =
        std::make_unique<UdpTransport>(socket_->get_client(), create_logon_options(), read_clock(), handler);
  }
  state_ = Handshaking{std::move(transport), logon_begin_time};
}

LogonOptions Terminal::create_logon_options() const {
  // The invalid token is a correctly signed one that has expired.
  const auto expiry =
      std::chrono::system_clock::now() + (identity_.has_valid_token ? kTokenValidity : -kTokenValidity);
  const std::string token =
      sign_token(context_.token_key, context_.scenario.get_account_name(identity_.index), expiry);
  return {.servers = context_.admission_nodes,
          .first_server_index = admission_index_,
          .token = token,
          .parameters = venue::encode_logon_parameters({.report_rate = class_.report_rate / class_.count,
                                                        .min_report_size = class_.report_size.min,
                                                        .max_report_size = class_.report_size.max}),
          .failover_timeout = class_.failover_timeout,
          .initial_offset = StreamOffset{kLogonHeaderSize + token.size()},  // As in the servers' logs.
          .is_pipelined = true,
          .attempt_interval = kAttemptInterval + 8 * class_.link.rtt.max,
          .retry_timeout = context_.settings.endpoint.liveness_timeout};
}

void Terminal::handle_logon_sent() {
  Handshaking handshake = std::move(std::get<Handshaking>(state_));
  admission_index_ = handshake.transport->get_server_index() + 1;
  state_ = Online{std::make_unique<Connection>(context_, identity_, std::move(handshake.transport),
                                               failover_meter_, handshake.logon_begin_time)};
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
  if (std::holds_alternative<Handshaking>(state_)) {
    handle_handshake_failure({CloseCause::kClosedLocally, "the run ended first"});
  } else if (Connection* connection = find_connection()) {
    connection->record_close(connection->abandon());
    retire_connection();
  }
  end_trading();
  while (!closed_connections_.empty()) handle_final_offset(closed_connections_.begin()->first);
  failover_meter_.flush();
}

void Terminal::handle_close(const Closed& closed) {
  Connection* connection = find_connection();
  if (connection == nullptr) return handle_handshake_failure(closed);
  connection->record_close(closed);
  if (!connection->is_interrupted()) retire_connection(closed.retry_delay);
  if (closed.cause == CloseCause::kCompleted) handle_final_offset(logon_index_);
}

void Terminal::handle_handshake_failure(const Closed& closed) {
  const auto& [transport, begin_time] = std::get<Handshaking>(state_);
  const SocketAddress address = context_.admission_nodes[transport->get_server_index()].address;
  if (!is_refusal(closed))
    is_outage_injected_ = record_failure(context_, identity_, {address}, begin_time, closed.reason);
  admission_index_ = transport->get_server_index() + 1;
  schedule_reconnect(/*was_logged_on=*/false, closed.retry_delay);
}

void Terminal::retire_connection(Duration retry_delay) {
  Connection& connection = *find_connection();
  closed_connections_[logon_index_] = std::move(std::get<Online>(state_).connection);
  const OrderQueue unsent = connection.take_unsent_orders();
  queue_.insert(queue_.begin(), unsent.begin(), unsent.end());
  // A logon that is rejected after a crash is part of the same outage.
  is_outage_injected_ = connection.is_end_injected() || (is_outage_injected_ && !connection.is_logged_on());
  failed_logon_count_ = connection.is_logged_on() ? 0 : failed_logon_count_ + 1;
  schedule_reconnect(connection.is_logged_on(), retry_delay);
}

void Terminal::handle_final_offset(std::uint32_t logon_index) {
  const std::unique_ptr<Connection> connection = std::move(closed_connections_.extract(logon_index).mapped());
  const OrderQueue undelivered = connection->handle_final_offset();
  queue_.insert(queue_.begin(), undelivered.begin(), undelivered.end());
  if (!class_.reconnect) return end_trading();
  result_.orders.resent += undelivered.size();
  if (Connection* current = find_connection()) return current->write_orders(queue_, false);
  // Once a logon has failed at every admission node, the next waits for the whole reconnect delay.
  const bool is_waiting =
      std::holds_alternative<Reconnecting>(state_) && failed_logon_count_ < context_.admission_nodes.size();
  if (is_waiting || (std::holds_alternative<Ended>(state_) && !queue_.empty())) reconnect();
}

void Terminal::schedule_reconnect(bool was_logged_on, Duration retry_delay) {
  if (!class_.reconnect || !identity_.has_valid_token || (is_stopping_ && !was_logged_on))
    return end_trading();
  state_ = Reconnecting{context_.loop.add_timer(read_clock() + std::max(kReconnectDelay, retry_delay),
                                                [this] { reconnect(); })};
}

void Terminal::reconnect() {
  if (const auto* waiting = std::get_if<Reconnecting>(&state_)) context_.loop.cancel_timer(waiting->timer);
  if (is_stopping_ && queue_.empty()) return end_trading();
  queue_handshake();
}

void Terminal::end_trading() {
  state_ = Ended{};
  is_trading_ = false;
  const OrderQueue orders = std::exchange(queue_, {});
  const std::size_t order_count = identity_.has_valid_token ? orders.size() : 0;
  if (order_count > 0) failover_meter_.flush(/*has_waiting_orders=*/true);
  if (is_outage_injected_) {
    result_.orders.undelivered += order_count;
  } else {
    result_.orders.lost += order_count;
    result_.background_latency.record_infinite(order_count);
    for (std::size_t index = 0; index < order_count; ++index) {
      if (report::Slice* slice = context_.find_slice(orders[index].scheduled_time))
        slice->background_latency.record_infinite();
    }
  }
}

void Terminal::record_outage(const FailoverMeter::Outage& outage) {
  const std::optional<Duration> delay = outage.max_latency;
  context_.result.outages.push_back({.owner = context_.get_node_name(outage.owner),
                                     .begin_s = context_.get_scenario_seconds(std::min(
                                         outage.failure_time, outage.reply_due_time.value_or(kNever))),
                                     .end_s = context_.get_scenario_seconds(outage.recovery_time),
                                     .delay_s = delay == kInfiniteLatency
                                                    ? std::numeric_limits<double>::infinity()
                                                : delay ? to_seconds(std::max(*delay, Duration::zero()))
                                                        : -1});
}

}  // namespace hst::terminals
