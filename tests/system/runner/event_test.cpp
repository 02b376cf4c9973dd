// Runs each event and key with real processes, and checks its effect on the report.
#include <gmock/gmock.h>

#include "loadtest/node_results/node_results.h"
#include "support/files.h"
#include "tests/system/runner/run_fixture.h"

namespace hst::runner {
namespace {

using EventTest = RunFixture;

TEST_F(EventTest, DrainUndrainAndMoveSelectTheirConnections) {
  // The move gathers every connection at gateway-0, so the count of the last drain is exact.
  const ProgramResult result = expect_pass(R"(duration = "4s"
gateway_count = 3
terminals = [{ name = "a", count = 30, order_rate = 300 }, { name = "b", count = 10, order_rate = 100 }]
events = [{ at = "0s", action = "drain", nodes = "gateway-[0-1]", targets = "gateway-2", duration = "200ms" },
          { at = "1s", action = "undrain", nodes = "gateway-[0-1]" },
          { at = "2s", action = "move", nodes = "gateway-[1-2]", fraction = 1, targets = "gateway-0" },
          { at = "3s", action = "drain", nodes = "gateway-0" }]
[expect]
connections.established = 40
connections.failed = 0
drains.connection_count = { min = 55, max = 75 }
handoffs.committed = { min = 90 }
wire.dropped = 0
)");
  EXPECT_THAT(result.errors, testing::HasSubstr("drain gateway-0: moved 40 of 40"));
}

TEST_F(EventTest, AccountStateFollowsMovesDrainsAndFailovers) {
  std::vector<std::string> arguments = make_arguments(R"(duration = "4s"
gateway_count = 5
terminals = [{ name = "a", count = 20, order_rate = 400, failover_timeout = "500ms" }]
events = [{ at = "200ms", action = "move", class = "a", fraction = 1, hop_count = 2 },
          { at = "1s", action = "drain", nodes = "gateway-0", targets = "gateway-1" },
          { at = "2s", action = "move", nodes = "gateway-[2-4]", fraction = 1, targets = "gateway-1" },
          { at = "3s", action = "kill", nodes = "gateway-1" }]
[expect]
connections.established = 20
connections.resumed = { min = 1 }
handoffs.committed = { min = 40 }
orders.in_doubt = 0
servers.account_updates = { min = 1200 }
)");
  arguments.insert(arguments.end(), {"--set", "node.account_state=true"});
  const ProgramResult result = RunningProgram(arguments).wait_for_result();
  EXPECT_EQ(result.exit_status, 0) << result.errors << result.output;
  EXPECT_THAT(read_file(get_path("output/scenario.toml")), testing::HasSubstr("account_state = true"));
}

TEST_F(EventTest, MoveAppliesClassRateAndHopCount) {
  expect_pass(R"(duration = "2s"
gateway_count = 3
terminals = [{ name = "chained", count = 10, order_rate = 200, link = { rtt = "30ms" } },
             { name = "paced", count = 60 },
             { name = "unmoved", count = 10 }]
events = [{ at = "100ms", action = "move", class = "chained", fraction = 1, hop_count = 3 },
          { at = "100ms", action = "move", class = "paced", rate = 60, duration = "1s" }]
[expect]
classes.chained.handoffs.committed = 30
classes.chained.handoffs.overlapped = { min = 1 }
classes.paced.handoffs.committed = { min = 50, max = 66 }
classes.unmoved.handoffs.requested = 0
)");
}

TEST_F(EventTest, RollingRestartFailsNoConnection) {
  const ProgramResult result = expect_pass(R"(duration = "5s"
terminals = [{ name = "a", count = 20, order_rate = 200 }]
events = [{ at = "0s", action = "drain", nodes = "gateway-0", restart_after = "100ms" },
          { at = "3s", action = "drain", nodes = "gateway-1", restart_after = "100ms" }]
[expect]
connections.established = 20
connections.failed = 0
drains.connection_count = { min = 21 }
)");
  EXPECT_THAT(result.errors, testing::HasSubstr("gateway-0 restarted"));
}

TEST_F(EventTest, LogonsAvoidADrainingAdmissionNode) {
  expect_pass(R"(duration = "2s"
admission_count = 2
terminals = [{ name = "a", count = 20, connect_at = "1s", reconnect = false }]
events = [{ at = "0s", action = "drain", nodes = "admission-0" }]
[expect]
connections.established = 20
connections.failed = 0
)");
}

TEST_F(EventTest, PacedMoveDoesNotWaitForAPausedNode) {
  expect_pass(R"(duration = "2s"
gateway_count = 3
trace = true
terminals = [{ name = "a", count = 90, link = { rtt = "100ms" } }]
events = [{ at = "0s", action = "pause", nodes = "gateway-2", duration = "2s", name = "before" },
          { at = "100ms", action = "move", class = "a", rate = 90, targets = "gateway-[0-1]" },
          { at = "1s", action = "pause", nodes = "gateway-0", duration = "1ms", name = "during" }]
[expect]
traces.events.before.source.preparing = 0
traces.events.during.source.preparing = { min = 1 }
)");
}

TEST_F(EventTest, DrainCompletesWithAnOverflowingSocketBuffer) {
  expect_pass(R"(duration = "4s"
node = { socket_buffer_size = "16KiB" }
terminals = [{ name = "a", count = 300, order_rate = 1000 }]
events = [{ at = "0s", action = "pause", nodes = "gateway-0", duration = "300ms" },
          { at = "200ms", action = "drain", nodes = "gateway-0" }]
[expect]
connections.failed = 0
drains.connection_count = { min = 120 }
drains.max_duration_s = { max = 10 }
)");
  const auto results = node_results::read_node_results(get_path("output/node-results/gateway-0.jsonl"));
  EXPECT_GT(results.counters.socket_receive_drops, 0U);
}

TEST_F(EventTest, RefusedHandoffsLeaveConnectionsAtTheSource) {
  expect_pass(R"(duration = "1s"
terminals = [{ name = "a", count = 20, order_rate = 200 }]
events = [{ at = "0s", action = "refuse_handoffs", nodes = "gateway-1", duration = "1min" },
          { at = "500ms", action = "move", nodes = "gateway-0", fraction = 1 }]
[expect]
connections.failed = 0
handoffs.committed = 0
handoffs.refused = { min = 1 }
)");
}

struct NamedCase {
  const char* name;
  const char* event;
  const char* expectations = "";
};

class StallTest : public RunFixture, public testing::WithParamInterface<NamedCase> {};

TEST_P(StallTest, DelaysOrdersAndLosesNone) {
  expect_pass(R"(duration = "1s"
gateway_count = 1
terminals = [{ name = "a", count = 5, order_rate = 200 }]
events = [{ at = "200ms", duration = "600ms", )" +
              std::string{GetParam().event} + R"( }]
[expect]
connections.failed = 0
background_latency_ms.max = { min = 400 }
)");
}

INSTANTIATE_TEST_SUITE_P(
    Events, StallTest,
    testing::Values(NamedCase{"Pause", "action = 'pause', nodes = 'gateway-0'"},
                    NamedCase{"PauseNodeReader", "action = 'pause_reader', nodes = 'gateway-0'"},
                    NamedCase{"PauseTerminalReader", "action = 'pause_reader', class = 'a'"},
                    NamedCase{"Cut", "action = 'cut', from = 'a', to = 'gateway-0'"},
                    NamedCase{"CutOneWay", "action = 'cut', from = 'gateway-0', to = 'a', one_way = true"},
                    NamedCase{"SetLink", "action = 'set_link', class = 'a', link = { loss = 1 }"}),
    [](const auto& test) { return test.param.name; });

TEST_F(EventTest, SuspendedTerminalsDelayTheirHandoffsAndKeepTheirConnections) {
  expect_pass(R"(duration = "2s"
terminals = [{ name = "a", count = 10, order_rate = 100, failover_timeout = "500ms" }]
events = [{ at = "0s", action = "pause", class = "a", fraction = 1, duration = "1s" },
          { at = "200ms", action = "move", class = "a", fraction = 1 }]
[expect]
connections.failed = 0
handoffs.committed = 10
handoffs.duration_ms.p50 = { min = 400 }
)");
}

TEST_F(EventTest, ServerCutDelaysHandoffs) {
  expect_pass(R"(duration = "3s"
terminals = [{ name = "a", count = 10, order_rate = 100 }]
events = [{ at = "0s", action = "cut", from = "gateway-0", to = "gateway-1", duration = "800ms" },
          { at = "100ms", action = "move", class = "a", fraction = 1 }]
[expect]
handoffs.committed = 10
handoffs.duration_ms.p50 = { min = 400 }
)");
}

class RestartTest : public RunFixture, public testing::WithParamInterface<NamedCase> {
 protected:
  void expect_restart_pass(const std::string& settings, const std::string& expectations) const {
    expect_pass(settings + R"(
duration = "3s"
gateway_count = 1
node.liveness_timeout = "5s"
node.final_offset_timeout = "2s"
terminals = [{ name = "a", count = 5, order_rate = 500 },
             { name = "b", count = 5, order_rate = 500, reconnect = false }]
events = [{ at = "800ms", action = "kill", nodes = "gateway-0" },
          { at = "900ms", action = "restart", nodes = "gateway-0", )" +
                GetParam().event + R"( }]
[expect]
connections.failed = 10
classes.a.connections.established = 10
classes.b.connections.established = 5
)" + expectations);
  }
};

TEST_P(RestartTest, ResolvesFinalOffsetsOnlyFromACompleteLog) {
  expect_restart_pass("node.replica_count = 1", GetParam().expectations);
}

TEST_P(RestartTest, ResolvesFinalOffsetsFromReplicasWithAnyDisk) {
  expect_restart_pass("admission_count = 2", "connections.final_offset_resolved = 10\norders.in_doubt = 0");
  EXPECT_FALSE(std::filesystem::exists(get_path("output/log-archives/gateway-0/event-1")));
}

INSTANTIATE_TEST_SUITE_P(
    Disks, RestartTest,
    testing::Values(NamedCase{"Keep", "disk = 'keep'",
                              "connections.final_offset_resolved = 10\norders.in_doubt = 0"},
                    NamedCase{"Empty", "disk = 'empty'", "connections.final_offset_unknown = 10"},
                    NamedCase{"Stale", "disk = 'stale'", "connections.final_offset_unknown = 10"}),
    [](const auto& test) { return test.param.name; });

TEST_F(EventTest, HistoryCheckFailsIfEveryCopyIsDestroyed) {
  const ProgramResult result = run_program(make_arguments(R"(duration = "1s"
node = { liveness_timeout = "2s", final_offset_timeout = "1s" }
terminals = [{ name = "a", count = 5, order_rate = 200, reconnect = false }]
events = [{ at = "500ms", action = "restart", nodes = ["admission-0", "gateway-[0-1]"], disk = "empty" }]
)"));
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.output, testing::HasSubstr("violation saved_not_logged"));
}

TEST_F(EventTest, LogsOfAClusterOfThreeStayUnderReplicatedAfterAKill) {
  expect_pass(R"(duration = "15s"
terminals = [{ name = "a", count = 1, order_rate = 10, failover_timeout = "1s" }]
events = [{ at = "200ms", action = "kill", nodes = "gateway-0" }]
[expect]
servers.under_replicated_count = { min = 2 }
)");
}

TEST_F(EventTest, SlowDiskDelaysOrdersWithoutReplication) {
  expect_pass(R"(duration = "1s"
gateway_count = 1
node = { replica_count = 1 }
terminals = [{ name = "a", count = 5, order_rate = 200 }]
events = [{ at = "200ms", action = "slow_disk", nodes = "gateway-0", sync_delay = "500ms", duration = "300ms" }]
[expect]
connections.failed = 0
background_latency_ms.max = { min = 500 }
)");
}

// 2,000 orders cost more than 4 ms of allowance plus 1 ms of CPU time.
TEST_F(EventTest, CpuLimitDelaysOrdersUntilItEnds) {
  expect_pass(R"(duration = "2s"
gateway_count = 1
terminals = [{ name = "a", count = 5, order_rate = 2000 }]
events = [{ at = "200ms", action = "limit_cpu", nodes = "gateway-0", cores = 0.001, duration = "1s" }]
[expect]
connections.failed = 0
background_latency_ms.max = { min = 300 }
)");
}

// Without the clone, so short a pause would fail no connection.
TEST_F(EventTest, CloneEndsTheOriginalsConnectionsAndServesNewOnes) {
  expect_pass(R"(duration = "4s"
admission_count = 2
gateway_count = 1
terminals = [{ name = "a", count = 5, order_rate = 200 }]
events = [{ at = "200ms", action = "clone", nodes = "gateway-0", duration = "2s" }]
[expect]
connections.failed = 10
connections.final_offset_resolved = 10
connections.established = 15
)");
}

TEST_F(EventTest, AnotherServerProgramIsDrainedAndChecked) {
  const auto program = directory_.write_file(
      "gateway", "#!/bin/sh\necho wrapper >&2\nexec " HST_PROGRAM_PATH " node \"$@\"\n");
  std::filesystem::permissions(program, std::filesystem::perms::owner_all);
  expect_pass(R"(duration = "2s"
node = { program = "./gateway" }
terminals = [{ name = "a", count = 20, order_rate = 200 }]
events = [{ at = "0s", action = "move", nodes = "gateway-1", fraction = 1 },
          { at = "1s", action = "drain", nodes = "gateway-0" }]
[expect]
connections.failed = 0
drains.connection_count = 20
handoffs.committed = { min = 21 }
history.logged_orders = { min = 300 }
)");
  EXPECT_THAT(read_file(get_path("output/process-logs/gateway-0.log")), testing::StartsWith("wrapper"));
}

TEST_F(EventTest, HistoryIsCompleteAfterRetention) {
  expect_pass(R"(duration = "1s"
gateway_count = 1
node = { log_segment_size = "64KiB", log_retention_size = "128KiB" }
terminals = [{ name = "a", count = 5, order_rate = 500, request_size = "4KiB" }]
)");
  EXPECT_FALSE(std::filesystem::is_empty(get_path("output/log-archives/gateway-0/retention")));
}

TEST_F(EventTest, ReadRateLimitQueuesABurst) {
  expect_pass(R"(duration = "1s"
gateway_count = 1
node = { read_rate_limit = 200 }
terminals = [{ name = "a", count = 10 }]
events = [{ at = "0s", action = "burst", class = "a", order_count = 20, duration = "10ms", reply_count = 50 }]
[expect]
orders.answered = 210  # Each admission handoff adds one probe order.
background_latency_ms.max = { min = 500 }
)");
}

TEST_F(EventTest, TerminalKeysAndEventsShapeTheTraffic) {
  expect_pass(R"(duration = "2s"
terminals = [
  { name = "skewed", count = 20, order_rate = 500, zipf_exponent = 1, rate_cap = 50, batch_size = 2 },
  { name = "split", count = 5, order_rate = 100, split_write_fraction = 1, reply_size = ["1KiB", "8KiB"] },
  { name = "reports", count = 5, report_rate = 200, report_size = "16KiB" },
  { name = "late", count = 10, connect_at = ["500ms", "1s"], pipelined_order_count = 3 },
  { name = "invalid", count = 10, invalid_token_fraction = 1, pipelined_order_count = 1 },
  { name = "ramp", count = 5 },
  { name = "graceful", count = 10, order_rate = 100 },
  { name = "abrupt", count = 10, order_rate = 100 },
]
events = [{ at = "0s", action = "set_rate", class = "ramp", order_rate = 1000, duration = "2s" },
          { at = "500ms", action = "disconnect", class = "graceful", fraction = 1, graceful = true },
          { at = "500ms", action = "disconnect", class = "abrupt", fraction = 1, graceful = false }]
[expect]
classes.skewed.orders.answered = { min = 800, max = 1200 }
classes.split.orders.answered = { min = 140, max = 260 }
classes.late.orders.answered = 40  # Each admission handoff adds one probe order.
classes.invalid.connections.rejected = 10
classes.invalid.orders.answered = 0
classes.ramp.orders.answered = { min = 850, max = 1150 }
classes.graceful.connections.established = 20
classes.graceful.connections.failed = 0
classes.abrupt.connections.established = 20
wire.payload_bytes = { min = 4_000_000 }
)");
}

TEST_F(EventTest, HandoffsSurviveEachLinkImpairment) {
  expect_pass(R"(duration = "3s"
server_link = { rtt = "1ms", loss = 0.1 }
events = [{ at = "500ms", action = "rebind", class = "nat", fraction = 1 },
          { at = "1s", action = "set_link", link = { duplication = 0.2 } },
          { at = "1s", action = "drain", nodes = "gateway-0" }]

[[terminals]]
name = "lossy"
count = 10
order_rate = 200
link.rtt = ["5ms", "20ms"]
link.loss = 0.2
link.burst_loss = { loss = 1, duration = "20ms", interval = "300ms" }
link.duplication = 0.2
link.duplicate_delay = "30ms"
link.reordering = 0.2
link.reorder_delay = "10ms"

[[terminals]]
name = "jitter"
count = 10
order_rate = 100
link = { jitter = "40ms" }

[[terminals]]
name = "narrow"
count = 4
order_rate = 20
request_size = "10kB"
link = { mtu = 1280, bandwidth = "4Mbit/s", queue_size = "32KiB" }

[[terminals]]
name = "nat"
count = 10
order_rate = 100
link = { nat = "symmetric", nat_timeout = "10s" }

[expect]
connections.established = 34
connections.failed = 0
handoffs.committed = { min = 10 }
handoffs.unresolved = 0
wire.dropped = { min = 200 }
classes.jitter.background_latency_ms.p50 = { min = 15 }
classes.narrow.background_latency_ms.p50 = { min = 15 }
)");
}

}  // namespace
}  // namespace hst::runner
