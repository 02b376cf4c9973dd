#include <gmock/gmock.h>

#include "handoff/credit.h"
#include "peer/offer_queue.h"

namespace hst::core {
namespace {

constexpr Duration kClientRtt = 30ms;

// A server that always has handoffs waiting.
class HandoffCreditTest : public testing::Test {
 protected:
  // Returns the number of handoffs that start within `duration`, with one iteration in each `interval`.
  int count_starts(Duration duration, Duration interval = 1ms) {
    int count = 0;
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += interval) {
      credit_.advance_time(now_, queue_delay_);
      for (; credit_.is_available(); ++count) {
        credit_.take_credit();
        credit_.add_rtt_sample(kClientRtt, kClientRtt + path_delay_);
      }
      EXPECT_GT(credit_.get_deadline(), now_);
      EXPECT_LE(credit_.get_deadline(), now_ + 5ms);
    }
    return count;
  }

  TimePoint now_{1h};
  Duration queue_delay_{};
  Duration path_delay_{};
  HandoffCredit credit_;
};

TEST_F(HandoffCreditTest, RateDoublesWhileNoQueueForms) {
  const int first_count = count_starts(140ms);
  EXPECT_NEAR(first_count, 400, 20);
  EXPECT_NEAR(count_starts(140ms), 2 * first_count, 20);
}

TEST_F(HandoffCreditTest, RateFallsInProportionToAQueueAtTheServerOrOnThePath) {
  for (Duration* delay : {&queue_delay_, &path_delay_}) {
    credit_ = {};
    count_starts(1ms);
    *delay = 40ms;
    count_starts(100ms);
    EXPECT_NEAR(count_starts(1s), 2000 / 4, 40);
    *delay = 0s;
  }
}

TEST_F(HandoffCreditTest, EarlierDelayLowersNoRate) {
  queue_delay_ = 200ms;
  EXPECT_GE(count_starts(100ms), 200);
}

TEST_F(HandoffCreditTest, HandoffsContinueAtAnyDelay) {
  count_starts(1ms);
  queue_delay_ = 1h;
  EXPECT_EQ(count_starts(1s), 200);
}

TEST_F(HandoffCreditTest, ServerThatWaitsForACoreDoesNotCatchUp) { EXPECT_LT(count_starts(1s, 100ms), 120); }

TEST_F(HandoffCreditTest, CallerThatDoesNotWaitLeavesNoDebt) {
  credit_.advance_time(now_, {});
  for (int index = 0; index < 1000; ++index) credit_.take_credit();
  credit_.advance_time(credit_.get_deadline(), {});
  EXPECT_TRUE(credit_.is_available());
}

TEST_F(HandoffCreditTest, LaterDrainStartsWithTheInitialRate) {
  const int first_count = count_starts(100ms);
  count_starts(500ms);
  path_delay_ = 250ms;
  count_starts(100ms);
  EXPECT_GT(credit_.get_path_delay(), 200ms);
  path_delay_ = 0s;
  for (const TimePoint end_time = now_ + 2s; now_ < end_time; now_ += 5ms) credit_.advance_time(now_, {});
  EXPECT_EQ(count_starts(100ms), first_count);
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

}  // namespace
}  // namespace hst::core
