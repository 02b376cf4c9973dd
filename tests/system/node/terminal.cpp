#include "tests/system/node/terminal.h"

#include <gtest/gtest.h>

namespace hst::node {

Terminal::Terminal(EventLoop& loop, const EndpointConfig& config, const SocketAddress& address,
                   std::string_view account, const ConnectOptions& options)
    : account_(venue::hash_account(account)),
      endpoint_(config, read_clock()),
      driver_(std::in_place, loop, endpoint_, SocketConfig{parse_address("127.0.0.1:0")},
              [this](Event& event) { handle_event(event); }),
      handle_(endpoint_.connect(address, {}, options)) {}

void Terminal::write_bytes(ByteView bytes) {
  unwritten_bytes_.insert(unwritten_bytes_.end(), bytes.begin(), bytes.end());
  const auto size = static_cast<std::ptrdiff_t>(endpoint_.write(handle_, unwritten_bytes_).size);
  unwritten_bytes_.erase(unwritten_bytes_.begin(), unwritten_bytes_.begin() + size);
}

Bytes Terminal::prepare_order(venue::Order order) {
  order.sequence = next_sequence_++;
  unanswered_orders_.push_back(order);
  append_message(order_bytes, account_, order);
  return {order_bytes.end() - order.size, order_bytes.end()};
}

void Terminal::set_reading(bool is_reading) {
  is_reading_ = is_reading;
  read_messages();
}

void Terminal::handle_event(const Event& event) {
  has_probed_target |= std::holds_alternative<HandoffPreparing>(event.details);
  std::visit(
      Overloaded{[&](const Readable&) { read_messages(); }, [&](const Writable&) { write_bytes({}); },
                 [&](const Closed& details) { closed = details; },
                 [&](const FinalOffsetResolved& details) { handle_resolution(details); }, [](const auto&) {}},
      event.details);
}

void Terminal::handle_resolution(const FinalOffsetResolved& details) {
  if (!details.resume_state) {
    resolution = details;
    return;
  }
  handle_ = endpoint_.resume(*details.resume_state);
  closed.reset();
  ++resume_count;
  write_bytes({});
}

void Terminal::read_messages() {
  while (is_reading_) {
    const venue::ParsedMessage parsed = venue::parse_message(endpoint_.peek(handle_));
    std::visit(Overloaded{[&](const venue::LogonReply& reply) {
                            EXPECT_FALSE(is_logged_on) << "second logon reply";
                            is_logged_on = reply.is_accepted();
                            rejection_reason = reply.rejection_reason;
                          },
                          [&](const venue::Reply& reply) { check_reply(reply, parsed.body); },
                          [&](const venue::Report& report) {
                            EXPECT_EQ(report.sequence, report_count++);
                            EXPECT_TRUE(verify_body(account_, report, parsed.body));
                          },
                          [](const venue::Incomplete&) {},
                          [](const auto&) { ADD_FAILURE() << "unexpected message"; }},
               parsed.message);
    if (parsed.size == 0) return;
    endpoint_.consume(handle_, parsed.size);
  }
}

void Terminal::check_reply(const venue::Reply& reply, ByteView body) {
  ASSERT_TRUE(is_logged_on);
  ASSERT_FALSE(unanswered_orders_.empty());
  const venue::Order& order = unanswered_orders_.front();
  EXPECT_EQ(std::tie(reply.size, reply.sequence, reply.order_index, reply.reply_index),
            std::tie(order.reply_size, order.sequence, answered_count, next_reply_index_));
  EXPECT_TRUE(verify_body(account_, reply, body));
  if (++next_reply_index_ < order.reply_count) return;
  next_reply_index_ = 0;
  ++answered_count;
  unanswered_orders_.pop_front();
}

}  // namespace hst::node
