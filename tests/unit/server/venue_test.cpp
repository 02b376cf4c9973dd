#include <bit>

#include "apps/venue/application.h"
#include "apps/venue/orders_session.h"
#include "tests/unit/server/server_fixture.h"

namespace hst::server {
namespace {

class VenueTest : public ServerFixture {
 protected:
  VenueTest() {
    make_application_ = [this](ApplicationProbe&) {
      return std::make_unique<venue::VenueApplication>(node_settings_, 1);
    };
  }

  // Returns the replies of `stream`, and checks and counts its reports.
  Bytes remove_reports(ByteView stream, std::uint64_t& report_count) const {
    Bytes replies;
    for (auto parsed = venue::parse_message(stream); parsed.size > 0; parsed = venue::parse_message(stream)) {
      if (const auto* report = std::get_if<venue::Report>(&parsed.message)) {
        EXPECT_EQ(report->sequence, report_count++);
        EXPECT_TRUE(verify_body(account_, *report, parsed.body));
      } else {
        replies.insert(replies.end(), stream.data(), stream.data() + parsed.size);
      }
      stream = stream.subspan(parsed.size);
    }
    EXPECT_TRUE(stream.empty());
    return replies;
  }

  const venue::AccountHash account_ = venue::hash_account("alice");
  NodeSettings node_settings_;
};

TEST_F(VenueTest, OutputIsExactWhileTheSessionMovesWithAFullSendBuffer) {
  std::mt19937 random_generator{1};
  const auto draw_below = [&](std::uint32_t limit) {
    return static_cast<std::uint32_t>(random_generator() % limit);
  };
  Bytes orders;
  Bytes expected_replies;
  for (std::uint32_t index = 0; index < 2000; ++index) {
    const venue::Order order{24 + draw_below(100), 7 * index, 24 + draw_below(200), draw_below(4)};
    append_message(orders, account_, order);
    for (std::uint32_t reply_index = 0; reply_index < order.reply_count; ++reply_index)
      append_message(expected_replies, account_,
                     venue::Reply{order.reply_size, order.sequence, index, reply_index});
  }
  Bytes logon;
  append_message(logon, venue::LogonRequest{.report_rate = 1000, .max_report_size = 200});
  server_endpoint_config_.send_buffer_size = 4096;
  start_cluster(2);
  TestTerminal& terminal =
      log_on("alice", std::get<LogonRequest>(parse_logon_request(logon).message).parameters);
  terminal.write_text(to_text(orders));
  terminal.endpoint->finish(terminal.handle);
  std::uint64_t move_count = 0;
  while (!terminal.closed) move_count += run_move(get_gateway(move_count % 2)).moved_count;

  EXPECT_EQ(terminal.closed->cause, CloseCause::kCompleted);
  EXPECT_GT(move_count, 10);
  std::uint64_t report_count = 0;
  EXPECT_TRUE(remove_reports(to_bytes(terminal.output), report_count) == expected_replies);
  EXPECT_GT(report_count, 100);
}

TEST(OrdersStateTest, TruncatedStateIsRejected) {
  venue::OrdersContext context;
  Bytes request;
  append_message(request, venue::LogonRequest{});
  const auto parameters = std::get<LogonRequest>(parse_logon_request(request).message).parameters;
  const Logon logon{"alice", Bytes(parameters.begin(), parameters.end())};
  const Bytes state = venue::OrdersSession(context, logon).save_state();
  const auto restore_prefix = [&](std::size_t size) {
    return venue::OrdersSession(context, SavedSession{"alice", 1, ByteView{state}.first(size)}).save_state();
  };
  for (std::size_t size = 0; size < state.size(); ++size) EXPECT_THROW(restore_prefix(size), Error) << size;
  EXPECT_EQ(restore_prefix(state.size()), state);
}

TEST(OrdersStateTest, MutatedPendingOutputIsInvalidOrUsable) {
  std::mt19937 random_generator{1};
  const venue::PendingOutput original{.reply_count = 2, .report_count = 2};
  int valid_count = 0;
  for (int iteration = 0; iteration < 100'000; ++iteration) {
    venue::PendingOutput pending = original;
    const auto bytes = std::as_writable_bytes(std::span{&pending, 1});
    for (int index = 0; index < 3; ++index)
      bytes[random_generator() % bytes.size()] = static_cast<std::byte>(random_generator());
    if (!pending.is_valid()) continue;
    ++valid_count;
    Bytes output;
    pending.generate_bytes({}, output, 100);
    ASSERT_LE(output.size(), 100);
  }
  EXPECT_GT(valid_count, 1000);
}

TEST_F(VenueTest, ChangedOrderBodyIsMalformedOnlyIfBodiesAreVerified) {
  Bytes orders;
  for (const std::uint64_t sequence : {0, 1}) append_message(orders, account_, venue::Order{100, sequence});
  orders.back() ^= 1;
  start_cluster(1);
  for (const bool should_verify : {false, true}) {
    node_settings_.should_verify_order_bodies = should_verify;
    start_node(get_gateway(0));
    TestTerminal& terminal = log_on("alice");
    terminal.write_text(to_text(orders));
    run_for(1s);
    EXPECT_EQ(terminal.closed.has_value(), should_verify);
    EXPECT_EQ(terminal.output.size(), (should_verify ? 1 : 2) * venue::kMinMessageSize);
  }
}

TEST(OrdersSessionTest, StateWithAValueOutOfRangeIsRejected) {
  venue::OrdersContext context;
  const Logon logon{"alice", {kDefaultLogonParameters.begin(), kDefaultLogonParameters.end()}};
  Bytes state = venue::OrdersSession(context, logon).save_state();
  EXPECT_EQ(venue::OrdersSession(context, SavedSession{"alice", 1, state}).save_state(), state);
  state.back() = 1;  // The offset in a report that is not pending.
  EXPECT_THROW(venue::OrdersSession(context, SavedSession{"alice", 1, state}), Error);
}

}  // namespace
}  // namespace hst::server
