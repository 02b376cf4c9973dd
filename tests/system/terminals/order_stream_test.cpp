#include "loadtest/terminals/order_stream.h"

#include <gmock/gmock.h>

namespace hst::terminals {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr venue::AccountHash kAccount{7};
constexpr std::uint32_t kSize = 100;  // Of every message, the logon request included.

// Has written the orders 0 to 4, of which the first asks for two replies.
OrderStream make_stream(bool has_valid_token = true) {
  OrderStream stream(0, ConnectionId{1}, kAccount, has_valid_token, StreamOffset{kSize});
  Bytes output;
  for (std::uint64_t sequence = 0; sequence < 5; ++sequence) {
    stream.append_order({{kSize, sequence, kSize, sequence == 0 ? 2U : 1U}}, output);
  }
  return stream;
}

template <typename Message>
Bytes encode_message(const Message& message, venue::AccountHash account = kAccount) {
  Bytes bytes;
  venue::append_message(bytes, account, message);
  return bytes;
}

Bytes encode_acceptance() {
  Bytes bytes;
  venue::append_message(bytes, venue::LogonReply{});
  return bytes;
}

std::vector<std::uint64_t> list_sequences(const OrderQueue& orders) {
  std::vector<std::uint64_t> sequences;
  for (const ScheduledOrder& order : orders) sequences.push_back(order.order.sequence);
  return sequences;
}

TEST(OrderStreamTest, AnOrderIsAnsweredByItsLastReply) {
  OrderStream stream = make_stream();
  EXPECT_FALSE(stream.handle_logon_acceptance());
  const auto receive_reply = [&](std::uint32_t reply_index) {
    return stream.handle_message(
        venue::parse_message(encode_message(venue::Reply{kSize, 0, 0, reply_index})));
  };
  EXPECT_TRUE(std::holds_alternative<OrderPartlyAnswered>(receive_reply(0)));
  EXPECT_TRUE(std::holds_alternative<OrderAnswered>(receive_reply(1)));
  EXPECT_EQ(stream.get_history().answered_offset, StreamOffset{2 * kSize});
}

TEST(OrderStreamTest, DetectsTheFirstInvalidMessage) {
  const Bytes acceptance = encode_acceptance();
  const Bytes reply = encode_message(venue::Reply{kSize, 0, 0, 0});
  const Bytes report = encode_message(venue::Report{kSize, 0});
  const std::pair<const char*, std::vector<Bytes>> test_cases[] = {
      {"reply before the logon reply", {reply}},
      {"second logon reply", {acceptance, acceptance}},
      {"repeated reply", {acceptance, reply, report, reply}},
      {"skipped reply", {acceptance, reply, encode_message(venue::Reply{kSize, 1, 1, 0})}},
      {"gateway counted another order", {acceptance, encode_message(venue::Reply{kSize, 0, 1, 0})}},
      {"incorrect reply size", {acceptance, encode_message(venue::Reply{kSize + 1, 0, 0, 0})}},
      {"another account's reply",
       {acceptance, encode_message(venue::Reply{kSize, 0, 0, 0}, venue::AccountHash{8})}},
      {"repeated report", {acceptance, report, report}},
      {"skipped report", {acceptance, encode_message(venue::Report{kSize, 1})}},
      {"another account's report",
       {acceptance, encode_message(venue::Report{kSize, 0}, venue::AccountHash{8})}},
      {"lost first byte", {acceptance, Bytes(reply.begin() + 1, reply.end())}},
  };
  for (const auto& [name, messages] : test_cases) {
    OrderStream stream = make_stream();
    for (const Bytes& message : messages) {
      if (message == acceptance && !stream.is_logged_on()) {  // The Connector consumes it.
        EXPECT_FALSE(stream.handle_logon_acceptance());
        continue;
      }
      const MessageOutcome outcome = stream.handle_message(venue::parse_message(message));
      EXPECT_EQ(std::holds_alternative<InvalidMessage>(outcome), &message == &messages.back()) << name;
    }
  }
}

TEST(OrderStreamTest, DetectsTheAcceptanceOfAnInvalidToken) {
  EXPECT_TRUE(make_stream(false).handle_logon_acceptance());
}

TEST(OrderStreamTest, OnlyAFinalOffsetPermitsAResend) {
  OrderStream stream = make_stream();
  // Order 0 is saved, and one byte of order 3 is sent.
  EXPECT_THAT(list_sequences(stream.handle_close(StreamOffset{200}, StreamOffset{401})), ElementsAre(4));

  const UnansweredOrders resolved = OrderStream{stream}.handle_final_offset(StreamOffset{300});
  EXPECT_THAT(list_sequences(resolved.saved), ElementsAre(0, 1));
  EXPECT_THAT(list_sequences(resolved.undelivered), ElementsAre(2, 3));
  EXPECT_THAT(resolved.in_doubt, IsEmpty());

  const UnansweredOrders unknown = stream.handle_final_offset(std::nullopt);
  EXPECT_THAT(list_sequences(unknown.saved), ElementsAre(0));
  EXPECT_THAT(list_sequences(unknown.in_doubt), ElementsAre(1, 2, 3));
  EXPECT_THAT(unknown.undelivered, IsEmpty());
}

}  // namespace
}  // namespace hst::terminals
