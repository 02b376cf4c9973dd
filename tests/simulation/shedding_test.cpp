// Gateways with CPU costs hand accounts to those with room.
#include <gtest/gtest.h>

#include "sim/load/load_run.h"
#include "sim/simulator/measurement.h"
#include "support/logging.h"

namespace hst::sim {
namespace {

// Few terminals keep the runs short.
LoadResult run_small_venue(LoadConfig config) {
  set_log_level(LogLevel::kOff);
  config.gateway_count = 4;
  config.terminals_per_gateway = 100;
  config.orders_per_gateway = 500;
  config.cpu_factor *= 5;
  LoadResult result = run_load(config, /*seed=*/1, /*classifies_packets=*/false);
  EXPECT_EQ(result.values.at("all failed terminals"), 0);
  EXPECT_EQ(result.values.at("3 fault failovers"), 0);
  return result;
}

TEST(SheddingTest, SlowGatewayHandsItsAccountsOverAndNoneReturns) {
  const LoadResult result = run_small_venue({.slow_cpu_share = 0.2, .fault_duration = 10s});
  EXPECT_LT(result.values.at("recovery s of the slow gateway's terminals"), 6);
  EXPECT_LT(result.values.at("worst p99 ms of the other terminals"), 25);
  EXPECT_LT(result.values.at("all handoffs"), 130) << "an account has moved twice";
  EXPECT_EQ(result.values.at("all unanswered orders"), 0);
}

TEST(SheddingTest, NothingMovesIfNoGatewayHasRoom) {
  const LoadResult result = run_small_venue({.cpu_factor = 16, .cpu_spread = 0, .fault_duration = 4s});
  EXPECT_GT(compute_percentile(result.latencies.at("3 fault excess_latency retail"), 50), 100ms);
  EXPECT_EQ(result.values.at("all handoffs"), 0);
}

}  // namespace
}  // namespace hst::sim
