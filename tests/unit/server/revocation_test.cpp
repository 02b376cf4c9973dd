#include "tests/unit/server/server_fixture.h"

namespace hst::server {
namespace {

class RevocationTest : public ServerFixture {};

// Only one of the two gateways knows of the revocation, and learns of it in each step of a handoff.
TEST_F(RevocationTest, AHandoffDoesNotEvadeIt) {
  start_cluster(2);
  for (const std::size_t informed_index : {0, 1}) {
    for (Duration delay{}; delay < 40ms; delay += 500us) {
      const std::string account = choose_account(0);
      TestTerminal& terminal = log_on(account);
      Server& source = *get_gateway(0).server;
      source.move_sessions({get_gateway(0).get_session(account).get_id()}, {}, [](const MoveProgress&) {});
      run_for(delay);
      if (informed_index == 0 && source.find_sessions(account).empty()) break;
      DirectoryState state = directory_;
      state.revocations = {make_account_revocation(account)};
      get_gateway(informed_index).server->set_directory(state);
      run_until([&] { return terminal.closed.has_value(); });
      EXPECT_EQ(terminal.closed->reason, "the account is revoked");
      EXPECT_EQ(terminal.closed->reason_code, ReasonCode::kUnauthorized);
    }
  }
}

TEST_F(RevocationTest, AResumeIsRejected) {
  is_replicated_ = true;
  connect_options_.failover_timeout = 200ms;
  start_cluster(2);
  run_for(1s);
  TestTerminal& terminal = log_on("alice");
  run_for(100ms);
  get_gateway(0).server.reset();
  directory_.revocations = {make_account_revocation("alice")};
  publish_directory();
  terminal.write_text("get\n");
  run_until([&] { return terminal.resume_state != nullptr; });
  terminal.handle = terminal.endpoint->resume(*terminal.resume_state);
  terminal.closed.reset();
  run_until([&] { return terminal.closed.has_value(); });
  EXPECT_THAT(terminal.closed->reason, HasSubstr("the account is revoked"));
  EXPECT_THAT(get_gateway(1).probe.activations, ElementsAre());
  EXPECT_THAT(get_admission().probe.activations, ElementsAre());
}

// The source is paused, so only the target gets the request, before it is active.
TEST_F(RevocationTest, ADisconnectReachesAConnectionBetweenTwoGateways) {
  start_cluster(2);
  TestTerminal& terminal = log_on("alice");
  TestTerminal& other_terminal = log_on("bob");
  TestNode& source = get_gateway(0);
  Server& target = *get_gateway(1).server;
  source.server->move_sessions({source.get_session("alice").get_id(), source.get_session("bob").get_id()}, {},
                               [](const MoveProgress&) {});
  run_until([&] { return target.get_endpoint().get_statistics().connection_count == 2; });
  source.is_paused = true;
  send_request(get_gateway(1), DisconnectRequest{"alice"});
  ASSERT_EQ(target.get_connection_count(), 0);
  source.is_paused = false;
  run_until([&] { return terminal.closed.has_value(); });
  EXPECT_EQ(terminal.closed->reason, "an operator disconnected the account");
  run_for(1s);
  EXPECT_FALSE(other_terminal.closed);
}

}  // namespace
}  // namespace hst::server
