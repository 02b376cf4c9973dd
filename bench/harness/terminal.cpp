#include "bench/harness/terminal.h"

#include "bench/harness/peer_message.h"
#include "hst/token.h"

namespace hst::bench {

constexpr std::uint32_t kMinOrderSize = 48;
constexpr std::uint32_t kMaxOrderSize = 274;

std::string get_account_name(std::uint32_t terminal_index) {
  return "bench." + std::to_string(terminal_index);
}

Terminal::Terminal(TerminalContext& context, std::uint32_t index, std::optional<TimePoint> scheduled_time)
    : context_(context),
      index_(index),
      account_(venue::hash_account(get_account_name(index))),
      scheduled_logon_time_(scheduled_time) {
  if (scheduled_time) ++context.outstanding_count;
  const std::vector<SocketAddress>& addresses = context.config.logon_addresses;
  context.transport->open_stream(index, addresses[index % addresses.size()], *this);
}

void Terminal::submit_order(TimePoint scheduled_time) {
  const Load& load = context_.load;
  const venue::Order order{
      std::uniform_int_distribution{kMinOrderSize, kMaxOrderSize}(context_.random), next_sequence_++,
      std::uniform_int_distribution{load.min_reply_size, load.max_reply_size}(context_.random)};
  pending_orders_.push_back({order, scheduled_time});
  context_.result.payload_bytes += order.size + order.reply_size;
  ++context_.outstanding_count;
  if (state_ != State::kReconnecting && state_ != State::kSwitching) send_unsent_orders();
}

void Terminal::send_unsent_orders() {
  context_.output.clear();
  for (; sent_count_ < pending_orders_.size(); ++sent_count_) {
    venue::append_message(context_.output, account_, pending_orders_[sent_count_].order);
  }
  if (!context_.output.empty()) stream_->send_data(context_.output);
}

void Terminal::expire_orders() {
  for (PendingOrder& pending : pending_orders_) record_order(pending, kNever);
}

void Terminal::handle_connect(Stream& stream) {
  if (context_.config.is_logon_skipped) return handle_logon(stream);
  const auto expiry = std::chrono::system_clock::now() + std::chrono::hours{1};
  const std::string token = sign_token(context_.config.token_key, get_account_name(index_), expiry);
  context_.output.clear();
  venue::append_message(context_.output, venue::LogonRequest{token});
  if (state_ == State::kPreparing && has_pipelined_handoff(context_.config.implementation))
    append_peer_message(context_.output, {PeerMessage::Type::kContinue});
  stream.send_data(context_.output);
  if (state_ != State::kReconnecting) return;
  state_ = State::kResuming;
  stream_ = &stream;
  send_unsent_orders();
}

std::size_t Terminal::handle_data(Stream& stream, ByteView data) {
  for (std::size_t size = 0;;) {
    if (previous_stream_ != nullptr && &stream == stream_) return size;
    const venue::ParsedMessage parsed = venue::parse_message(data.subspan(size));
    if (std::holds_alternative<venue::Incomplete>(parsed.message)) return size;
    std::visit(Overloaded{[&](const venue::Reply& reply) { handle_reply(reply, parsed.body); },
                          [&](const venue::Report&) { handle_redirect(); },
                          [&](const venue::LogonReply& reply) {
                            if (!reply.is_accepted()) handle_close(reply.rejection_reason);
                            handle_logon(stream);
                          },
                          [&](const auto&) { handle_close("the server sent a malformed message"); }},
               parsed.message);
    size += parsed.size;
  }
}

void Terminal::handle_close(std::string_view reason) {
  throw std::runtime_error(fmt::format("the connection of terminal {} failed: {}", index_, reason));
}

void Terminal::handle_handoff() {
  if (state_ == State::kLoggingOn) return;  // From the admission node.
  state_ = State::kTrading;
  if (index_ < context_.load.traced_terminal_count)
    context_.result.traces[index_].handoff_times.push_back(read_clock());
  ++context_.handoff_count;
}

void Terminal::handle_logon(Stream& stream) {
  if (state_ == State::kResuming) return handle_handoff();
  if (state_ == State::kPreparing) {
    if (has_pipelined_handoff(context_.config.implementation)) return switch_stream_immediately(stream);
    state_ = State::kSwitching;
    next_stream_ = &stream;
    return switch_stream_if_answered();
  }
  check_condition(state_ == State::kLoggingOn, "the server repeated a logon reply");
  state_ = State::kTrading;
  stream_ = &stream;
  ++context_.logon_count;
  if (!scheduled_logon_time_) return;
  context_.result.timeline.push_back({*scheduled_logon_time_, read_clock()});
  --context_.outstanding_count;
  // A series of TCP logons would exhaust the descriptors and ports.
  if (context_.config.implementation != Implementation::kHst) stream.close_stream();
}

void Terminal::handle_reply(const venue::Reply& reply, ByteView body) {
  if (context_.config.implementation == Implementation::kRawUdp) {
    for (; sent_count_ > 0 && pending_orders_.front().order.sequence < reply.sequence; --sent_count_) {
      record_order(pending_orders_.front(), kNever);
      pending_orders_.pop_front();
    }
  }
  check_condition(sent_count_ > 0, "a reply has no outstanding order");
  const venue::Order& order = pending_orders_.front().order;
  check_condition(reply.sequence == order.sequence && reply.order_index == order.sequence,
                  "a reply is out of sequence");
  check_condition(reply.size == order.reply_size && venue::verify_body(account_, reply, body),
                  "a reply is corrupt");
  const TimePoint now = read_clock();
  record_order(pending_orders_.front(), now);
  pending_orders_.pop_front();
  --sent_count_;
  if (now < context_.load_end_time) {
    context_.result.reply_bytes += reply.size;
    if (context_.load.closed_loop_depth > 0) submit_order(now);
  }
  if (state_ == State::kSwitching) switch_stream_if_answered();
  if (previous_stream_ != nullptr && --previous_sent_count_ == 0) {
    std::exchange(previous_stream_, nullptr)->close_stream();
    stream_->deliver_unread_data();
  }
}

void Terminal::handle_redirect() {
  check_condition(state_ == State::kTrading, "a redirect arrived during a handoff");
  if (context_.config.implementation == Implementation::kTcpTlsReconnect) {
    // The redirect follows the server's last reply, so the server has placed none of the pending orders.
    stream_->close_stream();
    sent_count_ = 0;
    state_ = State::kReconnecting;
  } else {
    state_ = State::kPreparing;
  }
  const std::vector<SocketAddress>& addresses = context_.config.gateway_addresses;
  context_.transport->open_stream(index_, addresses[++redirect_count_ % addresses.size()], *this);
}

void Terminal::switch_stream_if_answered() {
  if (sent_count_ > 0) return;
  std::exchange(stream_, next_stream_)->close_stream();
  handle_handoff();
  send_unsent_orders();
}

void Terminal::switch_stream_immediately(Stream& stream) {
  context_.output.clear();
  append_peer_message(context_.output, {PeerMessage::Type::kEnd});
  stream_->send_data(context_.output);
  previous_stream_ = std::exchange(stream_, &stream);
  previous_sent_count_ = sent_count_;
  if (sent_count_ == 0) std::exchange(previous_stream_, nullptr)->close_stream();
  handle_handoff();
}

void Terminal::record_order(PendingOrder& pending, TimePoint reply_time) {
  const std::optional<TimePoint> scheduled_time = std::exchange(pending.scheduled_time, std::nullopt);
  if (!scheduled_time) return;
  if (reply_time == kNever) {
    context_.result.latency.record_infinite();
  } else {
    context_.result.latency.record(reply_time - *scheduled_time);
  }
  if (context_.load.has_timeline) context_.result.timeline.push_back({*scheduled_time, reply_time});
  if (index_ < context_.load.traced_terminal_count) {
    context_.result.traces[index_].orders.push_back({*scheduled_time, reply_time});
  }
  --context_.outstanding_count;
}

}  // namespace hst::bench
