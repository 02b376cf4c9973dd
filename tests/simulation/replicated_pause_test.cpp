// Pauses during a handoff, with three copies of each log.
#include "tests/simulation/testbed.h"

namespace hst::sim {
namespace {

TEST(ReplicatedPauseTest, HandoffSurvivesAPauseOfTheSourceAtEveryStep) {
  const auto pause_source = [](Testbed& testbed, ConnectionHistory& history) {
    std::size_t transition_count = 0;
    testbed.get_observers().on_transition = [&](HostIndex, const TraceRecord&) { ++transition_count; };
    testbed.source.pause_process(15s);
    testbed.expect_exact_streams(history);
    EXPECT_LT(transition_count, 60U);
  };
  test_each_handoff_step(pause_source, {.server = {.store = StoreKind::kReplicated}});
}

// The class `copying` of scenarios/paused_source.toml: orders of 1 MB, and an RTT of 300 ms on both links.
TEST(ReplicatedPauseTest, LargeOrdersSurviveAPauseOfTheSourceInEachState) {
  constexpr std::uint64_t kLargeOrderSize = 1'000'000;
  for (const std::string_view state :
       {"offering", "preparing", "copying", "transferring", "awaiting_vote", "released"}) {
    SCOPED_TRACE(state);
    Testbed testbed({.server = {.store = StoreKind::kReplicated},
                     .access_link = {.delay = 150ms},
                     .server_link = {.delay = 150ms}});
    Workload workload = make_bulk_workload(8 * kLargeOrderSize, kOrderSize);
    workload.client.write_size = kLargeOrderSize / 10;
    workload.client.write_interval = 100ms;
    workload.server.message_size = kLargeOrderSize;
    ConnectionHistory& history = testbed.establish_connection(workload);
    testbed.run_for(1s);
    bool was_paused = false;
    testbed.get_observers().on_transition = [&](HostIndex, const TraceRecord& record) {
      if (record.machine != "source" || record.to_state != state || std::exchange(was_paused, true)) return;
      testbed.get_scheduler().schedule_after(0s, [&] { testbed.source.pause_process(15s); });
    };
    testbed.start_handoff(history, testbed.target);
    testbed.expect_exact_streams(history);
    EXPECT_TRUE(was_paused);
  }
}

}  // namespace
}  // namespace hst::sim
