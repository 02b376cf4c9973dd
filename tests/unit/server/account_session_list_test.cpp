#include "tests/unit/server/account_fixture.h"

namespace hst::server {
namespace {

class AccountSessionListTest : public AccountTest {
 protected:
  // More than an account lists of its past sessions.
  void run_short_sessions(bool should_end_sessions) {
    for (int index = 0; index < 300; ++index) {
      TestTerminal& terminal = log_on(account_);
      if (should_end_sessions) terminal.write_text("end others\n");
      log_off(terminal);
      run_for(10ms);
      terminals_.pop_back();
    }
  }

  // They make a checkpoint of the account due, which shortens the list.
  void place_many_orders(TestTerminal& terminal) {
    for (int total = 1; total <= kOrderCount; ++total) {
      terminal.write_text("order\n");
      run_until([&] { return !terminal.output.empty(); });
      terminal.output.clear();
    }
  }

  static constexpr int kOrderCount = 400;
};

TEST_F(AccountSessionListTest, EndedSessionCannotResumeAfterItHasLeftTheList) {
  TestTerminal& earlier = log_on(account_);
  run_for(100ms);
  earlier.is_cut_off = true;
  earlier.write_text("order\n");
  stop_node(get_gateway(0));
  run_short_sessions(/*should_end_sessions=*/true);
  TestTerminal& restarted = log_on(account_);
  place_many_orders(restarted);
  earlier.is_cut_off = false;
  resume_terminal(earlier);
  run_until([&] { return earlier.closed || !earlier.output.empty(); });
  ASSERT_EQ(earlier.output, "");
  EXPECT_EQ(earlier.closed->reason, "the account has ended this session");
  place_order(restarted, kOrderCount + 1);
}

TEST_F(AccountSessionListTest, SessionThatArrivesAfterItsAccountStaysListed) {
  connect_options_ = {};
  TestTerminal& idle = log_on(account_);
  const ConnectionId connection = get_source_session().get_connection_id();
  run_short_sessions(/*should_end_sessions=*/false);
  TestTerminal& busy = log_on(account_);
  idle.is_cut_off = true;
  get_gateway(0).server->start_drain({.targets = {"gateway-1"}});
  run_for(200ms);
  place_many_orders(busy);
  idle.is_cut_off = false;
  place_order(idle, kOrderCount + 1);
  EXPECT_EQ(get_gateway(1).server->find_account(account_)->end_session(connection), StreamOffset{6});
}

TEST_F(AccountSessionListTest, MovesKeepNoCompletedSessions) {
  TestTerminal& terminal = log_on(account_);
  run_short_sessions(/*should_end_sessions=*/false);
  for (const std::size_t index : {0, 1}) {
    run_move(get_gateway(index), {.targets = {get_gateway(index + 1).member.name}});
    place_many_orders(terminal);
    place_many_orders(terminal);
    EXPECT_THAT(get_gateway(index + 1).server->find_account(account_)->list_sessions(), testing::SizeIs(257));
  }
}

TEST_F(AccountSessionListTest, PipelinedOrderOfACrashedTerminalIsNotPlacedAfterItsSuccessorsList) {
  connect_options_ = {};
  TestTerminal& successor = log_on(account_);
  run_move(get_gateway(0), {.targets = {"gateway-1"}});
  TestTerminal& crashed = start_logon({account_, kDefaultLogonParameters});
  crashed.write_text("order\n");
  run_until([&] { return get_gateway(0).server->get_connection_count() == 1; });
  crashed.is_cut_off = true;
  run_for(100ms);
  ASSERT_THAT(get_gateway(1).server->find_account(account_)->list_sessions(), testing::SizeIs(1));
  place_order(successor, 1);
  log_off(successor);
  run_for(40s);
  expect_next_total(2);
}

TEST_F(AccountSessionListTest, PipelinedOrderDoesNotWaitForADeferredAcknowledgement) {
  terminal_config_.defer_acknowledgement = true;
  TestTerminal& terminal = start_logon({account_, kDefaultLogonParameters});
  const TimePoint start_time = now_;
  terminal.write_text("order\n");
  run_until([&] { return terminal.output == "1\n"; });
  EXPECT_LT((now_ - start_time) / 1ms, 100);
}

TEST_F(AccountSessionListTest, EndsOfUnlistedConnectionsDisplaceNoFinalOffset) {
  expect_next_total(1);
  TestTerminal& terminal = log_on(account_);
  Account& account = *get_gateway(0).server->find_account(account_);
  const ConnectionId earlier = account.list_sessions().front().connection;
  ASSERT_EQ(account.end_session(earlier), StreamOffset{6});
  for (std::uint64_t id = 1; id <= 400; ++id) account.end_session(ConnectionId{id});
  place_many_orders(terminal);
  EXPECT_EQ(account.end_session(earlier), StreamOffset{6});
}

TEST_F(AccountSessionListTest, LogonThatWasEndedBeforeItMetItsAccountPlacesNoOrder) {
  expect_next_total(1);
  TestTerminal& terminal = start_logon({account_, kDefaultLogonParameters});
  terminal.write_text("order\n");
  const auto get_connection_id = [&] { return terminal.endpoint->get_info(terminal.handle)->id; };
  run_until([&] { return get_connection_id() != ConnectionId{}; });
  Account& account = *get_gateway(0).server->find_account(account_);
  EXPECT_EQ(account.end_session(get_connection_id()), std::nullopt);
  EXPECT_THAT(account.list_sessions(), testing::SizeIs(1));
  run_for(1s);
  EXPECT_TRUE(terminal.closed.has_value());
  expect_next_total(2);
}

}  // namespace
}  // namespace hst::server
