#include "tests/unit/server/account_fixture.h"

namespace hst::server {
namespace {

class AccountSeparationTest : public AccountTest {
 protected:
  void check_unmovable_session(std::size_t state_size) {
    TestTerminal& unmovable = log_on(account_);
    get_source_session().state_size = state_size;
    TestTerminal& movable = log_on(account_);
    EXPECT_EQ(run_move(get_gateway(0), {.targets = {"gateway-1"}, .timeout = 1s}).moved_count, 1);
    run_for(10s);
    EXPECT_THAT(list_owners(), ElementsAre("gateway-0"));
    EXPECT_EQ(get_gateway(0).server->get_connection_count(), 2);
    place_order(unmovable, 1);
    place_order(movable, 2);
  }

  AccountSeparationTest() { connect_options_ = {}; }
};

TEST_F(AccountSeparationTest, SessionWithARefusedStateTradesAtTheSource) { check_unmovable_session(1); }

TEST_F(AccountSeparationTest, SessionWithAnOversizedStateTradesAtTheSource) {
  check_unmovable_session(std::size_t{3} << 20);
}

TEST_F(AccountSeparationTest, TerminalThatIsPausedInsideAnOrderDoesNotUndoAMove) {
  TestTerminal& paused = log_on(account_);
  log_on(account_);
  paused.write_text("ord");
  run_for(100ms);
  paused.is_cut_off = true;
  get_gateway(0).server->start_drain({.targets = {"gateway-1"}});
  run_for(1s);
  const auto find_account = [&] {
    return static_cast<CreditAccount*>(get_gateway(1).server->find_account(account_));
  };
  ASSERT_NE(find_account(), nullptr);
  find_account()->is_new_object = false;
  run_for(20s);
  ASSERT_NE(find_account(), nullptr);
  EXPECT_FALSE(find_account()->is_new_object);
  paused.is_cut_off = false;
  paused.write_text("er\n");
  expect_output(paused, "1\n");
}

TEST_F(AccountSeparationTest, TimerOfATerminalThatCannotReachTheOwnerGetsTheAccount) {
  TestTerminal& receiving = log_on(account_);
  receiving.unreachable_addresses = {get_gateway(1).member.public_address};
  get_source_session().set_timer(0, 1s);
  log_on(account_);
  EXPECT_EQ(run_move(get_gateway(0), {.targets = {"gateway-1"}, .timeout = 500ms}).moved_count, 1);
  run_for(15s);
  EXPECT_EQ(receiving.output, "timer\n");
}

TEST_F(AccountSeparationTest, TimerOfAPausedTerminalDoesNotUndoAMove) {
  log_on(account_).is_cut_off = true;
  get_source_session().set_timer(0, 1s);
  log_on(account_);
  EXPECT_EQ(run_move(get_gateway(0), {.targets = {"gateway-1"}, .timeout = 500ms}).moved_count, 1);
  run_for(15s);
  EXPECT_THAT(list_owners(), ElementsAre("gateway-1"));
  EXPECT_THAT(get_gateway(1).probe.ends, testing::IsEmpty());
}

TEST_F(AccountSeparationTest, SessionsReachTheirPlacementOnceAllCanMove) {
  TestTerminal& unmovable = log_on(account_);
  get_source_session().state_size = 1;
  log_on(account_);
  directory_.overrides[account_] = "gateway-1";
  publish_directory();
  run_until([&] { return get_gateway(1).server->get_connection_count() == 1; });
  CreditSession& session = get_source_session();
  place_order(unmovable, 1);
  run_for(5s);
  ASSERT_THAT(list_owners(), ElementsAre("gateway-0"));
  session.state_size = 0;
  run_for(15s);
  EXPECT_EQ(get_gateway(1).server->get_connection_count(), 2);
  place_order(unmovable, 2);
}

TEST_F(AccountSeparationTest, SessionsTradeOnTwoNodesThatRefuseHandoffs) {
  TestTerminal& first = log_on(account_);
  TestTerminal& second = log_on(account_);
  second.is_cut_off = true;
  get_gateway(0).server->start_drain();
  run_for(200ms);
  ASSERT_EQ(get_gateway(0).server->get_connection_count(), 1);
  directory_.drain_marks = {"gateway-0", "gateway-1", "gateway-2"};
  publish_directory();
  run_for(12s);
  second.is_cut_off = false;
  for (int total = 1; total <= 6; ++total) place_order(total % 2 == 0 ? first : second, total);
  EXPECT_EQ(get_gateway(0).server->get_connection_count(), 1);
}

}  // namespace
}  // namespace hst::server
