#include <gtest/gtest.h>

#include "sim/load/load_run.h"
#include "support/logging.h"

namespace hst::sim {
namespace {

// Most orders in the backlog are their terminal's first since the pause, so no reply has reported the queue.
TEST(QuietTerminalsTest, BacklogOfAShortPauseEndsByItself) {
  set_log_level(LogLevel::kOff);
  LoadConfig config = list_load_cases().at("quiet_terminals");
  config.steady_duration = 500ms;
  config.fault_duration = 3s;
  const LoadResult result = run_load(config, /*seed=*/1, /*classifies_packets=*/false);

  EXPECT_EQ(result.values.at("all failed terminals"), 0);
  EXPECT_LT(result.values.at("3 fault datagrams per order"),
            1.5 * result.values.at("1 steady datagrams per order"));
  EXPECT_LT(std::ranges::max(result.latencies.at("3 fault excess_latency retail")), 1s);
  EXPECT_LT(std::ranges::max(result.latencies.at("4 tail excess_latency retail")), 50ms);
}

}  // namespace
}  // namespace hst::sim
