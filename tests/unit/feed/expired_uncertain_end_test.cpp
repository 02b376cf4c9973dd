// With one copy, the entry that marks an uncertain end expires with its log.
#include <gtest/gtest-spi.h>

#include "tests/unit/feed/feed_harness.h"

namespace hst {
namespace {

// It shows an open defect, and fails once that is fixed.
TEST(ExpectedFailureTest, CursorOneEntryBeyondAnExpiredRestoredEndBlocks) {
  using namespace std::chrono_literals;
  FeedHarness harness(/*has_replication=*/false);
  harness.limit_retention();
  FeedHarness::Node& node = harness.nodes.at("a");
  harness.commit_orders("a", "alice", "v");
  const Incarnation log = node.get_source().get_incarnation();
  const sim::MemoryDisk::Snapshot snapshot = node.disk.take_snapshot();
  harness.commit_orders("a", "alice", "w");
  harness.start_consumer();
  harness.run_for(1s);
  harness.commit_orders("a", "alice", "x");
  harness.disconnect_node("a");
  node.log.reset();
  node.disk.restore_snapshot(snapshot);
  harness.restart_node("a");
  const auto has_expired = [&] {
    return std::ranges::any_of(node.get_source().list_logs(),
                               [&](const storage::LogDescription& description) {
                                 return description.log == log && description.ranges.empty();
                               });
  };
  for (int index = 0; index < 50 && !has_expired(); ++index) harness.commit_orders("a", "bob", "y");
  ASSERT_TRUE(has_expired());
  harness.restart_consumer();
  harness.run_for(2s);
  ASSERT_EQ(harness.received["alice"], "vw");
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(harness.reader->is_caught_up()), "is_caught_up");
}

}  // namespace
}  // namespace hst
