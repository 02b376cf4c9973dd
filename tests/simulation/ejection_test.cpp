#include <gtest/gtest.h>

#include "server/load_sampler.h"
#include "sim/load/load_run.h"
#include "sim/simulator/measurement.h"
#include "support/logging.h"

namespace hst::sim {
namespace {

// Three gateways with 100 terminals each, whose CPUs are five times slower, so that the run needs few orders.
LoadResult run_slow_gateway(double cpu_share, bool ejects_slow_gateways) {
  set_log_level(LogLevel::kOff);
  LoadConfig config{.gateway_count = 3};
  config.terminals_per_gateway = 100;
  config.orders_per_gateway = 500;
  config.cpu_factor = 5;
  config.slow_cpu_share = cpu_share;
  config.ejects_slow_gateways = ejects_slow_gateways;
  config.fault_duration = 8s;
  return run_load(config, /*seed=*/1, /*classifies_packets=*/false);
}

constexpr const char* kRecoveryTime = "recovery s of the slow gateway's terminals";

TEST(EjectionTest, TerminalsLeaveAGatewayThatCannotHandOff) {
  constexpr double kCpuShare = 0.1;
  EXPECT_GE(run_slow_gateway(kCpuShare, /*ejects_slow_gateways=*/false).values.at(kRecoveryTime), 8);
  const LoadResult result = run_slow_gateway(kCpuShare, /*ejects_slow_gateways=*/true);
  EXPECT_LE(result.values.at(kRecoveryTime), 4);
  EXPECT_GT(result.values.at("3 fault failovers"), 0);
  EXPECT_EQ(result.values.at("all failed terminals"), 0);
  EXPECT_EQ(result.values.at("all unanswered orders"), 0);
}

// Its first handoffs are in progress at the fence, and their clients have learned its queue delay.
TEST(EjectionTest, UnfinishedHandoffDoesNotDelayTheFailover) {
  set_log_level(LogLevel::kOff);
  const LoadResult result = run_load(
      {.gateway_count = 3, .slow_cpu_share = 0.1, .ejects_slow_gateways = true, .fault_duration = 3s},
      /*seed=*/1, /*classifies_packets=*/false);
  EXPECT_LT(std::ranges::max(result.latencies.at("3 fault handoff_delay algorithmic")), 2500ms);
}

LoadResult run_slow_machine(LoadConfig config) {
  set_log_level(LogLevel::kOff);
  config.gateway_count = 3;
  config.slow_machine = {.datagram_cost = 30us, .stall_share = 0.7, .max_stall = 64ms};
  return run_load(config, /*seed=*/1, /*classifies_packets=*/false);
}

// This owner has the CPU time to answer each election at once.
TEST(EjectionTest, OwnerAndMembersDoNotDeposeEachOther) {
  const LoadResult result = run_slow_machine({.ejects_last_gateway = true, .steady_duration = 10s});
  EXPECT_GT(result.values.at("1 steady failovers"), 0);
  EXPECT_LE(result.values.at("all group changes"), 12);
  EXPECT_EQ(result.values.at("all failed terminals"), 0);
}

TEST(EjectionTest, GatewayOnASaturatedMachineShedsItsLoadWithoutAFailover) {
  const LoadResult result = run_slow_machine(
      {.fault_loss = 0.3, .ejects_slow_gateways = true, .steady_duration = 3s, .fault_duration = 2s});
  EXPECT_EQ(result.values.at("all warm gateways"), 1);
  EXPECT_EQ(result.values.at("all ejected gateways"), 0);
  EXPECT_EQ(result.values.at("1 steady failovers") + result.values.at("3 fault failovers"), 0);
  EXPECT_LT(compute_percentile(result.latencies.at("3 fault excess_latency algorithmic"), 99), 100ms);
}

TEST(EjectionTest, GatewayThatKeepsUpStays) {
  const LoadResult result = run_slow_gateway(0.8, /*ejects_slow_gateways=*/true);
  EXPECT_EQ(result.values.at("all group changes"), 0);
  EXPECT_EQ(result.values.at("3 fault failovers"), 0);
}

TEST(LoadSamplerTest, DelayOmitsTheDistanceToTheMembersAndIsReportedOftenOnlyWhileHigh) {
  server::LoadSampler sampler;
  TimePoint now;
  const auto poll_after_orders = [&](Duration latency) {
    sampler.add_orders(latency, 3);
    return sampler.poll_delay(now += 200ms, /*queue_delay=*/5s, /*unsaved_age=*/6s);
  };
  EXPECT_EQ(sampler.poll_delay(now, /*queue_delay=*/40ms, /*unsaved_age=*/1s), std::nullopt);
  EXPECT_EQ(poll_after_orders(300ms), 0ms);
  EXPECT_EQ(poll_after_orders(640ms), std::nullopt);
  EXPECT_EQ(poll_after_orders(800ms), 200ms);
  EXPECT_EQ(poll_after_orders(900ms), 300ms);
  EXPECT_EQ(poll_after_orders(300ms), 0ms);
  EXPECT_EQ(poll_after_orders(300ms), std::nullopt);
  EXPECT_EQ(sampler.poll_delay(now += 200ms, /*queue_delay=*/5s, /*unsaved_age=*/0s), 5s);
  EXPECT_EQ(sampler.poll_delay(now += 200ms, /*queue_delay=*/5s, /*unsaved_age=*/6s), 6s);
}

}  // namespace
}  // namespace hst::sim
