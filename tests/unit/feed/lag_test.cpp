// The reported lag is never below the true one.
#include "feed/consumer_file.h"
#include "tests/unit/feed/feed_harness.h"

namespace hst {
namespace {

using namespace std::chrono_literals;

struct FeedLagTest : testing::Test, FeedHarness {
  FeedLagTest() : FeedHarness(/*has_replication=*/true) {
    commit_clock_offset = node.disk.get_time().time_since_epoch();
    commit_orders("a", "alice", "v");
    start_consumer({.name = "engine"});
    run_for(3s);
  }

  Duration get_lag() { return node.consumers.list_consumers(node.disk.get_time()).at(0).lag; }

  Node& node = nodes.at("a");
};

TEST_F(FeedLagTest, StaleInventoryDoesNotResetTheLagOfASlowConsumer) {
  ASSERT_LE(get_lag(), 1s);
  commit_orders("a", "alice", "w");
  now += 20s;
  for (auto& [name, member] : nodes) member.advance_time(20s);
  run_for(5ms);
  ASSERT_EQ(received["alice"], "v");
  EXPECT_GE(get_lag(), 20s);
  run_for(2s);
  EXPECT_LE(get_lag(), 1s);
}

TEST_F(FeedLagTest, GrowsWhileUnreachableNodesCanCommitAlone) {
  reader->set_controller_reachable(false);
  run_for(5s);
  EXPECT_LE(get_lag(), 1s);
  for (const char* name : {"b", "c"}) {
    nodes.at(name).is_paused = true;
    disconnect_node(name);
  }
  run_for(20s);
  EXPECT_GE(get_lag(), 20s);
}

TEST_F(FeedLagTest, NodeThatHasNotSeenABlockedConsumerDoesNotStartAtZero) {
  node.session.reset();
  node.consumers = {};
  start_consumer({.cursor = {{{kLog, {.entry_index = 3}}}}, .name = "engine"});
  for (const Duration duration : {Duration{5ms}, Duration{2s}}) {
    run_for(duration);
    EXPECT_EQ(get_lag(), node.disk.get_time() - SystemTime{});
  }
}

TEST_F(FeedLagTest, StoppedConsumerOutlastsARestartOfTheNode) {
  node.session.reset();
  feed::ConsumerFile(node.disk).save_consumers(node.consumers.take_unsaved_consumers().value());
  restart_node("a");
  node.advance_time(20s);
  node.consumers = {};
  node.consumers.restore_consumers(feed::ConsumerFile(node.disk).load_consumers());
  EXPECT_GE(get_lag(), 20s);
  EXPECT_LE(get_lag(), 22s);
}

TEST(ConsumerTableTest, UnnamedConsumersHaveTheLargestOfTheirLags) {
  feed::ConsumerTable table;
  const SystemTime now{1h};
  for (const Duration lag : {20s, 1s}) table.set_read_time(table.add_connection(""), now - lag);
  EXPECT_EQ(table.list_consumers(now).at(0).lag, 20s);
}

}  // namespace
}  // namespace hst
