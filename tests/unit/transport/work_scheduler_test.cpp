#include "endpoint/work_scheduler.h"

#include <gtest/gtest.h>

#include <map>

namespace hst::core {
namespace {

TEST(WorkSchedulerTest, SharesDoNotDependOnTheCostOfADatagram) {
  for (const Duration handshake_cost : std::initializer_list<Duration>{50us, 500us, 5ms}) {
    Duration cpu_time{};
    WorkScheduler scheduler([&] { return cpu_time; });
    std::map<TrafficClass, Duration> totals;
    for (int round = 0; round < 1000; ++round) {
      scheduler.start_round();
      scheduler.start_measurement();
      for (const auto& [traffic_class, cost] :
           {std::pair<TrafficClass, Duration>{TrafficClass::kEstablished, 30us},
            {TrafficClass::kNewHandshake, handshake_cost}}) {
        while (scheduler.has_time(traffic_class)) {
          cpu_time += cost;
          totals[traffic_class] += cost;
          scheduler.charge_time(traffic_class);
        }
      }
    }
    EXPECT_NEAR(1.0 * totals[TrafficClass::kNewHandshake] / totals[TrafficClass::kEstablished], 0.75, 0.01);
  }
}

TEST(WorkSchedulerTest, UnusedTimeIsNotSaved) {
  Duration cpu_time{};
  WorkScheduler scheduler([&] { return cpu_time; });
  for (int round = 0; round < 1000; ++round) scheduler.start_round();
  scheduler.start_measurement();
  cpu_time += 1ms;
  scheduler.charge_time(TrafficClass::kEstablished);
  EXPECT_FALSE(scheduler.has_time(TrafficClass::kEstablished));
  EXPECT_TRUE(scheduler.has_time(TrafficClass::kInProgress));
}

}  // namespace
}  // namespace hst::core
