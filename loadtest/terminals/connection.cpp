#include "loadtest/terminals/connection.h"

#include <algorithm>
#include <cmath>

#include "support/logging.h"

namespace hst::terminals {

bool record_failure(ShardContext& context, const TerminalIdentity& terminal,
                    const std::vector<SocketAddress>& possible_owners, TimePoint begin_time,
                    std::string_view reason) {
  const scenario::ClassIndex class_index = terminal.profile.class_index;
  ++context.result.classes[class_index].connections.failed;
  const scenario::Range<Duration> lifetime{context.get_scenario_time(begin_time),
                                           context.get_scenario_time(read_clock())};
  for (const SocketAddress& address : possible_owners) {
    const auto node = context.node_indices.find(address);
    if (node != context.node_indices.end() &&
        context.faults.explains_failure(class_index, node->second, lifetime))
      return true;
  }
  const std::string owner_name = context.get_node_name(possible_owners.front());
  const auto time_s = static_cast<std::int64_t>(std::floor(context.get_scenario_seconds(read_clock())));
  ++context.result.unexplained_failures[{owner_name, std::string{reason}, time_s}];
  ++context.result.unexplained_failure_counts[owner_name];
  log_warning("connection failed", {{"account", context.scenario.get_account_name(terminal.index)},
                                    {"owner", owner_name},
                                    {"reason", reason}});
  return false;
}

Connection::Connection(ShardContext& context, const TerminalIdentity& terminal,
                       std::unique_ptr<Transport> transport, FailoverMeter& failover_meter,
                       TimePoint logon_begin_time)
    : context_(context),
      terminal_(terminal),
      result_(context.result.classes[terminal.profile.class_index]),
      transport_(std::move(transport)),
      failover_meter_(failover_meter),
      stream_(terminal.index, transport_->get_info().value().id,
              venue::hash_account(context.scenario.get_account_name(terminal.index)),
              terminal.has_valid_token, transport_->get_info().value().written_offset),
      latencies_(
          result_, read_clock(),
          [this](TimePoint begin_time, Duration delay) {
            if (report::Interval* interval = context_.find_interval(begin_time))
              interval->record_handoff_delay(delay);
            if (report::Slice* slice = context_.find_slice(begin_time))
              record_latency(slice->handoff_delay, delay);
          },
          [this](TimePoint scheduled_time, Duration latency) {
            if (report::Slice* slice = context_.find_slice(scheduled_time))
              slice->record_background_latency(latency);
          }),
      logon_begin_time_(logon_begin_time),
      owner_(transport_->get_info().value().peer_address) {}

void Connection::write_orders(OrderQueue& queue, bool should_split) {
  if (!write_remainder()) return;
  if (phase_ == Phase::kFinishing) transport_->finish();
  for (; is_open() && remainder_.empty() && !queue.empty(); queue.pop_front()) {
    stream_.append_order(queue.front(), context_.message_buffer);
    const std::size_t size = context_.message_buffer.size();
    write_message_buffer(should_split && queue.size() == 1 ? 1 + context_.random() % (size - 1) : size);
  }
}

void Connection::write_message_buffer(std::size_t size_limit) {
  const ByteView message = context_.message_buffer;
  const ByteView unwritten = message.subspan(transport_->write(message.first(size_limit)));
  remainder_storage_.assign(unwritten.begin(), unwritten.end());
  remainder_ = remainder_storage_;
  result_.payload_bytes += message.size();
  context_.message_buffer.clear();
}

bool Connection::write_remainder() {
  if (remainder_.empty()) return true;
  remainder_ = remainder_.subspan(transport_->write(remainder_));
  if (remainder_.empty()) remainder_storage_ = Bytes{};
  return remainder_.empty();
}

void Connection::read_messages() {
  if (phase_ == Phase::kAbortedOnError) return;
  const TimePoint now = read_clock();
  const ByteView input = transport_->peek();
  std::size_t read_size = 0;
  const Overloaded handle_outcome{
      [&](const OrderAnswered& answer) { record_answer(answer.scheduled_time, now); },
      [&](const OrderPartlyAnswered&) {}, [&](const ReportReceived&) { ++result_.report_count; },
      [&](const InvalidMessage& invalid) { abort_on_error(invalid); }};
  while (phase_ != Phase::kAbortedOnError) {
    const venue::ParsedMessage parsed =
        venue::parse_message(input.subspan(read_size), context_.settings.max_message_size);
    if (std::holds_alternative<venue::Incomplete>(parsed.message)) break;
    std::visit(handle_outcome, stream_.handle_message(parsed));
    read_size += parsed.size;
  }
  result_.payload_bytes += read_size;
  transport_->consume(read_size);
}

void Connection::abort_on_error(const InvalidMessage& invalid) {
  context_.history.violations.add_violation(
      history::ViolationKind::kInvalidReply,
      fmt::format("account {}, connection {:016x}: {}", context_.scenario.get_account_name(terminal_.index),
                  stream_.get_history().id.get_value(), invalid.reason));
  phase_ = Phase::kAbortedOnError;
  transport_->abort("the terminal received an invalid message");
}

void Connection::handle_logon_acceptance() {
  if (const std::optional<InvalidMessage> invalid = stream_.handle_logon_acceptance())
    return abort_on_error(*invalid);
  ++result_.connections.established;
  result_.payload_bytes += stream_.get_history().answered_offset.get_value() + kLogonHeaderSize;
  result_.logon_time.record(read_clock() - logon_begin_time_);
  failover_meter_.handle_recovery(read_clock());
}

void Connection::handle_logon_rejection() {
  stream_.handle_logon_rejection();
  ++result_.connections.rejected;
}

void Connection::record_answer(TimePoint scheduled_time, TimePoint now) {
  const Duration base_rtt = get_base_rtt(scheduled_time);
  const Duration excess_latency = now - scheduled_time - base_rtt;
  ++result_.orders.answered;
  failover_meter_.add_answer(scheduled_time, excess_latency);
  latencies_.add_order(scheduled_time, excess_latency, now, base_rtt);
  if (report::Interval* interval = context_.find_interval(scheduled_time))
    interval->record_latency(excess_latency);
  if (report::Interval* interval = context_.find_interval(now)) {
    ++interval->answered;
    ++result_.answered_during_run;
  }
}

void Connection::finish() {
  if (!is_open()) return;
  phase_ = Phase::kFinishing;
  if (write_remainder()) transport_->finish();
}

void Connection::disconnect(bool is_graceful) {
  if (!is_open()) return;
  ++result_.connections.disconnected;
  is_end_injected_ = true;
  if (is_graceful) return finish();
  phase_ = Phase::kAbortedByEvent;
  transport_->abort("the scenario disconnects the terminal");
}

Closed Connection::abandon() {
  const Closed closed{CloseCause::kClosedLocally, "the run ended first"};
  transport_->abort(closed.reason);
  return closed;
}

void Connection::handle_handoff(const HandoffPreparing& handoff) {
  const TimePoint now = read_clock();
  latencies_.begin_handoff(handoff.epoch, is_owner_admission_, now, get_base_rtt(now));
  handoff_targets_[handoff.epoch] = handoff.target_address;
  if (is_owner_admission_) return;
  if (const std::optional<ConnectionInfo> info = transport_->get_info()) {
    const std::uint64_t size = stream_.compute_outstanding_size(info->sent_offset);
    result_.outstanding_sizes.merge({size, size});
  }
}

void Connection::handle_handoff(const HandoffFinished& handoff) {
  latencies_.finish_handoff(handoff.epoch, handoff.outcome == HandoffOutcome::kCommitted, read_clock());
  if (handoff.outcome == HandoffOutcome::kUnknown) return;
  if (handoff.outcome == HandoffOutcome::kCommitted) {
    if (!std::exchange(is_owner_admission_, false)) ++result_.committed_handoff_count;
    owner_ = handoff_targets_.at(handoff.epoch);
  }
  handoff_targets_.erase(handoff.epoch);
}

void Connection::record_close(const Closed& closed) {
  if (is_interrupted_ && closed.cause != CloseCause::kCompleted) {
    return log_info("a resume attempt failed",
                    {{"cause", to_string(closed.cause)}, {"reason", closed.reason}});
  }
  is_interrupted_ = false;
  if (closed.cause == CloseCause::kCompleted) {
    phase_ = Phase::kCompleted;
  } else if (stream_.is_rejected() || (is_owner_admission_ && is_refusal(closed))) {
    phase_ = Phase::kLogonRefused;
  } else if (phase_ != Phase::kAbortedByEvent) {
    std::vector<SocketAddress> possible_owners{owner_};
    for (const auto& [epoch, target] : handoff_targets_) possible_owners.push_back(target);
    is_end_injected_ = record_failure(context_, terminal_, possible_owners, logon_begin_time_,
                                      fmt::format("{}: {}", to_string(closed.cause), closed.reason));
    if (!is_logged_on()) return;
    is_interrupted_ = context_.scenario.classes[terminal_.profile.class_index].failover_timeout.has_value();
    if (!stream_.has_unanswered_orders())
      return failover_meter_.handle_failure(owner_, read_clock(), std::nullopt);
    const TimePoint scheduled_time = stream_.get_oldest_scheduled_time();
    failover_meter_.handle_failure(owner_, read_clock(), scheduled_time + get_base_rtt(scheduled_time));
  }
}

void Connection::handle_resume(const Resumed& resumed) {
  const ConnectionInfo info = transport_->get_info().value();
  is_interrupted_ = is_end_injected_ = false;
  owner_ = info.peer_address;
  handoff_targets_.clear();
  ++result_.connections.final_offset_resolved;
  ++result_.connections.resumed;
  stream_.record_resume({resumed.final_offset, info.epoch});
  failover_meter_.handle_recovery(read_clock());
}

OrderQueue Connection::take_unsent_orders() {
  const LoggedOffsets offsets = transport_->get_logged_offsets();
  return stream_.handle_close(offsets.saved_offset, offsets.sent_offset);
}

OrderQueue Connection::handle_final_offset() {
  const std::optional<StreamOffset> final_offset = transport_->get_logged_offsets().final_offset;
  const bool is_completed = phase_ == Phase::kCompleted;
  if (!is_completed && phase_ != Phase::kLogonRefused) {
    if (final_offset) {
      ++result_.connections.final_offset_resolved;
    } else {
      ++result_.connections.final_offset_unknown;
    }
  }
  // A completed connection must have delivered every byte, and answered every order.
  UnansweredOrders orders =
      stream_.handle_final_offset(is_completed ? stream_.get_end_offset() : final_offset);
  context_.history.connections.push_back(stream_.get_history());
  if (!terminal_.has_valid_token) return {};
  record_unanswered(orders.saved, is_completed ? result_.orders.lost : result_.orders.saved_unanswered);
  record_unanswered(orders.in_doubt, result_.orders.in_doubt);
  latencies_.flush();
  return std::move(orders.undelivered);
}

void Connection::record_unanswered(const OrderQueue& orders, std::uint64_t& outcome_count) {
  outcome_count += orders.size();
  if (is_end_injected_) return;
  for (const ScheduledOrder& order : orders) {
    latencies_.add_order(order.scheduled_time, kInfiniteLatency, context_.loop.get_time(), Duration::zero());
  }
}

Duration Connection::get_base_rtt(TimePoint time) const {
  const auto& periods = context_.link_periods[terminal_.profile.class_index];
  return scenario::get_base_rtt(scenario::find_link(periods, context_.get_scenario_time(time)),
                                context_.scenario.seed, terminal_.profile.rtt_index);
}

}  // namespace hst::terminals
