// P5 in a default drain, at 30% loss and on nodes that lack the CPU time for the default pace.
#include <gtest/gtest.h>

#include "sim/load/load_run.h"
#include "support/logging.h"

namespace hst::sim {
namespace {

// Two gateways, of which one drains.
LoadConfig make_drain_config(double cpu_factor) {
  LoadConfig config = list_load_cases().at("drain");
  config.gateway_count = 2;
  config.terminals_per_gateway = 800;
  config.orders_per_gateway = 50;
  config.core_count = 0;
  config.cpu_factor = cpu_factor;
  return config;
}

void expect_drain_within(const LoadConfig& config, double max_drain_seconds) {
  set_log_level(LogLevel::kOff);
  LoadResult result = run_load(config, /*seed=*/1, /*classifies_packets=*/false);

  std::vector<Duration>& durations = result.latencies.at("3 fault handoff_duration");
  ASSERT_GT(durations.size(), 700U);
  std::ranges::sort(durations);
  EXPECT_LT(durations[durations.size() * 99 / 100] / 1ms, 2000);
  EXPECT_LT(result.values.at("drain s until all moved"), max_drain_seconds);
  EXPECT_EQ(result.values.at("all failed terminals"), 0);
}

TEST(OverloadedDrainTest, StartsNoMoreHandoffsThanCanFinish) {
  expect_drain_within(make_drain_config(/*cpu_factor=*/22), /*max_drain_seconds=*/10);
}

// The last move starts on schedule, after 3 s, although each takes about a second.
TEST(OverloadedDrainTest, DoesNotIdleBehindDistantClients) {
  LoadConfig config = make_drain_config(/*cpu_factor=*/10);
  config.classes.front().min_rtt = config.classes.front().max_rtt = 230ms;
  expect_drain_within(config, /*max_drain_seconds=*/3 + 1.5);
}

}  // namespace
}  // namespace hst::sim
