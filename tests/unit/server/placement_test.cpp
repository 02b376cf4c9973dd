#include "tests/unit/server/server_fixture.h"

namespace hst::server {
namespace {

class PlacementTest : public ServerFixture {
 protected:
  std::size_t count_connections(std::size_t gateway_index) {
    return get_gateway(gateway_index).server->get_connection_count();
  }
};

TEST_F(PlacementTest, ConnectionsOfAnAccountStartToMoveTogether) {
  start_cluster(2);
  for (int index = 0; index < 12; ++index) log_on("trader-" + std::to_string(index % 4));
  EXPECT_EQ(run_move(get_gateway(0), {.rate = 1}).moved_count, 12);
  const auto& times = get_gateway(0).probe.attempt_times;
  EXPECT_EQ(std::set(times.begin(), times.end()).size(), 4);
  EXPECT_GE(times.back().second - times.front().second, 8s);
}

TEST_F(PlacementTest, AccountReturnsWhenItsGatewayIsReachableAgain) {
  start_cluster(3);
  get_gateway(0).server.reset();
  const std::string account = choose_account(0);
  TestTerminal& terminal = log_on(account);
  terminal.write_text("add a\n");
  run_for(100s);
  EXPECT_EQ(get_gateway(1).probe.activations.size() + get_gateway(2).probe.activations.size(), 1);
  start_node(get_gateway(0));
  log_on(account);
  run_for(6s);
  EXPECT_EQ(count_connections(0), 2);
  terminal.write_text("get\n");
  expect_output(terminal, "a\n");
}

TEST_F(PlacementTest, LogonFindsTheOnlyGatewayThatItsClientReaches) {
  start_cluster(3);
  for (int index = 0; index < 12; ++index) {
    start_logon({"account-" + std::to_string(index), kDefaultLogonParameters});
    terminals_.back().unreachable_addresses = {get_gateway(0).member.public_address,
                                               get_gateway(1).member.public_address};
  }
  run_for(29s);
  EXPECT_EQ(std::ranges::count(terminals_, true, &TestTerminal::is_logged_on), 12);
}

TEST_F(PlacementTest, AccountsFollowTheDirectoryWithoutACommand) {
  start_cluster(2);
  log_on(choose_account(0));
  for (const bool is_marked : {true, false}) {
    directory_.apply_change({.drain_marks = {{"gateway-0", is_marked}}});
    publish_directory();
    run_for(5s);
    EXPECT_EQ(count_connections(0), is_marked ? 0 : 1);
  }
}

TEST_F(PlacementTest, DeliberateMovesStayUntilARebalance) {
  start_cluster(3);
  for (int index = 0; index < 8; ++index) log_on(choose_account(0));
  run_control_request(get_gateway(0), DrainRequest{{.targets = {"gateway-1"}}});
  get_gateway(0).server->end_drain();
  run_for(20s);
  EXPECT_EQ(run_move(get_gateway(1), {.targets = {"gateway-2"}}).moved_count, 8);
  run_for(20s);
  EXPECT_EQ(run_control_request(get_gateway(2), RebalanceRequest{}).moved_count, 8);
  EXPECT_EQ(count_connections(0), 8);
}

TEST_F(PlacementTest, PacedRebalanceKeepsItsPace) {
  start_cluster(2);
  for (int index = 0; index < 4; ++index) log_on(choose_account(0));
  run_control_request(get_gateway(0), DrainRequest{});
  get_gateway(0).server->end_drain();
  EXPECT_EQ(run_control_request(get_gateway(1), RebalanceRequest{.policy = {.rate = 0.1}}).moved_count, 4);
  const auto& times = get_gateway(1).probe.attempt_times;
  EXPECT_GE(times.back().second - times.front().second, 29s);
}

TEST_F(PlacementTest, RemovedMemberCanHandOffNoConnection) {
  start_cluster(1);
  log_on("alice");
  directory_.members.erase(directory_.members.begin());
  get_gateway(0).server->set_directory(directory_);
  const TestTerminal& terminal = start_logon({"bob"});
  run_until([&] { return terminal.closed.has_value(); });
  EXPECT_EQ(terminal.closed->reason_code, ReasonCode::kNoTarget);
  EXPECT_EQ(count_connections(0), 1);
}

}  // namespace
}  // namespace hst::server
