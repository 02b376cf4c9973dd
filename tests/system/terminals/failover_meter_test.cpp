#include "loadtest/terminals/failover_meter.h"

#include <gtest/gtest.h>

namespace hst::terminals {
namespace {

using namespace std::chrono_literals;

struct FailoverMeterTest : testing::Test {
  LatencyHistogram delays;
  FailoverMeter meter{delays, [](const FailoverMeter::Outage&) {}};
};

TEST_F(FailoverMeterTest, SampleIsTheWorstOrderBetweenTheFailureAndTheRecovery) {
  meter.add_answer(TimePoint{0s}, 9s);
  meter.handle_failure({}, {}, TimePoint{10s});
  meter.handle_recovery(TimePoint{11s});
  meter.add_answer(TimePoint{10s}, 2s);
  meter.add_answer(TimePoint{11s}, 1s);
  meter.add_answer(TimePoint{12s}, 9s);
  meter.flush();
  EXPECT_EQ(delays.get_count(), 1);
  EXPECT_EQ(delays.get_max(), 2s);
}

TEST_F(FailoverMeterTest, LostReplyCountsUntilTheRecovery) {
  meter.handle_failure({}, {}, TimePoint{10s});
  meter.handle_recovery(TimePoint{41s});
  meter.flush();
  EXPECT_EQ(delays.get_max(), 31s);
}

TEST_F(FailoverMeterTest, IdleTerminalHasNoSampleAndOneWithoutARecoveryAnInfiniteOne) {
  meter.handle_failure({}, {}, std::nullopt);
  meter.handle_recovery(TimePoint{1s});
  meter.handle_failure({}, {}, TimePoint{2s});
  EXPECT_EQ(delays.get_count(), 0);
  meter.flush();
  EXPECT_EQ(delays.get_count(), 1);
  EXPECT_EQ(delays.get_max(), std::nullopt);
}

}  // namespace
}  // namespace hst::terminals
