#include "connection/commit_backlog.h"

#include <gtest/gtest.h>

#include "sim/load/load_run.h"
#include "support/logging.h"

namespace hst::sim {
namespace {

TEST(CommitBacklogTest, OnlyAQueueOfSlowCommitsIsADelay) {
  struct TestCase {
    const char* name;
    Duration fastest_commit_time;
    Duration latest_commit_time;
    Duration oldest_wait;
    Duration expected_delay;
  };
  const TestCase test_cases[] = {
      {"lost packet", 1ms, 40ms, 40ms, 0s},         {"queue", 1ms, 152ms, 160ms, 100ms},
      {"long queue", 1ms, 5s, 5s, 250ms},           {"queue that has ended", 1ms, 5s, 1ms, 0s},
      {"distant members", 300ms, 400ms, 400ms, 0s}, {"lost quorum", 1ms, 2ms, 5s, 0s},
  };
  for (const TestCase& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    const TimePoint now{1h};
    core::CommitBacklog backlog;
    backlog.add_commit(now, test_case.fastest_commit_time);
    backlog.add_commit(now, test_case.latest_commit_time);
    EXPECT_EQ(backlog.get_delay(now, test_case.oldest_wait), test_case.expected_delay);
  }
}

// The machine passes 10,000 datagrams/s, and unbatched orders need 10,700.
TEST(CommitBacklogTest, OrdersAreBatchedBehindASaturatedMachine) {
  set_log_level(LogLevel::kOff);
  const LoadResult result =
      run_load({.gateway_count = 3,
                .slow_machine = {.datagram_cost = 30us, .stall_share = 0.7, .max_stall = 64ms},
                .steady_duration = 4s,
                .fault_duration = 2s},
               /*seed=*/1, /*classifies_packets=*/false);
  EXPECT_LT(std::ranges::max(result.latencies.at("3 fault excess_latency algorithmic")) / 1ms, 1500);
  EXPECT_EQ(result.values.at("all failed terminals"), 0);
}

}  // namespace
}  // namespace hst::sim
