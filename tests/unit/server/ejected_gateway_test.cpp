#include "tests/unit/server/account_fixture.h"

namespace hst::server {
namespace {

class EjectedGatewayTest : public AccountTest {
 protected:
  // Without a drain mark, so that no handoff precedes the failovers.
  void eject_gateway(Duration queue_delay) {
    Endpoint& endpoint = get_gateway(0).server->get_endpoint();
    for (int round = 0; round < 3; ++round) {
      run_for(10ms);
      endpoint.queue_datagram({}, Bytes(1), now_ - queue_delay);
      endpoint.handle_queued_datagrams(/*is_socket_backlogged=*/false);
    }
    directory_.drain_marks.insert(make_ejection_mark("gateway-0"));
    publish_directory();
    run_for(1s);
  }
};

TEST_F(EjectedGatewayTest, IdleTerminalFailsOverUnlessItsAccountHasOneThatCannotResume) {
  TestTerminal& single_terminal = log_on(account_);
  place_order(single_terminal, 1);
  const std::string mixed_account = choose_account(0);
  TestTerminal& resumable_terminal = log_on(mixed_account);
  connect_options_.failover_timeout.reset();
  TestTerminal& other_terminal = log_on(mixed_account);
  place_order(other_terminal, 1);

  eject_gateway(1s);
  EXPECT_NE(single_terminal.resume_state, nullptr);
  run_for(3s);
  EXPECT_FALSE(resumable_terminal.closed || other_terminal.closed);
  place_order(resumable_terminal, 2);
}

TEST_F(EjectedGatewayTest, ShortDelayCausesNoFailover) {
  TestTerminal& terminal = log_on(account_);
  eject_gateway(250ms);
  place_order(terminal, 1);
  EXPECT_FALSE(terminal.closed);
}

}  // namespace
}  // namespace hst::server
