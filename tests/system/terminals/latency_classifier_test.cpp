#include "loadtest/terminals/latency_classifier.h"

#include <gtest/gtest.h>

namespace hst::terminals {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRtt = 30ms;

class LatencyClassifierTest : public testing::Test {
 protected:
  void add_order(Duration scheduled_time, Duration excess_latency) {
    classifier.add_order(TimePoint{scheduled_time}, excess_latency,
                         TimePoint{scheduled_time + kRtt + excess_latency}, kRtt);
  }
  void add_handoff(std::uint64_t epoch, Duration prepare_time, Duration finish_time,
                   bool is_committed = true) {
    classifier.begin_handoff(Epoch{epoch}, false, TimePoint{prepare_time}, kRtt);
    classifier.finish_handoff(Epoch{epoch}, is_committed, TimePoint{finish_time});
  }

  report::ClassResult result;
  std::map<TimePoint, Duration> delays_by_begin_time;
  LatencyClassifier classifier{result, TimePoint{0ms}, [this](TimePoint begin_time, Duration delay) {
                                 delays_by_begin_time[begin_time] = delay;
                               }};
};

TEST_F(LatencyClassifierTest, TheWindowLastsFromOneRttBeforePrepareUntil100MsAfterTheOutcome) {
  add_order(930ms, 9ms);  // Answered at 969 ms.
  add_order(934ms, 7ms);  // Answered at 971 ms.
  add_handoff(2, 1000ms, 1060ms);
  add_order(1159ms, 5ms);
  add_order(1161ms, 8ms);
  classifier.flush();
  EXPECT_EQ(result.handoff_delay.get_count(), 1);
  EXPECT_EQ(result.handoff_delay.get_max(), 7ms);
  EXPECT_EQ(result.background_latency.get_count(), 2);
  EXPECT_GE(result.background_latency.get_percentile(0), 8ms);
}

TEST_F(LatencyClassifierTest, AnOrderCountsForEachOverlappingHandoff) {
  add_handoff(2, 1000ms, 1060ms);
  add_handoff(3, 1061ms, 1120ms);
  add_order(1100ms, 400ms);
  add_order(1200ms, 500ms);
  classifier.flush();
  LatencyHistogram expected;
  expected.record(400ms);
  expected.record(500ms);
  EXPECT_EQ(result.handoff_delay, expected);
  EXPECT_EQ(result.background_latency.get_count(), 0);
}

TEST_F(LatencyClassifierTest, ARetryExtendsTheWindowOfTheAbortedAttempt) {
  add_handoff(2, 1000ms, 1060ms, false);
  add_order(1040ms, 9ms);
  add_handoff(3, 1150ms, 1210ms);
  add_order(1300ms, 1ms);
  classifier.flush();
  EXPECT_EQ(result.handoff_delay.get_count(), 1);
  EXPECT_EQ(result.handoff_delay.get_max(), 9ms);
  EXPECT_EQ(delays_by_begin_time.at(TimePoint{1000ms}), 9ms);
  EXPECT_EQ(result.background_latency.get_count(), 0);
}

TEST_F(LatencyClassifierTest, AnUnansweredOrderMakesTheDelayInfinite) {
  classifier.begin_handoff(Epoch{2}, false, TimePoint{1s}, kRtt);
  add_order(1s, 1ms);
  classifier.add_order(TimePoint{2s}, kInfiniteLatency, TimePoint{32s}, kRtt);
  classifier.flush();
  EXPECT_EQ(result.handoff_delay.get_count(), 1);
  EXPECT_EQ(result.handoff_delay.get_max(), std::nullopt);
}

TEST_F(LatencyClassifierTest, AResentOrderIsNotTheDelayOfTheAdmissionHandoff) {
  classifier.begin_handoff(Epoch{2}, true, TimePoint{30ms}, kRtt);
  add_order(-5s, 5100ms);
  add_order(30ms, 70ms);
  classifier.flush();
  EXPECT_EQ(result.admission_handoff_delay.get_max(), 70ms);
  EXPECT_EQ(result.background_latency.get_max(), 5100ms);
  EXPECT_EQ(result.handoff_delay.get_count(), 0);
}

}  // namespace
}  // namespace hst::terminals
