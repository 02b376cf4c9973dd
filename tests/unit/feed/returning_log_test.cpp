// Nodes that return after a consumer has skipped their records.
#include "tests/unit/feed/feed_harness.h"

namespace hst {
namespace {

using namespace std::chrono_literals;

// The parameter tells whether the logs are replicated. Alice has moved from a over b to c.
struct ReturningLogTest : testing::TestWithParam<bool>, FeedHarness {
  ReturningLogTest() : FeedHarness(GetParam()) {
    limit_retention();
    commit_orders("a", "bob", "x", /*is_copied=*/false);
    for (const std::string& name : names) commit_orders(name, "alice", name, /*is_copied=*/false);
    set_paused(true);
    start_consumer({.skip_missing_records = true});
    run_for(5s);
  }

  void set_paused(bool is_paused) { nodes.at("a").is_paused = nodes.at("b").is_paused = is_paused; }
};
INSTANTIATE_TEST_SUITE_P(, ReturningLogTest, testing::Bool(),
                         [](const auto& test) { return test.param ? "Replicated" : "OneCopy"; });

TEST_P(ReturningLogTest, OnlyTheOvertakenRecordsAreDropped) {
  ASSERT_EQ(received["alice"], "c");
  set_paused(false);
  commit_orders("a", "alice", "d", /*is_copied=*/false);
  restart_consumer();
  run_for(2s);
  EXPECT_EQ(received["alice"], "cd");
  EXPECT_EQ(received["bob"], "x");
  EXPECT_TRUE(reader->is_caught_up());
  EXPECT_TRUE(reader->get_status().has_skipped_records);
  EXPECT_THAT(format_feed_cursor(reader->get_cursor()), testing::Not(testing::HasSubstr("^")));
}

TEST_P(ReturningLogTest, OrderHoldsAfterTheExpiryOfTheOvertakingRecords) {
  for (int index = 0; index < 50; ++index) {
    commit_orders("c", "carol", "y", /*is_copied=*/false);
    run_for(200ms);
  }
  set_paused(false);
  restart_consumer();
  run_for(2s);
  EXPECT_EQ(received["alice"], "c");
  EXPECT_EQ(received["bob"], "x");
  EXPECT_TRUE(reader->is_caught_up());
  restart_consumer({.skip_missing_records = true});
  run_for(2s);
  EXPECT_EQ(received["alice"], "c");
  EXPECT_EQ(received["bob"], "x");
  EXPECT_TRUE(reader->is_caught_up());
}

TEST_P(ReturningLogTest, OrderHoldsWhileTheNodeOfTheOvertakingRecordsIsDown) {
  set_paused(false);
  nodes.at("c").is_paused = true;
  restart_consumer({.skip_missing_records = true});
  run_for(5s);
  EXPECT_EQ(received["alice"], "c");
  EXPECT_EQ(received["bob"], "x");
}

TEST_P(ReturningLogTest, ConnectionsWithoutAMissingPredecessorDoNotEnlargeTheCursor) {
  for (int index = 0; index < 10; ++index)
    commit_orders("c", std::to_string(index), "yz", /*is_copied=*/false);
  run_for(2s);
  EXPECT_EQ(received["9"], "yz");
  EXPECT_EQ(std::ranges::count(format_feed_cursor(reader->get_cursor()), '^'), 1);
}

}  // namespace
}  // namespace hst
