#include "tests/unit/server/server_fixture.h"

namespace hst::server {
namespace {

using DrainTest = ServerFixture;

TEST_F(DrainTest, TargetThatCannotRestoreASessionRefusesIt) {
  const std::pair<ApplicationProbe, const char*> test_cases[] = {
      {{.protocol = {"other"}}, "protocol"},
      {{.protocol = {"lines", 2}}, "cannot restore state_version 1"},
      {{.undecodable_account = "alice"}, "undecodable"},
  };
  start_cluster(2);
  TestTerminal& terminal = log_on("alice");
  for (const auto& [probe, expected_reason] : test_cases) {
    get_gateway(1).probe = probe;
    start_node(get_gateway(1));
    const MoveProgress progress = run_control_request(get_gateway(0), DrainRequest{{.timeout = 3s}});
    EXPECT_EQ(progress.moved_count, 0);
    EXPECT_THAT(progress.unmoved.at(0).reason, HasSubstr(expected_reason));
    terminal.write_text("get\n");
    expect_output(terminal, "\n");
  }
}

TEST_F(DrainTest, RefusalIsReportedIfTheConnectionEndsDuringARetry) {
  create_cluster(2);
  get_gateway(1).probe.protocol = {"other"};
  for (TestNode& node : nodes_) start_node(node);
  TestTerminal& terminal = log_on("alice");
  get_gateway(0).server->start_drain({});
  run_for(100ms);
  // The retry starts 500 to 700 ms after the refusal, and remains unanswered.
  get_gateway(1).is_cut_off = true;
  run_for(700ms);
  terminal.endpoint->abort(terminal.handle);
  run_until([&] { return !get_gateway(0).probe.move_outcomes.empty(); });
  EXPECT_THAT(get_gateway(0).probe.move_outcomes, ElementsAre(HandoffOutcome::kRefused));
}

TEST_F(DrainTest, RejectedStateDoesNotDelayOtherSessions) {
  start_cluster(2);
  get_gateway(1).probe.undecodable_account = "alice";
  log_on("alice");
  for (int index = 0; index < 10; ++index) log_on(choose_account(0));
  get_gateway(0).server->start_drain({.rate = 50});
  run_for(400ms);
  EXPECT_EQ(get_gateway(1).server->get_connection_count(), 10);
}

TEST_F(DrainTest, ConnectionsThatTimeOutAreCountedAndNamed) {
  start_cluster(2);
  const MovePolicy policy{.timeout = 1min};
  for (const ControlRequest::Body& request : std::vector<ControlRequest::Body>{
           MoveRequest{.policy = policy}, MoveRequest{.policy = {.rate = 0.025, .timeout = 1min}},
           DrainRequest{policy}}) {
    log_on("live");
    for (const char* account : {"suspended-0", "suspended-1"}) log_on(account);
    run_for(1s);
    for (auto terminal = std::prev(terminals_.end(), 2); terminal != terminals_.end(); ++terminal)
      terminal->is_cut_off = true;
    const MoveProgress progress = run_control_request(get_gateway(0), request);
    EXPECT_EQ(progress.selected_count, 3);
    EXPECT_EQ(progress.moved_count, 1);
    EXPECT_EQ(progress.lost_count, 2);
    EXPECT_THAT(progress.lost.at(1).account, HasSubstr("suspended"));
  }
}

TEST_F(DrainTest, UndrainCancelsTheMovesOfEveryEarlierDrain) {
  start_cluster(2);
  for (int index = 0; index < 7; ++index) log_on(choose_account(0));
  for (const MovePolicy& second_policy : {MovePolicy{.rate = 0.1}, MovePolicy{}}) {
    get_gateway(1).is_cut_off = true;
    get_gateway(0).server->start_drain();
    run_for(200ms);
    get_gateway(0).server->start_drain(second_policy);
    get_gateway(0).server->end_drain();
    get_gateway(1).is_cut_off = false;
    run_for(40s);
    EXPECT_THAT(get_gateway(1).probe.activations, testing::IsEmpty());
  }
}

TEST_F(DrainTest, ShutdownMovesConnectionsOrReportsThem) {
  start_cluster(2);
  const TestTerminal& terminal = log_on("alice");
  for (const std::size_t index : {0, 1}) {
    TestNode& node = get_gateway(index);
    node.server->start_shutdown();
    run_until([&] { return node.server->get_shutdown_result().has_value(); });
    EXPECT_EQ(node.server->get_shutdown_result(), index);
    node.server.reset();
  }
  EXPECT_EQ(terminal.closed.value().reason_code, ReasonCode::kShuttingDown);
}

TEST_F(DrainTest, ConnectionThatAShutdownClosesIsLost) {
  start_cluster(1);
  TestTerminal& terminal = log_on("alice");
  TestNode& gateway = get_gateway(0);
  MoveProgress progress;
  gateway.server->move_sessions({gateway.get_session("alice").get_id()}, {.rate = 1},
                                [&](const MoveProgress& result) { progress = result; });
  gateway.server->close_connections();
  run_until([&] { return progress.is_finished && terminal.closed; });
  ASSERT_EQ(progress.lost_count, 1);
  EXPECT_EQ(progress.lost.at(0).reason, "shutting_down");
}

TEST_F(DrainTest, ResultCountsTheMovesOfARecentDrainMarkOnly) {
  start_cluster(2);
  for (const auto& [request_delay, expected_count] : {std::pair{1s, 1}, {40s, 0}}) {
    directory_.drain_marks.clear();
    log_on("alice");
    directory_.overrides["alice"] = "gateway-1";
    directory_.drain_marks = {"gateway-0"};
    publish_directory();
    run_for(request_delay);
    const MoveProgress progress = run_control_request(get_gateway(0), DrainRequest{});
    EXPECT_EQ(progress.selected_count, expected_count);
    EXPECT_EQ(progress.moved_count, expected_count);
  }
}

TEST_F(DrainTest, NoSessionIsOfferedToADeadOrJustRestartedPlacement) {
  start_cluster(2);
  log_on("alice");
  get_gateway(1).server.reset();
  directory_.overrides["alice"] = "gateway-1";
  publish_directory();
  run_for(70s);
  start_node(get_gateway(1));
  run_for(settings_.convergence_delay / 2);
  EXPECT_THAT(get_gateway(0).probe.attempt_times, testing::IsEmpty());
  run_for(settings_.convergence_delay + 2s);
  EXPECT_EQ(get_gateway(1).server->get_connection_count(), 1);
}

}  // namespace
}  // namespace hst::server
