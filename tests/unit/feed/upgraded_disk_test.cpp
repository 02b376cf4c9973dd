// Disks that an earlier release wrote, which has exchanged no history with its partners.
#include <gtest/gtest-spi.h>

#include "tests/unit/feed/feed_harness.h"

namespace hst {
namespace {

// It shows an open defect, and fails once that is fixed.
TEST(ExpectedFailureTest, FeedIsCompleteWithoutOneNodeBeforeTheHistoryExchange) {
  FeedHarness feed(/*has_replication=*/true);
  for (auto& [name, node] : feed.nodes) node.group->save_peer_history({});
  feed.commit_orders("a", "alice", "v");
  feed.nodes.at("c").is_paused = true;
  feed.start_consumer();
  feed.run_for(std::chrono::seconds{5});
  EXPECT_EQ(feed.received["alice"], "v");
  EXPECT_THAT(feed.reader->get_status().blockers,
              testing::Contains(testing::HasSubstr("unreachable nodes c")));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(feed.reader->is_caught_up()), "is_caught_up");
}

}  // namespace
}  // namespace hst
