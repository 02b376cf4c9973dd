#include <csignal>

#include "loadtest/node_results/node_results.h"
#include "tests/system/node/node_fixture.h"

namespace hst::node {
namespace {

class MoveTest : public NodeFixture {
 protected:
  void log_on_to_first_gateway(int terminal_count) {
    for (int index = 0; index < terminal_count; ++index) log_on(choose_account("gateway-0"));
  }
};

TEST_F(MoveTest, DrainMarkDrainsAndRebalanceReturnsTheConnections) {
  start_cluster(3);
  log_on_to_first_gateway(10);
  change_directory({.drain_marks = {{"gateway-0", true}}});
  EXPECT_TRUE(wait_until([&] { return get_status("gateway-0").state == NodeState::kDrained; }));
  change_directory({.drain_marks = {{"gateway-0", false}}});
  EXPECT_TRUE(wait_until([&] { return get_status("gateway-0").state == NodeState::kServing; }));

  for (const char* name : {"gateway-1", "gateway-2"}) {
    const std::uint64_t count = get_status(name).connection_count;
    EXPECT_TRUE(wait_until(
        [&] { return run_move(name, RebalanceRequest{.is_dry_run = true}).selected_count == count; }));
    EXPECT_EQ(run_move(name, RebalanceRequest{}).moved_count, count);
  }
  EXPECT_EQ(get_status("gateway-0").connection_count, 10);
}

TEST_F(MoveTest, UndrainWaitsForHandoffsInProgressButNotForever) {
  start_cluster(2, "prepare_timeout = '1h'");
  log_on_to_first_gateway(1);
  terminals_.front().close_socket();
  int finished_count = 0;
  for (const Duration timeout : {Duration{500ms}, Duration{1h}}) {
    controller_->send_request({"gateway-0"}, MoveRequest{.policy = {.timeout = timeout}},
                              [&](const auto&) { ++finished_count; });
    EXPECT_TRUE(std::holds_alternative<Acknowledged>(send_request("gateway-0", UndrainRequest{})));
    EXPECT_EQ(finished_count, 1);
  }
  controller_.reset();
}

TEST_F(MoveTest, SilentClientsAreNamedAndDoNotDelayTheOthers) {
  start_cluster(2, "prepare_timeout = '1h'");
  log_on_to_first_gateway(150);
  for (Terminal& terminal : terminals_) terminal.close_socket();
  log_on_to_first_gateway(20);

  const MoveProgress progress = run_move("gateway-0", DrainRequest{{.timeout = 2s}});
  EXPECT_EQ(progress.moved_count, 20);
  ASSERT_EQ(progress.unmoved.size(), 150);
  EXPECT_THAT(progress.unmoved[0].reason, HasSubstr("timeout"));
  EXPECT_EQ(get_status("gateway-0").state, NodeState::kDraining);
}

TEST_F(MoveTest, DrainFailsAndNamesTheConnectionsThatTimedOut) {
  start_cluster(2, "liveness_timeout = '3s'");
  log_on_to_first_gateway(1);
  const std::string account = choose_account("gateway-0");
  log_on(account).close_socket();
  const ProgramResult drain = run_command({"ctl", "drain", "gateway-0"});
  EXPECT_EQ(drain.exit_status, 1);
  EXPECT_THAT(drain.output, testing::ContainsRegex("lost: .*" + account + ".*timed_out.*moved 1 of 2"));
}

TEST_F(MoveTest, UndrainAfterTwoDrainsLeavesEveryConnection) {
  start_cluster(2);
  log_on_to_first_gateway(7);
  ChildProcess& target = nodes_.at("gateway-1").get_process();
  target.send_signal(SIGSTOP);
  controller_->send_request({"gateway-0"}, DrainRequest{}, [](const auto&) {});
  run_loop_until([&] { return read_metric("gateway-0", "hst_pending_handoff_requests") == 7; });
  controller_->send_request({"gateway-0"}, DrainRequest{{.rate = 0.1}}, [](const auto&) {});
  send_request("gateway-0", UndrainRequest{});
  target.send_signal(SIGCONT);
  run_loop_until([&] { return read_metric("gateway-0", "hst_pending_handoff_requests") == 0; });
  EXPECT_EQ(read_metric("gateway-0", R"(hst_handoff_attempts_total{outcome="committed"})"), 0);
}

TEST_F(MoveTest, RefusedMoveIsRetriedUntilItsTimeout) {
  uses_scenario_nodes_ = true;
  start_cluster(2);
  log_on_to_first_gateway(1);
  send_command("gateway-1", scenario_node::RefuseHandoffs{1h});
  const MoveProgress progress = run_move("gateway-0", MoveRequest{.policy = {.timeout = 1500ms}});
  ASSERT_EQ(progress.unmoved.size(), 1);
  EXPECT_EQ(progress.unmoved[0].reason, "gateway-1: the node is set to refuse handoffs");

  send_command("gateway-1", scenario_node::RefuseHandoffs{700ms});
  EXPECT_EQ(run_move("gateway-0", MoveRequest{}).moved_count, 1);
  stop_node("gateway-0", SIGINT);
  const auto handoffs = node_results::read_node_results(get_path("gateway-0.jsonl")).handoffs;
  ASSERT_EQ(handoffs.size(), 2);
  EXPECT_EQ(handoffs[0].outcome, node_results::RequestOutcome::kRefused);
  EXPECT_TRUE(handoffs[1].is_confirmed);
}

TEST_F(MoveTest, ChainContinuesToAThirdGatewayAndItsResultSurvivesSigkill) {
  uses_scenario_nodes_ = true;
  start_cluster(3);
  log_on_to_first_gateway(1);
  send_command("gateway-0", scenario_node::MoveOnce{{.targets = {"gateway-1", "gateway-2"}, .hop_count = 2}});
  const auto read_handoffs = [&](const std::string& name) {
    return node_results::read_node_results(get_path(name + ".jsonl")).handoffs;
  };
  run_loop_until([&] { return read_handoffs("gateway-1").size() + read_handoffs("gateway-2").size() == 1; });
  const bool is_first_hop_to_1 = !read_handoffs("gateway-1").empty();
  const std::string first_target = is_first_hop_to_1 ? "gateway-1" : "gateway-2";
  stop_node(first_target, SIGKILL);
  EXPECT_TRUE(read_handoffs(first_target).at(0).is_confirmed);
  EXPECT_EQ(get_status(is_first_hop_to_1 ? "gateway-2" : "gateway-1").connection_count, 1);
}

TEST_F(MoveTest, PolicySetsTheCountAndThePace) {
  uses_scenario_nodes_ = true;
  start_cluster(2);
  log_on_to_first_gateway(40);
  const auto count_moves = [&](const scenario_node::NodeCommand& command) {
    return scenario_node::decode_move_counts(send_command("gateway-0", command)).moved_count;
  };
  EXPECT_EQ(count_moves(scenario_node::MoveOnce{.fraction = 0.25}), 10);
  EXPECT_EQ(count_moves(scenario_node::MoveContinuously{{.duration = 200ms}, 50.0 / 30}), 10);
  EXPECT_EQ(run_move("gateway-0", MoveRequest{.policy = {.targets = {"gateway-0"}}}).moved_count, 20);
  const TimePoint start_time = read_clock();
  EXPECT_EQ(run_move("gateway-0", DrainRequest{{.rate = 50}}).moved_count, 20);
  EXPECT_GE(read_clock() - start_time, 380ms);
}

TEST_F(MoveTest, ShutdownWaitsForABrieflyUnavailableGateway) {
  uses_scenario_nodes_ = true;
  start_cluster(2);
  log_on_to_first_gateway(1);
  send_command("gateway-1", scenario_node::RefuseHandoffs{700ms});
  EXPECT_EQ(stop_node("gateway-0", SIGTERM), 0);
  exchange_order(terminals_.front());
}

TEST_F(MoveTest, ShutdownOutlastsAnOutageOfTheOnlyTarget) {
  start_cluster(2);
  log_on_to_first_gateway(1);
  ChildProcess& target = nodes_.at("gateway-1").get_process();
  target.send_signal(SIGSTOP);
  loop_.add_timer(read_clock() + 6s, [&] { target.send_signal(SIGCONT); });
  EXPECT_EQ(stop_node("gateway-0", SIGTERM), 0);
  exchange_order(terminals_.front());
}

TEST_F(MoveTest, ShutdownWithoutATargetClosesConnectionsBeforeTheDrainTimeout) {
  uses_scenario_nodes_ = true;
  start_cluster(4);
  const Terminal& first_terminal = log_on(choose_account("gateway-0"));
  const Terminal& second_terminal = log_on(choose_account("gateway-1"));
  const Terminal& third_terminal = log_on(choose_account("gateway-3"));
  stop_node("gateway-2", SIGKILL);
  send_command("gateway-3", scenario_node::RefuseHandoffs{1h});
  const TimePoint first_start_time = read_clock();
  EXPECT_EQ(stop_node("gateway-0", SIGTERM), 0);
  const Duration first_shutdown_duration = read_clock() - first_start_time;

  // For each of the last two gateways, every other one has a drain mark or is shutting down too.
  change_directory({.drain_marks = {{"gateway-0", true}, {"gateway-2", true}}});
  const TimePoint second_start_time = read_clock();  // The change has waited for the killed node.
  for (const char* name : {"gateway-1", "gateway-3"})
    send_command(name, scenario_node::RefuseHandoffs{1h});  // No connection moves between the two signals.
  nodes_.at("gateway-3").get_process().send_signal(SIGTERM);
  EXPECT_EQ(stop_node("gateway-1", SIGTERM), 1);
  EXPECT_EQ(wait_for_exit("gateway-3"), 1);
  EXPECT_THAT(nodes_.at("gateway-1").read_errors(), HasSubstr("connections that no gateway took: 2"));
  EXPECT_LT(first_shutdown_duration + (read_clock() - second_start_time), MovePolicy{}.timeout / 2);
  EXPECT_EQ(wait_for_close_reason(first_terminal), "the node is shutting down");
  EXPECT_EQ(wait_for_close_reason(second_terminal), "the node is shutting down");
  EXPECT_EQ(wait_for_close_reason(third_terminal), "the node is shutting down");
}

}  // namespace
}  // namespace hst::node
