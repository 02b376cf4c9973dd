// A cursor in a log whose remaining entries have expired with its seal.
#include <gtest/gtest-spi.h>

#include "tests/unit/feed/feed_harness.h"

namespace hst {
namespace {

using namespace std::chrono_literals;

TEST(ExpiredEndTest, BlocksOnlyIfARecordIsUnread) {
  for (const bool has_unread_record : {false, true}) {
    FeedHarness harness(/*has_replication=*/true);
    harness.limit_retention();
    const Incarnation log = harness.nodes.at("a").get_source().get_incarnation();
    harness.commit_orders("a", "alice", "v", /*is_copied=*/false);
    harness.start_consumer();
    harness.run_for(1s);
    const FeedCursor cursor = harness.reader->get_cursor();
    if (has_unread_record) harness.commit_orders("a", "alice", "w", /*is_copied=*/false);
    harness.commit_snapshot("a", /*is_copied=*/false);
    harness.restart_node("a");
    harness.nodes.at("a").group->save_end_position(log, harness.end_positions[log]);
    for (int index = 0; index < 50; ++index) harness.commit_snapshot("a", /*is_copied=*/false);
    const Incarnation empty_log = harness.nodes.at("a").get_source().get_incarnation();
    harness.restart_node("a");
    harness.nodes.at("a").group->save_end_position(empty_log, 0);
    harness.start_consumer({.cursor = cursor});
    harness.run_for(1s);
    EXPECT_EQ(harness.reader->get_cursor().positions.at(log).is_complete, !has_unread_record);
    EXPECT_EQ(harness.reader->is_caught_up(), !has_unread_record);
    EXPECT_FALSE(harness.reader->get_status().has_skipped_records);
  }
}

// It shows an open defect, and fails once that is fixed.
TEST(ExpectedFailureTest, CurrentCursorPassesTheExpiredLastEntryOfASingleCopy) {
  FeedHarness harness(/*has_replication=*/false);
  FeedHarness::Node& node = harness.nodes.at("a");
  harness.commit_orders("a", "alice", "v");
  harness.start_consumer();
  harness.run_for(1s);
  node.session->announce_last_record();
  harness.run_for(100ms);
  node.log->close();
  node.config.retention_age = 1min;
  node.now += 1h;
  harness.restart_node("a");
  for (int step = 0; step < 100; ++step) node.advance_time(100ms);
  harness.restart_consumer();
  harness.run_for(1s);
  EXPECT_EQ(harness.received["alice"], "v");
  EXPECT_THAT(harness.reader->get_status().blockers,
              testing::ElementsAre(testing::HasSubstr("retention has removed entry")));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(harness.reader->is_caught_up()), "is_caught_up");
}

}  // namespace
}  // namespace hst
