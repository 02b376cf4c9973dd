// P5 in a default drain, at 30% loss and on nodes that lack the CPU time for the default pace.
#include <gtest/gtest.h>

#include "sim/load/load_run.h"
#include "support/logging.h"

namespace hst::sim {
namespace {

TEST(OverloadedDrainTest, StartsNoMoreHandoffsThanCanFinish) {
  set_log_level(LogLevel::kOff);
  LoadConfig config = list_load_cases().at("drain");
  config.gateway_count = 2;
  config.terminals_per_gateway = 800;
  config.orders_per_gateway = 50;
  config.core_count = 0;
  config.cpu_factor = 22;
  LoadResult result = run_load(config, /*seed=*/1, /*classifies_packets=*/false);

  std::vector<Duration>& durations = result.latencies.at("3 fault handoff_duration");
  ASSERT_GT(durations.size(), 700U);
  std::ranges::sort(durations);
  EXPECT_LT(durations[durations.size() * 99 / 100] / 1ms, 2000);
  EXPECT_LT(result.values.at("drain s until all moved"), 10);
  EXPECT_EQ(result.values.at("all failed terminals"), 0);
}

}  // namespace
}  // namespace hst::sim
