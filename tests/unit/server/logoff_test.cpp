// A client's close while its gateway cannot commit.
#include "tests/unit/server/account_fixture.h"

namespace hst::server {
namespace {

using LogoffTest = AccountTest;

// A disconnect counts the sessions that still wait for a resume.
TEST_F(LogoffTest, CloseBehindAnUncommittedOrderEndsTheSession) {
  TestTerminal& terminal = log_on(account_);
  place_order(terminal, 1);
  for (TestNode& node : nodes_) node.is_paused = &node != &get_gateway(0);
  terminal.write_text("order\n");
  run_for(10ms);
  terminal.endpoint->abort(terminal.handle, {ReasonCode::kShuttingDown, "logoff"});
  run_for(1500ms);
  for (TestNode& node : nodes_) node.is_paused = false;
  run_for(5s);
  EXPECT_THAT(get_gateway(0).probe.ends,
              ElementsAre(testing::Field(&SessionEnd::cause, CloseCause::kClosedByPeer)));
  const ControlReply::Body reply = send_request(get_gateway(0), DisconnectRequest{account_});
  EXPECT_EQ(std::get<Disconnected>(reply).connection_count, 0);
}

TEST_F(LogoffTest, CloseThatArrivesAfterItsFenceEndsTheSession) {
  TestTerminal& terminal = log_on(account_);
  place_order(terminal, 1);
  terminal.unreachable_addresses = {get_gateway(0).member.peer_address};
  terminal.endpoint->abort(terminal.handle, {ReasonCode::kShuttingDown, "logoff"});
  get_gateway(0).probe.ends.clear();
  run_until([&] { return !get_gateway(0).probe.ends.empty(); });
  EXPECT_EQ(get_gateway(0).probe.ends.at(0).cause, CloseCause::kFenced);
  terminal.unreachable_addresses.clear();
  run_for(3s);
  const ControlReply::Body reply = send_request(get_gateway(0), DisconnectRequest{account_});
  EXPECT_EQ(std::get<Disconnected>(reply).connection_count, 0);
}

TEST_F(LogoffTest, CloseAfterTheCrashOfItsGatewayKeepsItsCause) {
  for (const ConnectOptions& options : {ConnectOptions{connect_options_}, ConnectOptions{}}) {
    connect_options_ = options;
    account_ = choose_account(0);
    TestTerminal& terminal = log_on(account_);
    place_order(terminal, 1);
    stop_node(get_gateway(0));
    terminal.endpoint->abort(terminal.handle, {ReasonCode::kShuttingDown, "logoff"});
    run_for(35s);
    EXPECT_THAT(get_credit_account().end_causes, ElementsAre(CloseCause::kClosedByPeer));
    start_node(get_gateway(0));
    run_for(10s);
  }
}

}  // namespace
}  // namespace hst::server
