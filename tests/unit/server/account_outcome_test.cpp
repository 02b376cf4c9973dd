// Code outside the handlers learns whether its change to an account has committed.
#include "tests/unit/server/account_fixture.h"

namespace hst::server {
namespace {

class AccountOutcomeTest : public AccountTest {
 protected:
  AccountOutcomeTest() { expect_next_total(1); }

  void change_account() {
    auto& account = static_cast<CreditAccount&>(*get_gateway(0).server->find_account(account_));
    account.spent += 1000;
    account.request_outcome([this](ChangeOutcome outcome) { outcomes_.push_back(outcome); });
  }

  void wait_for_outcome(ChangeOutcome expected_outcome) {
    run_until([&] { return !outcomes_.empty(); });
    EXPECT_THAT(outcomes_, ElementsAre(expected_outcome));
  }

  std::vector<ChangeOutcome> outcomes_;
};

TEST_F(AccountOutcomeTest, CommittedChangeSurvivesItsOwner) {
  change_account();
  wait_for_outcome(ChangeOutcome::kCommitted);
  stop_transmission(get_gateway(0));
  expect_next_total(1002);
}

TEST_F(AccountOutcomeTest, ChangeOfAnIsolatedOwnerIsVoid) {
  stop_transmission(get_gateway(0));
  change_account();
  expect_next_total(2);
  EXPECT_THAT(outcomes_, testing::IsEmpty());
  get_gateway(0).is_cut_off = false;
  wait_for_outcome(ChangeOutcome::kVoid);
  expect_next_total(3);
}

TEST_F(AccountOutcomeTest, EachChangeBeforeAMoveCommits) {
  get_gateway(0).server->start_drain();
  std::size_t change_count = 0;
  for (; get_gateway(0).server->find_account(account_) != nullptr; ++change_count) {
    change_account();
    run_for(1ms);
  }
  expect_next_total(static_cast<int>(1000 * change_count + 2));
  EXPECT_EQ(outcomes_, std::vector(change_count, ChangeOutcome::kCommitted));
}

TEST_F(AccountOutcomeTest, AbandonedNodeReportsAnUnknownOutcome) {
  stop_transmission(get_gateway(0));
  change_account();
  run_for(1s);
  get_gateway(0).server->abandon_sessions();
  wait_for_outcome(ChangeOutcome::kUnknown);
}

TEST_F(AccountOutcomeTest, CommandSucceedsOnlyAfterItsChangeHasCommitted) {
  EXPECT_TRUE(
      std::holds_alternative<ApplicationReply>(send_request(get_gateway(0), ApplicationRequest{account_})));
  for (TestNode& node : nodes_) node.is_paused = &node != &get_gateway(0);
  const ControlReply::Body reply = send_request(get_gateway(0), ApplicationRequest{account_});
  ASSERT_TRUE(std::holds_alternative<RequestFailed>(reply));
  EXPECT_THAT(std::get<RequestFailed>(reply).reason, HasSubstr("outcome is unknown"));
}

}  // namespace
}  // namespace hst::server
