// What a node does with accounts between its last turn and its exit.
#include <gtest/gtest-spi.h>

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
    get_gateway(0).probe.charged_end_cause = CloseCause::kClosedLocally;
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

TEST_F(AccountShutdownTest, ClosedSessionGetsItsAccountFromAnotherNode) {
  TestTerminal& terminal = separate_session_from_account();
  const TimePoint start_time = now_;
  get_source().close_connections();
  wait_for_exit(get_gateway(0));
  EXPECT_THAT(get_gateway(0).probe.ends,
              ElementsAre(testing::Field(&SessionEnd::cause, CloseCause::kClosedLocally)));
  place_order(terminal, 1002);
  EXPECT_LT(now_ - start_time, 2500ms);
}

// Each return of the account starts a new ownership on gateway-1.
TEST_F(AccountShutdownTest, TwoStoppingNodesGetAnAccountThatHasJustMoved) {
  TestTerminal& terminal = log_on(account_);
  TestTerminal& first_paused_terminal = log_on(account_);
  TestTerminal& second_paused_terminal = log_on(account_);
  place_order(terminal, 1);
  first_paused_terminal.is_cut_off = true;
  run_move(get_gateway(0), {.targets = {"gateway-2"}, .timeout = 1s});
  second_paused_terminal.is_cut_off = true;
  run_move(get_gateway(2), {.targets = {"gateway-1"}, .timeout = 100ms});
  ASSERT_THAT(list_owners(), ElementsAre("gateway-1"));
  for (const std::size_t index : {0, 2}) {
    get_gateway(index).probe.charged_end_cause = CloseCause::kClosedLocally;
    get_gateway(index).server->close_connections();
  }
  run_for(1100ms);
  place_order(terminal, 2002);
}

TEST_F(AccountShutdownTest, ClosedSessionEndsInTimeIfItsAccountDoesNotArrive) {
  separate_session_from_account();
  get_gateway(1).is_paused = true;
  const TimePoint start_time = now_;
  get_source().close_connections();
  wait_for_exit(get_gateway(0));
  EXPECT_LT(now_ - start_time, 2100ms);
  EXPECT_THAT(get_gateway(0).probe.ends,
              ElementsAre(testing::Field(&SessionEnd::cause, CloseCause::kClosedLocally)));
}

TEST_F(AccountShutdownTest, AccountSurvivesTheStopOfAllNodesDuringItsLastMove) {
  separate_session_from_account();
  get_gateway(1).probe.charged_end_cause = CloseCause::kClosedLocally;
  int handler_count = 0;
  for (const std::size_t index : {0, 1}) {
    static_cast<CreditSession&>(get_gateway(index).get_session(account_)).deactivation_callback =
        [&](CreditAccount&) { ++handler_count; };
  }
  for (TestNode& node : nodes_) node.server->close_connections();
  run_until([&] {
    for (TestNode& node : nodes_) {
      if (node.server && node.server->get_shutdown_result()) stop_node(node);
    }
    return std::ranges::none_of(nodes_, [](const TestNode& node) { return node.server != nullptr; });
  });
  for (TestNode& node : nodes_) start_node(node);
  run_for(5s);
  EXPECT_GE(handler_count, 1);
  expect_next_total(2 + 1000 * handler_count);
}

TEST_F(AccountShutdownTest, DrainThatDoesNotWaitForResumesListsATimedOutSession) {
  TestTerminal& terminal = log_on(account_);
  place_order(terminal, 1);
  terminal.is_cut_off = true;
  run_until([&] { return get_source().get_connection_count() == 0; });
  const TimePoint start_time = now_;
  const MoveProgress result = run_control_request(
      get_gateway(0), DrainRequest{.policy = {.timeout = 2s}, .waits_for_resumes = false});
  EXPECT_LT(now_ - start_time, 3s);
  ASSERT_EQ(result.unmoved_count, 1);
  EXPECT_EQ(result.unmoved.at(0).account, account_);
  EXPECT_THAT(result.unmoved.at(0).reason, HasSubstr("resume_timeout"));
  terminal.is_cut_off = false;
  resume_terminal(terminal);
  place_order(terminal, 2);
  run_until([&] { return get_source().get_state() == NodeState::kDrained; });
}

using AccountShutdownExpectedFailureTest = AccountShutdownTest;

TEST_F(AccountShutdownExpectedFailureTest, ClosedSessionGetsItsAccountFromAPausedNode) {
  separate_session_from_account();
  bool had_account = false;
  get_source_session().deactivation_callback = [&](CreditAccount&) { had_account = true; };
  get_gateway(1).is_paused = true;
  get_source().close_connections();
  wait_for_exit(get_gateway(0));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(had_account), "had_account");
}

}  // namespace
}  // namespace hst::server
