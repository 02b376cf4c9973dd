#include "tests/unit/server/account_fixture.h"

namespace hst::server {
namespace {

using AccountCommitTest = AccountTest;

TEST_F(AccountCommitTest, ExceptionInDeactivationDiscardsItsChange) {
  TestTerminal& terminal = log_on(account_);
  place_order(terminal, 1);
  get_source_session().deactivation_callback = [](CreditAccount& account) {
    account.spent += 1000;
    throw std::runtime_error("internal detail");
  };
  log_off(terminal);
  run_for(1s);
  expect_next_total(2);
}

// The object has counted the discarded orders, so it would undo changes that the account does not have.
TEST_F(AccountCommitTest, SessionWithADiscardedTurnEndsWithoutItsAccount) {
  TestTerminal& terminal = log_on(account_);
  place_order(terminal, 1);
  charge_ends(CloseCause::kClosedLocally);
  terminal.write_text("order\nthrow\n");
  run_for(1s);
  EXPECT_THAT(get_gateway(0).probe.ends, ElementsAre(testing::Field(&SessionEnd::is_final, false)));
  EXPECT_THAT(get_credit_account().end_causes, ElementsAre(CloseCause::kClosedLocally));
  expect_next_total(2);
}

TEST_F(AccountCommitTest, VoidFinalDeactivationOfASessionThatCannotResumeRunsAgain) {
  connect_options_ = {};
  set_final_callback([](std::uint64_t& spent) { spent += 1000; });
  TestTerminal& terminal = log_on(account_);
  place_order(terminal, 1);
  run_for(100ms);
  get_gateway(0).only_reachable_address = terminal.address;
  terminal.endpoint->abort(terminal.handle);
  run_until([&] { return !get_gateway(0).probe.ends.empty(); });
  get_gateway(0).is_cut_off = true;
  place_order(log_on(account_), 2);
  get_gateway(0).is_cut_off = false;
  get_gateway(0).only_reachable_address.reset();
  run_for(5s);
  EXPECT_THAT(get_credit_account().end_causes, ElementsAre(CloseCause::kClosedByPeer));
  EXPECT_EQ(get_credit_account().spent, 1002U);
}

TEST_F(AccountCommitTest, ExceptionInOneDeactivationOfAStopKeepsTheChangesOfTheOthers) {
  for (int total = 1; total <= 4; ++total) place_order(log_on(account_), total);
  int call_count = 0;
  set_final_callback([&](std::uint64_t& spent) {
    spent += ++call_count == 2 ? 100 : 1000;
    if (call_count == 2) throw std::runtime_error("internal detail");
  });
  get_gateway(0).server->close_connections();
  run_until([&] { return get_gateway(0).server->get_shutdown_result().has_value(); });
  stop_node(get_gateway(0));
  run_for(5s);
  EXPECT_THAT(get_credit_account().end_causes, testing::SizeIs(4));
  expect_next_total(3005);
}

TEST_F(AccountCommitTest, StopCommitsTheDeactivationOfAPausedTerminal) {
  TestTerminal& terminal = log_on(account_);
  place_order(terminal, 1);
  get_source_session().deactivation_callback = [](CreditAccount& account) { account.spent += 1000; };
  terminal.is_cut_off = true;
  get_gateway(0).server->close_connections();
  run_until([&] { return get_gateway(0).server->get_shutdown_result().has_value(); });
  stop_node(get_gateway(0));
  expect_next_total(1002);
}

TEST_F(AccountCommitTest, AbandonedNodeHasNoAccount) {
  expect_next_total(1);
  get_gateway(0).server->abandon_sessions();
  EXPECT_THAT(list_owners(), testing::IsEmpty());
}

TEST_F(AccountCommitTest, IsolatedFormerOwnerDoesNotExposeTheAccount) {
  expect_next_total(1);
  get_gateway(0).is_cut_off = true;
  expect_next_total(2);
  run_for(5s);
  EXPECT_THAT(list_owners(), ElementsAre(testing::Ne("gateway-0")));
}

TEST_F(AccountCommitTest, AccountReturnsAfterItsOwnerCouldNotCommit) {
  TestTerminal& terminal = log_on(account_);
  place_order(terminal, 1);
  get_gateway(0).only_reachable_address = terminal.address;
  for (TestNode& node : nodes_) node.is_cut_off = &node != &get_gateway(0);
  run_until([&] { return !get_gateway(0).server->can_commit(); });
  EXPECT_THAT(list_owners(), testing::IsEmpty());
  get_gateway(0).only_reachable_address.reset();
  for (TestNode& node : nodes_) node.is_cut_off = false;
  run_for(5s);
  EXPECT_THAT(list_owners(), ElementsAre("gateway-0"));
  place_order(terminal, 2);
}

TEST_F(AccountCommitTest, SessionThatClosesWithoutAQuorumKeepsItsAccount) {
  connect_options_ = {};
  TestTerminal& terminal = log_on(account_);
  place_order(terminal, 1);
  const Server& server = *get_gateway(0).server;
  static_cast<CreditAccount*>(server.find_account(account_))->is_new_object = false;
  get_source_session().deactivation_callback = [](CreditAccount& account) { account.spent += 1000; };
  for (TestNode& node : nodes_) node.is_paused = &node != &get_gateway(0);
  run_until([&] { return !server.can_commit(); });
  ASSERT_EQ(server.find_account(account_), nullptr);
  get_source_session().close();
  run_for(500ms);
  for (TestNode& node : nodes_) node.is_paused = false;
  run_until([&] { return terminal.closed.has_value(); });
  run_for(5s);
  EXPECT_TRUE(static_cast<CreditAccount*>(server.find_account(account_))->is_new_object);
  expect_next_total(1002);
}

TEST_F(AccountCommitTest, TimedOutSessionsKeepTheirAccountThroughADrainAndAnException) {
  for (int index = 0; index < 3; ++index) log_on(account_);
  run_for(100ms);
  int call_count = 0;
  set_final_callback([&](std::uint64_t& spent) {
    spent += 1000;
    if (++call_count == 1) throw std::runtime_error("internal detail");
  });
  terminals_.clear();
  run_until([&] { return get_gateway(0).server->get_connection_count() == 0; });
  run_for(1s);
  ASSERT_EQ(call_count, 0);
  get_gateway(0).server->start_drain();
  run_for(100s);
  EXPECT_EQ(get_gateway(0).server->get_state(), NodeState::kDrained);
  expect_next_total(2001);
}

TEST_F(AccountCommitTest, LogonRepeatsAFailedRestore) {
  TestTerminal& failing = log_on(account_);
  place_order(failing, 1);
  get_gateway(0).probe.undecodable_account = account_;
  failing.write_text("throw\n");
  run_for(5s);
  ASSERT_THAT(list_owners(), testing::IsEmpty());
  get_gateway(0).probe.undecodable_account.clear();
  expect_next_total(2);
}

}  // namespace
}  // namespace hst::server
