// The loss estimate, the redundancy budget and the timeout.
#include <gtest/gtest.h>

#include <random>

#include "loss_recovery/loss_estimator.h"
#include "loss_recovery/redundancy_budget.h"

namespace hst::core {
namespace {

class LossEstimatorTest : public testing::Test {
 protected:
  void add_packets(int count, double loss_probability, Duration interval = 1ms) {
    for (int index = 0; index < count; ++index)
      estimator_.add_packet(now_ += interval, std::bernoulli_distribution(loss_probability)(random_));
  }

  std::mt19937 random_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test must be repeatable.
  TimePoint now_;
  LossEstimator estimator_;
};

TEST_F(LossEstimatorTest, FollowsTheStartAndTheEndOfHeavyLossWithinAHundredPackets) {
  add_packets(10'000, 0);
  add_packets(100, 0.3);
  EXPECT_GT(estimator_.get_rate(), 0.2);
  add_packets(5000, 0.3);
  EXPECT_NEAR(estimator_.get_rate(), 0.3, 0.05);
  add_packets(100, 0);
  EXPECT_LT(estimator_.get_rate(), 0.05);
}

TEST_F(LossEstimatorTest, ResolvesALowRate) {
  add_packets(20'000, 0.002, 200us);
  EXPECT_NEAR(estimator_.get_rate(), 0.002, 0.001);
}

TEST_F(LossEstimatorTest, ReorderingIsNotLoss) {
  for (int index = 0; index < 100; ++index) {
    estimator_.add_packet(now_, /*is_lost=*/true);
    estimator_.add_packet(now_, /*is_lost=*/false);
    estimator_.add_reordered_packet();
  }
  EXPECT_EQ(estimator_.get_rate(), 0);
}

TEST_F(LossEstimatorTest, PriorDecidesOnlyForAQuietPath) {
  estimator_.set_prior(0.01);
  add_packets(1000, 0, 1s);
  EXPECT_NEAR(estimator_.get_rate(), 0.01, 0.001);
  add_packets(10'000, 0);
  EXPECT_LT(estimator_.get_rate(), 0.001);
  add_packets(100, 0.3);
  EXPECT_GT(estimator_.get_rate(), 0.2);
}

TEST(RedundancyBudgetTest, CopiesRiseWithLossAndFallWithQueueDelay) {
  struct TestCase {
    const char* name;
    double loss_rate;
    Duration retransmission_delay;
    Duration queue_delay;
    int expected_copy_count;
    bool expected_attached_copies;
  };
  const TestCase test_cases[] = {
      {"clean", 0, 33ms, 0ms, 0, false},
      {"1% between servers", 0.01, 3ms, 0ms, 0, false},
      {"1%", 0.01, 33ms, 0ms, 1, false},
      {"1%, overloaded", 0.01, 33ms, 6ms, 0, true},
      {"30%", 0.3, 33ms, 0ms, 3, true},
      {"30%, overloaded", 0.3, 33ms, 6ms, 1, true},
      {"30%, far behind", 0.3, 33ms, 100ms, 0, true},
      {"outage", 1, 33ms, 0ms, 3, true},
  };
  for (const TestCase& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    const RedundancyBudget budget(test_case.loss_rate, test_case.retransmission_delay, test_case.queue_delay);
    EXPECT_EQ(budget.get_copy_count(), test_case.expected_copy_count);
    EXPECT_EQ(budget.needs_attached_copies(), test_case.expected_attached_copies);
  }
}

TEST(RetransmissionTimeoutTest, BacksOffAfterFourTimeouts) {
  const RetransmissionTimeout timeout{
      .rtt = 30ms, .rtt_deviation = 2ms, .answer_delay = 2ms, .queue_delay = 5ms};
  EXPECT_EQ(timeout.get_initial(), 50ms);
  EXPECT_EQ(timeout.get_interval(199ms), 50ms);
  EXPECT_FALSE(timeout.is_backing_off(199ms));
  EXPECT_TRUE(timeout.is_backing_off(200ms));
  EXPECT_EQ(timeout.get_interval(1s), 250ms);
  EXPECT_EQ(timeout.get_interval(1h), RetransmissionTimeout::kMaxBackoff);
}

}  // namespace
}  // namespace hst::core
