// What a node does with accounts between its last turn and its exit.
#include "tests/unit/server/account_fixture.h"

namespace hst::server {
namespace {

class AccountShutdownTest : public AccountTest {
 protected:
  // With a commit_interval, the last records are still in the open batch when the log starts to close.
  AccountShutdownTest() {
    server_endpoint_config_.commit_interval = EndpointConfig::kMaxCommitInterval;
    start_node(get_gateway(0));
    run_for(5s);
  }

  Server& get_source() { return *get_gateway(0).server; }

  void wait_for_exit(TestNode& node) {
    run_until([&] { return node.server->get_shutdown_result().has_value(); });
    stop_node(node);
  }

  // Leaves a paused session on gateway-0, and returns the terminal that has taken the account to gateway-1.
  TestTerminal& separate_session_from_account() {
    TestTerminal& terminal = log_on(account_);
    TestTerminal& paused_terminal = log_on(account_);
    place_order(terminal, 1);
    paused_terminal.is_cut_off = true;
    run_move(get_gateway(0), {.targets = {"gateway-1"}, .timeout = 1s});
    EXPECT_THAT(list_owners(), ElementsAre("gateway-1"));
    get_gateway(0).probe.ends.clear();
    charge_ends(CloseCause::kClosedLocally);
    return terminal;
  }

  // A paused terminal cannot confirm its close, so the node seals its log at the close timeout.
  void expect_all_changes_committed(bool is_terminal_paused) {
    TestTerminal& terminal = log_on(account_);
    place_order(terminal, 1);
    terminal.is_cut_off = is_terminal_paused;
    // Otherwise the account would leave before the close, with all its changes.
    for (const std::size_t index : {1, 2}) get_gateway(index).server->start_drain({});
    run_for(1s);
    int total = 1;
    const auto charge_account = [&](const MoveProgress&) {
      if (auto* account = static_cast<CreditAccount*>(get_source().find_account(account_)))
        total = static_cast<int>(++account->spent);
    };
    get_source().close_connections();
    run_until([&] {
      // The callback of an empty move runs as a timer of the next iteration.
      get_source().move_sessions({}, {}, charge_account);
      return get_source().get_shutdown_result().has_value();
    });
    stop_node(get_gateway(0));
    EXPECT_GT(total, 1);
    for (const std::size_t index : {1, 2}) get_gateway(index).server->end_drain();
    expect_next_total(total + 1);
  }
};

TEST_F(AccountShutdownTest, ChangeOfTheLastIterationCommits) {
  expect_all_changes_committed(/*is_terminal_paused=*/false);
}

TEST_F(AccountShutdownTest, ChangeAtTheCloseTimeoutCommits) {
  expect_all_changes_committed(/*is_terminal_paused=*/true);
}

TEST_F(AccountShutdownTest, ClosedSessionEndsOnTheOwnerOfItsAccount) {
  TestTerminal& terminal = separate_session_from_account();
  const TimePoint start_time = now_;
  get_source().close_connections();
  wait_for_exit(get_gateway(0));
  EXPECT_THAT(get_gateway(0).probe.ends, ElementsAre(testing::Field(&SessionEnd::is_final, false)));
  run_until([&] { return !get_gateway(1).probe.ends.empty(); });
  place_order(terminal, 1002);
  EXPECT_LT(now_ - start_time, 2500ms);
}

TEST_F(AccountShutdownTest, SessionsOfTwoStoppingNodesEndAtAnAccountThatHasJustMoved) {
  TestTerminal& terminal = log_on(account_);
  TestTerminal& first_paused_terminal = log_on(account_);
  TestTerminal& second_paused_terminal = log_on(account_);
  place_order(terminal, 1);
  first_paused_terminal.is_cut_off = true;
  run_move(get_gateway(0), {.targets = {"gateway-2"}, .timeout = 1s});
  second_paused_terminal.is_cut_off = true;
  run_move(get_gateway(2), {.targets = {"gateway-1"}, .timeout = 100ms});
  ASSERT_THAT(list_owners(), ElementsAre("gateway-1"));
  charge_ends(CloseCause::kClosedLocally);
  for (const std::size_t index : {0, 2}) get_gateway(index).server->close_connections();
  run_for(1100ms);
  place_order(terminal, 2002);
}

TEST_F(AccountShutdownTest, ClosedSessionEndsOnceIfTheOwnerOfItsAccountIsPaused) {
  separate_session_from_account();
  get_gateway(1).is_paused = true;
  const TimePoint start_time = now_;
  get_source().close_connections();
  wait_for_exit(get_gateway(0));
  EXPECT_LT(now_ - start_time, 2100ms);
  run_for(3s);
  get_gateway(1).is_paused = false;
  run_for(10s);
  EXPECT_EQ(get_credit_account().spent, 1001);
  EXPECT_THAT(get_credit_account().end_causes, ElementsAre(CloseCause::kClosedLocally));
}

TEST_F(AccountShutdownTest, EndsSurviveTheStopOfAllNodes) {
  separate_session_from_account();
  for (TestNode& node : nodes_) node.server->close_connections();
  run_until([&] {
    for (TestNode& node : nodes_) {
      if (node.server && node.server->get_shutdown_result()) stop_node(node);
    }
    return std::ranges::none_of(nodes_, [](const TestNode& node) { return node.server != nullptr; });
  });
  for (TestNode& node : nodes_) start_node(node);
  run_for(5s);
  expect_next_total(2002);
}

TEST_F(AccountShutdownTest, DrainDoesNotWaitForATimedOutSessionWhichCanStillResume) {
  TestTerminal& terminal = log_on(account_);
  place_order(terminal, 1);
  terminal.is_cut_off = true;
  run_until([&] { return get_source().get_connection_count() == 0; });
  const TimePoint start_time = now_;
  EXPECT_EQ(run_control_request(get_gateway(0), DrainRequest{}).unmoved_count, 0);
  EXPECT_LT(now_ - start_time, 3s);
  EXPECT_EQ(get_source().get_state(), NodeState::kDrained);
  terminal.is_cut_off = false;
  resume_terminal(terminal);
  place_order(terminal, 2);
  EXPECT_THAT(get_credit_account().end_causes, testing::IsEmpty());
}

}  // namespace
}  // namespace hst::server
