#include <gmock/gmock.h>

#include <deque>

#include "handoff/credit.h"
#include "peer/offer_queue.h"

namespace hst::core {
namespace {

// A target that always has offers waiting.
class HandoffCreditTest : public testing::Test {
 protected:
  void advance_time(Duration duration) { credit_.advance_time(now_ += duration); }

  // Returns the number of grants.
  std::size_t grant_available_credit(Duration client_rtt) {
    std::size_t count = 0;
    for (; credit_.is_available(); ++count)
      credit_.grant_credit(handles_.emplace_back(++last_handle_value_), client_rtt);
    return count;
  }

  // Completes the granted handoffs, and returns how many others their credit has started.
  std::size_t run_round(Duration queue_delay) {
    advance_time(kClientRtt);
    for (const ConnectionHandle handle : handles_) credit_.handle_client_packet(handle);
    advance_time(kClientRtt + queue_delay);
    for (const ConnectionHandle handle : std::exchange(handles_, {})) {
      credit_.complete_handoff(handle, kClientRtt + queue_delay);
      grant_available_credit(kClientRtt);
    }
    return handles_.size();
  }

  static constexpr Duration kClientRtt = 20ms;
  static constexpr std::size_t kInitialCount = 250;  // 5,000 handoffs/s of 50 ms each.

  HandoffCredit credit_;
  TimePoint now_;
  std::deque<ConnectionHandle> handles_;
  std::uint64_t last_handle_value_ = 0;
};

TEST_F(HandoffCreditTest, DistantClientsStartAtTheSameRate) {
  EXPECT_NEAR(grant_available_credit(kClientRtt), kInitialCount, 1);
  for (const ConnectionHandle handle : handles_) credit_.remove_handoff(handle);
  EXPECT_NEAR(grant_available_credit(245ms), 10 * kInitialCount, 1);
}

TEST_F(HandoffCreditTest, SilentClientHoldsNoCreditOnceItsAnswerIsOverdue) {
  grant_available_credit(kClientRtt);
  EXPECT_EQ(credit_.get_deadline(), now_ + 30ms);
  advance_time(30ms);
  EXPECT_NEAR(grant_available_credit(kClientRtt), kInitialCount, 1);
}

TEST_F(HandoffCreditTest, ClientIsNotSilentWhileOthersAnswerAsLate) {
  grant_available_credit(kClientRtt);
  advance_time(200ms);
  for (const ConnectionHandle handle : handles_) credit_.handle_client_packet(handle);
  EXPECT_FALSE(credit_.is_available());
  for (const ConnectionHandle handle : handles_) credit_.remove_handoff(handle);
  grant_available_credit(kClientRtt);
  advance_time(200ms);
  EXPECT_FALSE(credit_.is_available());
}

TEST_F(HandoffCreditTest, ClientIsNotSilentWhileTheTargetIsOverloaded) {
  while (credit_.is_available())
    credit_.grant_credit(ConnectionHandle{++last_handle_value_}, kClientRtt, /*local_queue_delay=*/50ms);
  advance_time(200ms);
  EXPECT_FALSE(credit_.is_available());
  advance_time(50ms);
  EXPECT_TRUE(credit_.is_available());
}

TEST_F(HandoffCreditTest, PausedSourceReturnsItsCredit) {
  grant_available_credit(kClientRtt);
  for (const ConnectionHandle handle : handles_) credit_.handle_client_packet(handle);
  advance_time(400ms);
  EXPECT_FALSE(credit_.is_available());
  advance_time(200ms);
  EXPECT_NEAR(grant_available_credit(kClientRtt), kInitialCount, 1);
}

TEST_F(HandoffCreditTest, LimitFollowsTheQueueDelay) {
  grant_available_credit(kClientRtt);
  EXPECT_NEAR(run_round(0ms), 1.5 * kInitialCount, 2);
  EXPECT_EQ(credit_.get_queue_delay(), 0s);
  // The average needs six samples to exceed its threshold.
  EXPECT_NEAR(run_round(250ms), 0.75 * kInitialCount + 6, 2);
  for (int round = 0; round < 10; ++round) run_round(250ms);
  EXPECT_EQ(run_round(250ms), 125);
  EXPECT_GT(credit_.get_queue_delay(), 225ms);
  for (int round = 0; round < 10; ++round) run_round(0ms);
  EXPECT_GT(run_round(0ms), kInitialCount);
}

TEST_F(HandoffCreditTest, LaterDrainStartsWithTheInitialLimit) {
  grant_available_credit(kClientRtt);
  for (int round = 0; round < 10; ++round) run_round(250ms);
  advance_time(1s);
  EXPECT_NEAR(grant_available_credit(kClientRtt), kInitialCount, 1);
  EXPECT_EQ(credit_.get_queue_delay(), 0s);
}

TEST(OfferQueueTest, LinksTakeTurnsAndRemovedOffersAreSkipped) {
  OfferQueue queue;
  // The first digit of a connection ID is its link.
  for (const std::uint64_t id : {11, 12, 13, 14, 11, 21, 31, 32})
    queue.push_offer({ConnectionHandle{id / 10}, {ConnectionId{id}, Epoch{2}}, {}});
  queue.remove_offer({ConnectionId{12}, Epoch{2}});
  queue.remove_offer({ConnectionId{13}, Epoch{3}});
  queue.remove_link(ConnectionHandle{3});
  std::vector<std::uint64_t> ids;
  while (!queue.is_empty()) ids.push_back(queue.pop_offer().attempt.connection.get_value());
  EXPECT_THAT(ids, testing::ElementsAre(11, 21, 13, 14));
}

// In the first second of a backlog, at a target without credit whose loop runs once per `iteration_interval`.
int count_accepted_offers(Duration iteration_interval) {
  BacklogTimer timer;
  timer.start({});
  int offer_count = 0;
  for (TimePoint now; now <= TimePoint{1s}; now += iteration_interval) {
    for (; now >= timer.get_deadline(); ++offer_count) timer.handle_accepted_offer(now);
  }
  return offer_count;
}

TEST(BacklogTimerTest, MinimumRateFallsOnlyWhileTheTargetWaitsForACore) {
  EXPECT_NEAR(count_accepted_offers(100us), 750, 1);
  EXPECT_NEAR(count_accepted_offers(10ms), 750, 1);
  EXPECT_NEAR(count_accepted_offers(100ms), 160, 10);
}

}  // namespace
}  // namespace hst::core
