#include "connection/batch_pacer.h"

#include <gtest/gtest.h>

namespace hst::core {
namespace {

constexpr std::size_t kOrderSize = 400;

class BatchPacerTest : public testing::Test {
 protected:
  // Offers one second of orders from `connection_count` connections in turn. Commits take no time.
  int count_batches(Duration order_interval, int connection_count) {
    int batch_count = 0;
    for (int index = 0; index < 1s / order_interval; ++index, now += order_interval) {
      pacer.handle_input(ConnectionId{static_cast<std::uint64_t>(index % connection_count)});
      if (now < pacer.get_submit_time(kOrderSize, 0)) continue;
      pacer.handle_submission(now, kOrderSize);
      ++batch_count;
    }
    return batch_count;
  }

  BatchPacer pacer{std::nullopt};
  TimePoint now{1h};
};

TEST_F(BatchPacerTest, BusyConnectionsShareABoundedNumberOfCommits) {
  EXPECT_NEAR(count_batches(50us, 2), 800, 10);
  EXPECT_LE(pacer.get_pause_end_time(0), now + 1250us);
}

TEST_F(BatchPacerTest, SoleConnectionAndLowRatesNeverWait) {
  EXPECT_EQ(count_batches(50us, 1), 20'000);
  EXPECT_EQ(count_batches(2ms, 100), 500);
}

TEST_F(BatchPacerTest, BurstAfterAPauseDoesNotWait) {
  count_batches(50us, 2);
  now += 20ms;
  for (std::uint64_t index = 0; index < 8; ++index) {
    pacer.handle_input(ConnectionId{index + 10});
    EXPECT_LE(pacer.get_submit_time(kOrderSize, 0), now);
    pacer.handle_submission(now, kOrderSize);
  }
  EXPECT_GT(pacer.get_submit_time(kOrderSize, 0), now);
}

TEST_F(BatchPacerTest, SlowCommitsPauseTheInputOnlyAfterABatchOfSeveralConnections) {
  constexpr std::size_t kUncommittedCount = 3;
  pacer.handle_input(ConnectionId{1});
  pacer.handle_submission(now, kOrderSize);
  EXPECT_LE(pacer.get_pause_end_time(kUncommittedCount), now);

  for (const std::uint64_t connection : {2, 3}) pacer.handle_input(ConnectionId{connection});
  pacer.handle_submission(now, kOrderSize);
  EXPECT_EQ(pacer.get_pause_end_time(kUncommittedCount), now + 3ms);
  EXPECT_EQ(pacer.get_submit_time(kOrderSize, kUncommittedCount), now + 3ms);
  EXPECT_LE(pacer.get_pause_end_time(0), now);
}

TEST_F(BatchPacerTest, HandoffEndsThePauseForItselfAndTheNextOrders) {
  count_batches(50us, 2);
  pacer.handle_submission(now, kOrderSize);
  ASSERT_GT(pacer.get_pause_end_time(0), now);
  pacer.expedite_batch();
  EXPECT_LE(pacer.get_submit_time(kOrderSize, 1), now);
  pacer.handle_submission(now, kOrderSize);
  EXPECT_LE(pacer.get_pause_end_time(0), now);
}

}  // namespace
}  // namespace hst::core
