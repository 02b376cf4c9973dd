#include "bench/harness/terminal.h"

#include <gtest/gtest.h>

namespace hst::bench {
namespace {

// Collects the correct reply to each order.
struct ReplyingTransport final : Transport, Stream {
  void open_stream(std::uint32_t, const SocketAddress&, StreamHandler& handler) override {
    handler.handle_connect(*this);
  }

  void send_data(ByteView data) override {
    const auto order = std::get<venue::Order>(venue::parse_message(data).message);
    const venue::Reply reply{order.reply_size, order.sequence, static_cast<std::uint32_t>(replies.size())};
    venue::append_message(replies.emplace_back(), venue::hash_account(get_account_name(0)), reply);
  }

  std::vector<Bytes> replies;
};

class BenchTerminalTest : public testing::Test {
 protected:
  void SetUp() override {
    for (int count = 0; count < 3; ++count) terminal.submit_order(read_clock());
    deliver_reply(0);
  }

  void deliver_reply(std::size_t index) { terminal.handle_data(transport, transport.replies.at(index)); }

  ReplyingTransport transport;
  TerminalContext context{.config = {.logon_addresses = {SocketAddress{}}, .is_logon_skipped = true},
                          .transport = &transport};
  Terminal terminal{context, 0};
};

TEST_F(BenchTerminalTest, RejectsADuplicateReply) { EXPECT_THROW(deliver_reply(0), std::runtime_error); }

TEST_F(BenchTerminalTest, RejectsAMissingReply) { EXPECT_THROW(deliver_reply(2), std::runtime_error); }

TEST_F(BenchTerminalTest, RejectsACorruptReply) {
  transport.replies[1].back() ^= 1;
  EXPECT_THROW(deliver_reply(1), std::runtime_error);
}

TEST_F(BenchTerminalTest, CountsAnUnansweredOrderAsInfinite) {
  deliver_reply(1);
  terminal.expire_orders();
  EXPECT_EQ(context.result.latency.get_count(), 3);
  EXPECT_TRUE(context.result.latency.get_percentile(0.5).has_value());
  EXPECT_FALSE(context.result.latency.get_max().has_value());
}

}  // namespace
}  // namespace hst::bench
