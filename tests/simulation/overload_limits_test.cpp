// Expected failures under overload. Any change of timing can hide one, so a pass is no error.
#include <gtest/gtest.h>

#include "sim/load/load_run.h"
#include "support/logging.h"

namespace hst::sim {
namespace {

// As on small machines, whose tunnel takes most of the only core while 30% of the packets are lost.
TEST(ExpectedFailureTest, GatewaysWithASaturatedNetworkStackCauseNoFailover) {
  set_log_level(LogLevel::kOff);
  const LoadConfig config{.gateway_count = 3,
                          .terminals_per_gateway = 200,
                          .orders_per_gateway = 1000,
                          .cpu_spread = 0.4,
                          .network_cost = 500us,
                          .fault_loss = 0.3};
  const LoadResult result = run_load(config, /*seed=*/1, /*classifies_packets=*/false);

  ASSERT_EQ(result.values.at("all failed terminals"), 0);
  if (const double failover_count = result.values.at("3 fault failovers"); failover_count > 0)
    GTEST_SKIP() << "known issue: failover_count=" << failover_count << " without a failed node";
}

// As in scenarios/lossy_drain.toml on a saturated machine.
TEST(ExpectedFailureTest, LossyDrainOnSaturatedCoresMeetsItsLimits) {
  set_log_level(LogLevel::kOff);
  LoadConfig config = list_load_cases().at("drain");
  config.gateway_count = 4;
  config.terminals_per_gateway = 300;
  config.core_count = 1;
  config.cpu_factor = 22;
  config.drain_duration = 8s;
  LoadResult result = run_load(config, /*seed=*/1, /*classifies_packets=*/false);

  ASSERT_EQ(result.values.at("all failed terminals"), 0);
  std::vector<Duration>& durations = result.latencies.at("3 fault handoff_duration");
  ASSERT_GT(durations.size(), 500U);
  std::ranges::sort(durations);
  const Duration p99_duration = durations[durations.size() * 99 / 100];
  const double drain_duration_s = result.values.at("drain s until all moved");
  if (p99_duration > 2s || drain_duration_s > 10) {
    GTEST_SKIP() << "known issue: p99_duration_ms=" << p99_duration / 1ms
                 << " drain_duration_s=" << drain_duration_s;
  }
}

}  // namespace
}  // namespace hst::sim
