// A close of a frozen session, while its source cannot reach the target that takes over.
#include <gtest/gtest-spi.h>

#include "tests/unit/server/server_fixture.h"

namespace hst::server {
namespace {

class FrozenCloseTest : public ServerFixture {
 protected:
  TestTerminal& close_during_outage() {
    start_cluster(2);
    TestTerminal& terminal = log_on("alice");
    TestNode& source = get_gateway(0);
    Session& session = source.get_session("alice");
    source.server->move_sessions({session.get_id()}, {.targets = {"gateway-1"}});
    run_until([&] { return session.write("") == WriteStatus::kHeld; });
    source.only_reachable_address = terminal.address;
    session.close("risk limit");
    run_for(1s);
    // The application learns that its close is unconfirmed.
    EXPECT_THAT(source.probe.ends, ElementsAre(testing::Field(&SessionEnd::cause, CloseCause::kHandedOff)));
    EXPECT_EQ(get_gateway(1).server->get_connection_count(), 1);
    return terminal;
  }
};

TEST_F(FrozenCloseTest, CloseOutlastsTheFailureOfThePeerLink) {
  const TestTerminal& terminal = close_during_outage();
  run_for(100s);
  get_gateway(0).only_reachable_address.reset();
  run_for(35s);
  EXPECT_EQ(terminal.closed.value_or(Closed{}).reason, "risk limit");
}

// An expected failure: the source repeats the request only on a limited number of links.
TEST_F(FrozenCloseTest, CloseOutlastsAnOutageOfTwelveLivenessTimeouts) {
  const TestTerminal& terminal = close_during_outage();
  run_for(12 * server_endpoint_config_.liveness_timeout);
  get_gateway(0).only_reachable_address.reset();
  run_for(35s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(terminal.closed) << "the close was lost", "the close was lost");
}

// An expected failure: no other node knows of the close.
TEST_F(FrozenCloseTest, CloseOutlastsACrashOfTheSource) {
  const TestTerminal& terminal = close_during_outage();
  get_gateway(0).only_reachable_address.reset();
  start_node(get_gateway(0));
  run_for(35s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(terminal.closed) << "the close was lost", "the close was lost");
}

}  // namespace
}  // namespace hst::server
