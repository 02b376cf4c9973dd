// A handoff whose target falls silent just after it has received the session's account.
#include <gtest/gtest-spi.h>

#include "tests/unit/server/account_fixture.h"

namespace hst::server {
namespace {

using AccountTargetPauseTest = AccountTest;

TEST_F(AccountTargetPauseTest, SourceDoesNotTakeTheAccountBack) {
  connect_options_.failover_timeout = {};
  TestTerminal& terminal = log_on(account_);
  place_order(terminal, 1);
  get_gateway(0).server->move_sessions({get_source_session().get_id()}, {.targets = {"gateway-1"}},
                                       [](const MoveProgress&) {});
  TestNode& target = get_gateway(1);
  run_until([&] { return target.server->find_account(account_) != nullptr; });
  stop_transmission(target);
  target.is_paused = true;
  terminal.write_text("order\n");
  run_for(4s);
  EXPECT_THAT(list_owners(), ElementsAre("gateway-1"));
  target.is_paused = target.is_cut_off = false;
  expect_output(terminal, "2\n");
}

using AccountTargetPauseExpectedFailureTest = AccountTest;

TEST_F(AccountTargetPauseExpectedFailureTest, DrainThatTimesOutOnASilentTargetReportsItsCounts) {
  connect_options_.failover_timeout = {};
  place_order(log_on(account_), 1);
  const MovePolicy policy{.targets = {"gateway-1"}, .timeout = 2s};
  get_gateway(0).server->start_drain(policy);
  TestNode& target = get_gateway(1);
  run_until([&] { return target.server->find_account(account_) != nullptr; });
  stop_transmission(target);
  const ControlReply::Body reply = send_request(get_gateway(0), DrainRequest{.policy = policy});
  const bool has_counts = std::holds_alternative<MoveProgress>(reply);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_counts), "has_counts");
}

}  // namespace
}  // namespace hst::server
