#include "tests/unit/feed/feed_harness.h"

namespace hst {
namespace {

using namespace std::chrono_literals;

TEST(SlowLinkTest, RetriesDoNotMultiplyTheTraffic) {
  FeedHarness harness(/*has_replication=*/true);
  for (int index = 0; index < 10; ++index) harness.commit_orders("a", "alice", std::string(8000, 'x'));
  harness.start_consumer();
  harness.run_for(1s);
  ASSERT_TRUE(harness.reader->is_caught_up());
  const std::size_t backlog_size = std::exchange(harness.received_size, 0);

  harness.max_transfer_size = 2000;  // 10 Mbit/s for the three nodes.
  harness.start_consumer();
  harness.run_for(15s);
  EXPECT_TRUE(harness.reader->is_caught_up());
  EXPECT_LT(harness.received_size, backlog_size * 3 / 2);
}

}  // namespace
}  // namespace hst
