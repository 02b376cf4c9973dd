#include "loadtest/terminals/order_stream.h"

#include <fmt/core.h>

#include <utility>

namespace hst::terminals {

OrderStream::OrderStream(std::uint32_t terminal_index, ConnectionId id, venue::AccountHash account,
                         bool has_valid_token, StreamOffset logon_end_offset)
    : account_(account),
      end_offset_(logon_end_offset),
      history_{.terminal_index = terminal_index,
               .id = id,
               .is_rejected = !has_valid_token,
               .answered_offset = logon_end_offset} {}

void OrderStream::append_order(const ScheduledOrder& order, Bytes& output) {
  venue::append_message(output, account_, order.order);
  end_offset_ += order.order.size;
  unanswered_.push_back(order);
}

MessageOutcome OrderStream::handle_message(const venue::ParsedMessage& parsed) {
  if (const auto* reply = std::get_if<venue::Reply>(&parsed.message); reply != nullptr && is_logged_on()) {
    return handle_reply(*reply, parsed.body);
  }
  if (const auto* report = std::get_if<venue::Report>(&parsed.message); report != nullptr && is_logged_on()) {
    return handle_report(*report, parsed.body);
  }
  const auto* malformed = std::get_if<venue::Malformed>(&parsed.message);
  return InvalidMessage{
      std::string{malformed != nullptr ? malformed->reason : "the message type is unexpected"}};
}

std::optional<InvalidMessage> OrderStream::handle_logon_acceptance() {
  if (history_.is_rejected) return InvalidMessage{"a logon with an invalid token was accepted"};
  logon_ = Logon::kAccepted;
  return std::nullopt;
}

void OrderStream::handle_logon_rejection() {
  logon_ = Logon::kRejected;
  history_.is_rejected = true;
}

MessageOutcome OrderStream::handle_reply(const venue::Reply& reply, ByteView body) {
  if (unanswered_.empty()) {
    return InvalidMessage{
        fmt::format("a reply has sequence={}, but no order is outstanding", reply.sequence)};
  }
  const auto [order, scheduled_time] = unanswered_.front();
  const auto order_index = static_cast<std::uint32_t>(history_.answered_count);
  if (reply.sequence != order.sequence || reply.order_index != order_index ||
      reply.reply_index != next_reply_index_ || reply.size != order.reply_size) {
    return InvalidMessage{fmt::format(
        "a reply has sequence={} order_index={} reply_index={} size={}, expected {}, {}, {} and {}",
        reply.sequence, reply.order_index, reply.reply_index, reply.size, order.sequence, order_index,
        next_reply_index_, order.reply_size)};
  }
  if (!venue::verify_body(account_, reply, body)) {
    return InvalidMessage{fmt::format("the reply with sequence={} has an incorrect body", reply.sequence)};
  }
  if (++next_reply_index_ < order.reply_count) return OrderPartlyAnswered{};

  next_reply_index_ = 0;
  history_.answered_digest += history::compute_digest(account_, history_.answered_offset, order);
  history_.answered_offset += order.size;
  ++history_.answered_count;
  unanswered_.pop_front();
  return OrderAnswered{scheduled_time};
}

MessageOutcome OrderStream::handle_report(const venue::Report& report, ByteView body) {
  if (report.sequence != report_count_) {
    return InvalidMessage{
        fmt::format("a report has sequence={}, expected {}", report.sequence, report_count_)};
  }
  if (!venue::verify_body(account_, report, body)) {
    return InvalidMessage{fmt::format("the report with sequence={} has an incorrect body", report.sequence)};
  }
  ++report_count_;
  return ReportReceived{};
}

std::uint64_t OrderStream::compute_outstanding_size(StreamOffset sent_offset) const {
  std::uint64_t size = 0;
  StreamOffset order_end = history_.answered_offset;
  std::uint32_t read_reply_count = next_reply_index_;
  for (const auto& [order, scheduled_time] : unanswered_) {
    order_end += order.size;
    if (order_end > sent_offset) break;
    size += order.size +
            std::uint64_t{order.reply_size} * (order.reply_count - std::exchange(read_reply_count, 0));
  }
  return size;
}

OrderQueue OrderStream::handle_close(StreamOffset saved_offset, StreamOffset sent_offset) {
  history_.saved_offset = saved_offset;
  history_.sent_offset = sent_offset;
  auto first_unsent = unanswered_.begin();
  for (StreamOffset offset = history_.answered_offset;
       first_unsent != unanswered_.end() && offset < sent_offset; ++first_unsent) {
    history_.unanswered_orders.push_back(first_unsent->order);
    offset += first_unsent->order.size;
  }
  OrderQueue unsent(first_unsent, unanswered_.end());
  unanswered_.erase(first_unsent, unanswered_.end());
  return unsent;
}

UnansweredOrders OrderStream::handle_final_offset(std::optional<StreamOffset> final_offset) {
  history_.final_offset = final_offset;
  const StreamOffset saved_offset = final_offset.value_or(history_.saved_offset);
  UnansweredOrders orders;
  OrderQueue& unsaved = final_offset ? orders.undelivered : orders.in_doubt;
  StreamOffset order_end = history_.answered_offset;
  for (const ScheduledOrder& order : unanswered_) {
    order_end += order.order.size;
    OrderQueue& queue = order_end <= saved_offset ? orders.saved : unsaved;
    queue.push_back(order);
  }
  return orders;
}

}  // namespace hst::terminals
