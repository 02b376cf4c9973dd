// Scripted cases for real Servers and Connectors, and for the checker of command results.
#include "sim/venue/venue.h"

#include <gtest/gtest.h>

#include "sim/simulator/replica_checks.h"
#include "sim/simulator/violation.h"
#include "support/logging.h"

namespace hst::sim {
namespace {

// One admission node and two gateways, with three copies of each log.
struct VenueTest : testing::Test {
  VenueTest() {
    set_log_level(LogLevel::kOff);
    wait_for_repair(simulation);
  }

  Simulation simulation{/*seed=*/1, std::getenv("HST_SIM_TRACE") != nullptr};
  const FaultInjector faults{simulation, /*is_replicated=*/false};
  Coverage coverage;
  VenueHistory history{
      .faults = faults, .coverage = coverage, .is_replicated = true, .has_server_crashed = true};
  Venue venue{simulation, history, std::vector(3, HostConfig{.store = StoreKind::kReplicated})};
  Host& client = venue.add_terminal_host({}, {.delay = 15ms});
};

// The terminal's ledgers reveal a repeated write, and a state that counts it twice.
TEST_F(VenueTest, WriteBeforeAnAbortedHandoffIsResumedOnce) {
  for (int index = 0; index < 2; ++index)
    venue.start_terminal(client, {.account = "account", .failover_timeout = 100ms});
  simulation.run_for(1s);
  Host& owner = simulation.get_host(history.sessions.at(0).host);
  Host& other_gateway = simulation.get_host(owner.get_index() == 1 ? 2 : 1);

  std::size_t freeze_count = 0;
  simulation.get_observers().on_transition = [&](HostIndex host, const TraceRecord& record) {
    if (host != owner.get_index() || record.to_state != "freezing") return;
    ++freeze_count;
    venue.write_fills(owner);
    other_gateway.pause_process(1s);
  };
  venue.send_request(owner, MoveRequest{.policy = {.timeout = 100ms}});
  simulation.run_for(2s);
  ASSERT_EQ(freeze_count, 2U);
  owner.kill_process();
  simulation.run_for(10s);  // An idle terminal notices at its next keepalive.
  EXPECT_EQ(coverage["total resumes"], 2U);
}

TEST_F(VenueTest, LogonIsRetriedWhileTheAdmissionNodeCannotCommit) {
  for (const HostIndex gateway : {1, 2}) simulation.get_host(gateway).pause_process(10s);
  simulation.run_for(5s);
  venue.start_terminal(client, {.account = "account"});
  simulation.run_for(10s);
  EXPECT_TRUE(history.terminals.at(0).is_connected);
}

TEST_F(VenueTest, MoveThatJoinedACancelledDrainIsReportedAsARequest) {
  venue.start_terminal(client, {.account = "account"});
  simulation.run_for(1s);
  const Host& owner = simulation.get_host(history.sessions.at(0).host);
  simulation.get_host(owner.get_index() == 1 ? 2 : 1).pause_process(5s);
  venue.send_request(owner, DrainRequest{});
  venue.send_request(owner, MoveRequest{});
  venue.send_request(owner, UndrainRequest{});
  venue.wait_for_replies();
  EXPECT_EQ(coverage["venue move by drain: committed"], 0U);
  EXPECT_EQ(coverage["venue move by request: committed"], 1U);
}

TEST_F(VenueTest, ClonedGatewayFollowsADirectoryChangeDuringItsPause) {
  venue.start_terminal(client, {.account = "account"});
  simulation.run_for(1s);
  Host& owner = simulation.get_host(history.sessions.at(0).host);
  owner.clone_process(10us);
  DirectoryState directory = venue.get_directory();
  directory.overrides["account"] = simulation.get_host(owner.get_index() == 1 ? 2 : 1).get_name();
  venue.set_directory(directory);
  simulation.run_for(10s);
  EXPECT_EQ(coverage["venue move by convergence: committed"], 1U);
}

TEST(CommandCheckerTest, RejectsResultsThatContradictTheSessions) {
  struct TestCase {
    const char* name;
    std::optional<CloseCause> end_cause;
    MoveProgress result;
    bool is_expected_valid;
  };
  const TerminalHistory terminal;
  const ConnectionId connection{7};
  const std::vector<UnmovedConnection> list = {{connection}};
  const TestCase test_cases[] = {
      {"moved", CloseCause::kHandedOff, {.selected_count = 1, .moved_count = 1}, true},
      {"counted twice", CloseCause::kHandedOff, {.selected_count = 2, .moved_count = 2}, false},
      {"listed as unmoved", std::nullopt, {.selected_count = 1, .unmoved_count = 1, .unmoved = list}, true},
      {"unmoved and omitted", std::nullopt, {}, false},
      {"listed as lost", CloseCause::kTimedOut, {.selected_count = 1, .lost_count = 1, .lost = list}, true},
      {"another connection listed",
       CloseCause::kTimedOut,
       {.selected_count = 1, .lost_count = 1, .lost = {{ConnectionId{8}}}},
       false},
      {"lost and omitted", CloseCause::kTimedOut, {}, false},
  };
  const CommandRecord drain{0, DrainRequest{}, TimePoint{1s}, TimePoint{2s}, TimePoint{4s}};
  for (const TestCase& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    const std::deque<SessionHistory> sessions = {{&terminal, 0, TimePoint{},
                                                  test_case.end_cause ? TimePoint{3s} : kNever,
                                                  test_case.end_cause, connection}};
    if (test_case.is_expected_valid) {
      EXPECT_NO_THROW(verify_move_result(sessions, drain, test_case.result));
    } else {
      EXPECT_THROW(verify_move_result(sessions, drain, test_case.result), Violation);
    }
  }
}

}  // namespace
}  // namespace hst::sim
