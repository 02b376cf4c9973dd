#include "apps/node/applications.h"

#include <gtest/gtest.h>

#include <random>

#include "apps/node/read_limiter.h"

namespace hst::node {
namespace {

using namespace std::chrono_literals;

Session make_session() {
  return {.account_hash = venue::hash_account("alice"), .state = {.account = "alice"}};
}

// Returns the replies of `stream`, and checks and counts its reports.
Bytes remove_reports(ByteView stream, venue::AccountHash account, std::uint64_t& report_count) {
  Bytes replies;
  for (auto parsed = venue::parse_message(stream); parsed.size > 0; parsed = venue::parse_message(stream)) {
    if (const auto* report = std::get_if<venue::Report>(&parsed.message)) {
      EXPECT_EQ(report->sequence, report_count++);
      EXPECT_TRUE(verify_body(account, *report, parsed.body));
    } else {
      replies.insert(replies.end(), stream.data(), stream.data() + parsed.size);
    }
    stream = stream.subspan(parsed.size);
  }
  EXPECT_TRUE(stream.empty());
  return replies;
}

TEST(ApplicationsTest, OutputIsExactWhenTheStateMovesAfterEveryTurn) {
  std::mt19937 random_generator{1};
  const auto draw_below = [&](std::uint32_t limit) {
    return static_cast<std::uint32_t>(random_generator() % limit);
  };
  Session session = make_session();
  session.state.output.max_report_size = 200;
  Bytes orders;
  Bytes expected_replies;
  for (std::uint32_t index = 0; index < 2000; ++index) {
    const venue::Order order{24 + draw_below(100), 7 * index, 24 + draw_below(200), draw_below(4)};
    append_message(orders, session.account_hash, order);
    for (std::uint32_t reply_index = 0; reply_index < order.reply_count; ++reply_index) {
      append_message(expected_replies, session.account_hash,
                     venue::Reply{order.reply_size, order.sequence, index, reply_index});
    }
  }

  Bytes stream;
  std::uint64_t expected_report_count = 0;
  for (ByteView unread = orders; !unread.empty() || !session.state.output.is_empty();) {
    if (draw_below(5) == 0) {
      ++session.state.output.report_count;
      ++expected_report_count;
    }
    const TurnLimits limits{draw_below(4), draw_below(200), draw_below(300)};
    Bytes output;
    const TurnResult turn = run_orders_turn(
        session, unread.first(std::min<std::size_t>(unread.size(), draw_below(400))), limits, output);
    ASSERT_NE(turn.end, TurnResult::End::kMalformed);
    ASSERT_LE(output.size(), limits.output_size);
    ASSERT_LE(turn.order_count, limits.order_count);
    unread = unread.subspan(turn.consumed_size);
    stream.insert(stream.end(), output.begin(), output.end());
    session.state = decode_state(encode_state({session.state})).value().session;
  }
  std::uint64_t report_count = 0;
  EXPECT_EQ(remove_reports(stream, session.account_hash, report_count), expected_replies);
  EXPECT_EQ(report_count, expected_report_count);
}

TEST(ApplicationsTest, ChangedOrderBodyIsMalformedOnlyIfBodiesAreVerified) {
  Session session = make_session();
  Bytes orders;
  for (const std::uint64_t sequence : {0, 1})
    append_message(orders, session.account_hash, venue::Order{100, sequence});
  orders.back() ^= 1;
  for (const bool should_verify : {false, true}) {
    const TurnLimits limits{
        .order_count = 9, .input_size = 999, .output_size = 999, .should_verify_bodies = should_verify};
    Bytes output;
    const TurnResult turn = run_orders_turn(session, orders, limits, output);
    EXPECT_EQ(turn.end == TurnResult::End::kMalformed, should_verify);
    EXPECT_EQ(turn.consumed_size, should_verify ? 100 : 200);
  }
}

TEST(SessionStateTest, TruncatedStateIsRejected) {
  const Bytes bytes = encode_state({{.account = "alice"}, {.hop_count = 2, .source_name = "gateway-0"}});
  for (std::size_t size = 0; size < bytes.size(); ++size)
    EXPECT_FALSE(decode_state(ByteView{bytes}.first(size))) << size;
  EXPECT_EQ(decode_state(bytes).value().chain.source_name, "gateway-0");
}

TEST(SessionStateTest, MutatedStateIsRejectedOrUsable) {
  std::mt19937 random_generator{1};
  const Bytes original = encode_state(
      {{.account = "alice", .output = {.reply_count = 2, .report_count = 2}}, {1, "a", {"b", "c"}}});
  int decoded_count = 0;
  for (int iteration = 0; iteration < 100'000; ++iteration) {
    Bytes bytes = original;
    for (int index = 0; index < 3; ++index)
      bytes[random_generator() % bytes.size()] = random_generator() % 256;
    std::optional<TransferredState> state = decode_state(bytes);
    if (!state) continue;
    ++decoded_count;
    Bytes output;
    state->session.output.generate_bytes({}, output, 100);
    ASSERT_LE(output.size(), 100);
  }
  EXPECT_GT(decoded_count, 1000);
}

TEST(ReadLimiterTest, AllowsTheRateAndABoundedBurst) {
  ReadLimiter limiter{1000};
  const TimePoint start_time{100s};
  std::uint64_t order_count = 0;
  for (TimePoint now = start_time; now <= start_time + 1s; now += 5ms) {
    const std::uint64_t allowance = limiter.get_allowance(now);
    limiter.record_orders(now, allowance);
    order_count += allowance;
  }
  EXPECT_EQ(order_count, 1021);
}

}  // namespace
}  // namespace hst::node
