#include "endpoint/delay_signal.h"

#include <gtest/gtest.h>

namespace hst::core {
namespace {

class DelaySignalTest : public testing::Test {
 protected:
  void run_round(Duration duration, Duration wait) {
    signal.add_wait(wait);
    signal.finish_round(now += duration);
  }
  void run_idle_rounds(Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time;) run_round(100us, 0s);
  }
  Duration get_delay() const { return signal.get_delay(now); }

  DelaySignal signal;
  TimePoint now{1h};
};

TEST_F(DelaySignalTest, OnePauseIsNoDelay) {
  run_round(20s, 20s);
  EXPECT_EQ(get_delay(), 0s);
}

TEST_F(DelaySignalTest, BacklogOfTwoRoundsIsADelayUntilItEnds) {
  run_round(300ms, 300ms);
  run_round(3ms, 290ms);
  EXPECT_EQ(get_delay(), 290ms);
  run_idle_rounds(500ms);
  EXPECT_EQ(get_delay(), 0s);
}

TEST_F(DelaySignalTest, PromptRoundsBetweenWaitsForACoreDoNotHideThem) {
  constexpr Duration kCoreWait = 300ms;
  for (int wait_count = 0; wait_count < 20; ++wait_count) {
    run_round(kCoreWait, kCoreWait);
    run_idle_rounds(3ms);
  }
  EXPECT_GT(get_delay(), kCoreWait / 2);
  EXPECT_LE(get_delay(), kCoreWait);
}

TEST_F(DelaySignalTest, ShortWaitsAreNoDelay) {
  for (int round = 0; round < 100; ++round) run_round(1ms, 1ms);
  EXPECT_EQ(get_delay(), 0s);
}

TEST_F(DelaySignalTest, DelayGrowsWhileASmallSocketOverflows) {
  for (int round = 0; round < 100; ++round) {
    signal.add_overflow();
    run_round(2ms, 2ms);
  }
  EXPECT_GT(get_delay(), 50ms);
  EXPECT_LT(get_delay(), 200ms);
}

}  // namespace
}  // namespace hst::core
