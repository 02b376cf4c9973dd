// The loss estimate, the redundancy budget and the timeout.
#include <gtest/gtest.h>

#include <random>

#include "loss_recovery/loss_estimator.h"
#include "loss_recovery/redundancy_budget.h"
#include "loss_recovery/shared_loss.h"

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

TEST_F(LossEstimatorTest, QuietPathFollowsTheStartAndTheEndOfSharedLoss) {
  add_packets(20, 0, 100ms);
  estimator_.set_prior(0.3);
  EXPECT_NEAR(estimator_.get_rate(), 0.3, 0.001);
  add_packets(20, 0.3, 100ms);
  estimator_.set_prior(0);
  EXPECT_EQ(estimator_.get_rate(), 0);
}

TEST(SharedLossTest, AlertsOnceAndIgnoresGapsFromBeforeTheEndOfTheLoss) {
  SharedLoss loss;
  TimePoint now;
  const auto add_packets = [&](int count, int lost_count_in_ten) {
    for (int index = 0; index < count; ++index, now += 1ms)
      loss.add_packet(now, now, index % 10 < lost_count_in_ten);
  };
  add_packets(1000, 0);
  EXPECT_EQ(loss.get_alert_number(), 0);
  add_packets(1000, 3);
  EXPECT_EQ(loss.get_alert_number(), 1);
  const TimePoint end_time = now;
  add_packets(100, 0);
  loss.add_packet(now, end_time, /*is_lost=*/true);
  EXPECT_EQ(loss.get_rate(), 0);
}

TEST(CongestionDetectorTest, DetectsOnlyLossThatPrefersTheLastPacket) {
  for (const double last_lost_probability : {0.5, 0.9}) {
    std::mt19937 random{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test must be repeatable.
    CongestionDetector detector;
    int detection_count = 0;
    for (int index = 0; index < 10'000; ++index) {
      const bool is_last_lost = std::bernoulli_distribution(last_lost_probability)(random);
      detection_count += detector.add_trains({}, {!is_last_lost, is_last_lost});
    }
    EXPECT_NEAR(detection_count, last_lost_probability > 0.5 ? 300 : 0,
                last_lost_probability > 0.5 ? 100 : 0);
  }
}

TEST(RedundancyBudgetTest, CopiesRiseWithLossAndFallWithQueueDelayAndMessageRate) {
  struct TestCase {
    const char* name;
    RedundancyBudget::Conditions conditions;
    int expected_copy_count;
    bool expected_attached_copies;
  };
  const TestCase test_cases[] = {
      {"clean", {0, 30ms, 0ms, 1}, 0, false},
      {"1% between servers", {0.01, 300us}, 0, false},
      {"1%", {0.01, 30ms}, 1, false},
      {"1%, overloaded", {0.01, 30ms, 6ms}, 0, true},
      {"30% between servers", {0.3, 300us}, 1, true},
      {"30%", {0.3, 30ms}, 3, true},
      {"30%, overloaded", {0.3, 30ms, 6ms}, 1, true},
      {"30%, far behind", {0.3, 30ms, 100ms}, 0, true},
      {"30%, quiet", {0.3, 30ms, 0ms, 1}, 5, true},
      {"30%, quiet, overloaded", {0.3, 30ms, 6ms, 1}, 3, true},
      {"30% between servers, overloaded", {0.3, 300us, 6ms, 100, true}, 0, true},
      {"30%, quiet, far behind", {0.3, 30ms, 50ms, 1}, 0, true},
      {"outage", {1, 30ms}, 3, true},
  };
  for (const TestCase& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    const RedundancyBudget budget(test_case.conditions);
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
