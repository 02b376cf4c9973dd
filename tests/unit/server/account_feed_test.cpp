// The order of an account's records, across its sessions, in the feed and in a replay of the disks.
#include "controller/feed_records.h"
#include "feed/feed_reader.h"
#include "feed/feed_session.h"
#include "hst/delivery_log.h"
#include "tests/unit/server/account_fixture.h"

namespace hst::server {
namespace {

class AccountFeedTest : public AccountTest {
 protected:
  // Each order has a session of its own. The account changes its owner by moves, and once by a failover.
  AccountFeedTest() {
    for (const char* gateway_name : {"gateway-1", "gateway-0", "gateway-2", "gateway-1", "gateway-0"}) {
      directory_.overrides[account_] = gateway_name;
      publish_directory();
      place_numbered_order(log_on(account_));
      log_off(terminals_.back());
      run_for(1s);
    }
    TestTerminal& resuming_terminal = log_on(account_);
    place_numbered_order(log_on(account_));
    log_off(terminals_.back());
    stop_node(get_gateway(0));
    resuming_terminal.write_text("ord");
    resume_terminal(resuming_terminal);
    resuming_terminal.write_text("er\n");
    expect_output(resuming_terminal, std::to_string(++order_count_) + '\n');
    expected_text_ += "order\n";
    start_node(get_gateway(0));
    run_for(5s);
  }

  void place_numbered_order(TestTerminal& terminal) {
    const std::string line = std::to_string(++order_count_) + '\n';
    terminal.write_text(line);
    expect_output(terminal, line);
    expected_text_ += line;
  }

  // Appends to `text`, and updates the cursor of `options`. Returns whether the consumer has caught up.
  bool read_feed(FeedOptions& options, Duration duration, std::string& text) {
    feed::FeedReader reader(options, [&](const FeedRecord& record) { text += to_text(record.data); });
    feed::ConsumerTable consumers;
    std::map<std::string, feed::FeedSession> sessions;
    std::set<std::string> names;
    for (const TestNode& node : nodes_) {
      names.insert(node.member.name);
      sessions.try_emplace(node.member.name, node.log->get_source(), consumers);
    }
    reader.set_nodes(names, now_);
    reader.update_logs(
        controller::decode_feed_update(control_plane_.read_store().records, /*is_verified=*/true));
    for (const auto& [name, session] : sessions)
      reader.get_channel(name).consume_output(sizeof(feed::kPreface));
    const auto transfer_output = [](feed::FrameChannel& source, feed::FrameChannel& target) {
      target.append_input(source.get_output());
      source.consume_output(source.get_output().size());
    };
    for (const TimePoint end_time = now_ + duration; now_ < end_time; run_for(5ms)) {
      reader.advance_time(now_);
      for (auto& [name, session] : sessions) {
        transfer_output(reader.get_channel(name), session.get_channel());
        EXPECT_TRUE(session.serve_requests(now_));
        transfer_output(session.get_channel(), reader.get_channel(name));
        EXPECT_TRUE(reader.read_replies(name, now_));
      }
    }
    options.cursor = parse_feed_cursor(format_feed_cursor(reader.get_cursor()));
    return reader.is_caught_up();
  }

  int order_count_ = 0;
  std::string expected_text_;
};

TEST_F(AccountFeedTest, BacklogHasTheOrderOfTheAccountInEachSelection) {
  const auto share_index = static_cast<std::uint32_t>(storage::compute_checksum(to_bytes(account_)) % 4);
  for (FeedOptions options : {FeedOptions{}, FeedOptions{.account = account_},
                              FeedOptions{.share_index = share_index, .share_count = 4}}) {
    std::string text;
    EXPECT_TRUE(read_feed(options, 2s, text));
    EXPECT_EQ(text, expected_text_);
  }
}

TEST_F(AccountFeedTest, RestartsFromACursorKeepTheOrderOfTheAccount) {
  FeedOptions options;
  std::string text;
  for (Duration duration = 5ms; !read_feed(options, duration, text); duration += 5ms) ASSERT_LT(duration, 1s);
  EXPECT_EQ(text, expected_text_);
}

TEST_F(AccountFeedTest, AccountEpochsOrderAReplayOfTheDisks) {
  std::vector<LogFileSystem*> disks;
  for (const TestNode& node : nodes_) disks.push_back(node.disk.get());
  std::map<Epoch, std::string> texts_by_epoch;
  replay_cluster_logs(disks, [&](const ReplayedRecord& record) {
    if (const auto payload = parse_log_payload(record.payload))
      texts_by_epoch[payload->account_epoch] += to_text(payload->stream_bytes);
  });
  std::string text;
  for (const auto& [epoch, epoch_text] : texts_by_epoch) text += epoch_text;
  EXPECT_EQ(text, expected_text_);
  EXPECT_GE(texts_by_epoch.size(), 6);
}

}  // namespace
}  // namespace hst::server
