#include "bench/harness/terminal.h"

#include <gtest/gtest.h>

#include "bench/harness/peer_message.h"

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

// The test calls the terminal's handlers itself.
struct RecordingStream final : Transport, Stream {
  void open_stream(std::uint32_t, const SocketAddress&, StreamHandler&) override {}
  void send_data(ByteView data) override { last_data.assign(data.begin(), data.end()); }
  void close_stream() override { is_closed = true; }
  void deliver_unread_data() override { ++redelivery_count; }

  Bytes last_data;
  bool is_closed = false;
  int redelivery_count = 0;
};

TEST(PipelinedTerminalTest, SendsAtOnceAndReadsTheSourceFirst) {
  RecordingStream source;
  RecordingStream target;
  TerminalContext context{.config = {Implementation::kTcpPipelined,
                                     {SocketAddress{}},
                                     {SocketAddress{}},
                                     {},
                                     /*is_logon_skipped=*/true},
                          .transport = &source};
  Terminal terminal{context, 0};
  terminal.handle_connect(source);
  const auto submit_order = [&](const RecordingStream& expected_stream) {
    terminal.submit_order(read_clock());
    const auto order = std::get<venue::Order>(venue::parse_message(expected_stream.last_data).message);
    Bytes reply;
    venue::append_message(
        reply, venue::hash_account(get_account_name(0)),
        venue::Reply{order.reply_size, order.sequence, static_cast<std::uint32_t>(order.sequence)});
    return reply;
  };
  const Bytes source_reply = submit_order(source);
  Bytes redirect;
  append_peer_message(redirect, {PeerMessage::Type::kRedirect});
  terminal.handle_data(source, redirect);
  terminal.handle_connect(target);
  EXPECT_EQ(parse_peer_message(venue::parse_message(source.last_data).body).type, PeerMessage::Type::kEnd);

  const Bytes target_reply = submit_order(target);
  EXPECT_EQ(terminal.handle_data(target, target_reply), 0);
  EXPECT_FALSE(source.is_closed);
  EXPECT_EQ(terminal.handle_data(source, source_reply), source_reply.size());
  EXPECT_TRUE(source.is_closed);
  EXPECT_EQ(target.redelivery_count, 1);
  EXPECT_EQ(terminal.handle_data(target, target_reply), target_reply.size());
}

}  // namespace
}  // namespace hst::bench
