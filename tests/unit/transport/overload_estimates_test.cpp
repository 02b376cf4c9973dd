#include <gtest/gtest.h>

#include "endpoint/retry_schedule.h"

namespace hst::core {
namespace {

Duration measure_slot_interval(RetrySchedule& schedule, TimePoint now) {
  const Duration first_delay = schedule.reserve_slot(now);
  return schedule.reserve_slot(now) - first_delay;
}

TEST(RetryScheduleTest, SlotsFollowTheHandshakeRateOfTheCurrentOverload) {
  RetrySchedule schedule;
  TimePoint now;
  for (const Duration interval : std::initializer_list<Duration>{20ms, 200us, 2ms}) {
    now += 5s;
    EXPECT_EQ(measure_slot_interval(schedule, now), 500us);
    for (const TimePoint end_time = now + 15s; now < end_time; now += interval) {
      schedule.count_handshake();
      schedule.reserve_slot(now);
    }
    EXPECT_NEAR(1.0 * measure_slot_interval(schedule, now) / interval, 1, 0.05);
  }
}

TEST(RetryScheduleTest, DelaysAreBoundedWhileNoHandshakeStarts) {
  RetrySchedule schedule;
  TimePoint now;
  EXPECT_EQ(schedule.get_backlog_time(now), 0s);
  EXPECT_EQ(schedule.reserve_slot(now), RetrySchedule::kMinDelay);
  for (; now < TimePoint{1h}; now += 100ms) schedule.reserve_slot(now);
  EXPECT_EQ(schedule.reserve_slot(now), RetrySchedule::kMaxDelay);
  EXPECT_EQ(schedule.get_backlog_time(now), RetrySchedule::kMaxDelay);
  EXPECT_EQ(schedule.get_backlog_time(now + RetrySchedule::kMaxDelay), 0s);
}

}  // namespace
}  // namespace hst::core
