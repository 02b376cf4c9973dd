// A move whose commit one party never confirms.
#include "tests/unit/server/server_fixture.h"

namespace hst::server {
namespace {

class HandoffConfirmationTest : public ServerFixture {
 protected:
  // Runs until the source has reported the commit.
  TestTerminal& commit_drain() {
    start_cluster(2);
    TestTerminal& terminal = log_on("alice");
    run_for(1s);
    get_gateway(0).server->start_drain();
    run_until([&] { return !get_gateway(0).probe.ends.empty(); });
    return terminal;
  }
};

TEST_F(HandoffConfirmationTest, DrainEndsWithoutTheClientWhichLearnsTheCommitFromTheTarget) {
  TestTerminal& terminal = commit_drain();
  terminal.is_cut_off = true;
  run_for(3s);
  ASSERT_EQ(get_gateway(0).server->get_pending_move_count(), 1);
  run_for(2s);
  EXPECT_EQ(get_gateway(0).server->get_pending_move_count(), 0);

  stop_transmission(get_gateway(0));
  terminal.is_cut_off = false;
  terminal.write_text("add a\nget\n");
  expect_output(terminal, "a\n");
}

TEST_F(HandoffConfirmationTest, DrainWaitsWhileNeitherPartyHasConfirmed) {
  commit_drain().is_cut_off = true;
  stop_transmission(get_gateway(1));
  run_for(10s);
  EXPECT_EQ(get_gateway(0).server->get_pending_move_count(), 1);
}

TEST_F(HandoffConfirmationTest, MoveOverlapsThePreviousHandoffOnlyUntilTheClientHasConfirmedIt) {
  start_cluster(2);
  TestTerminal& terminal = log_on("alice");
  run_for(1s);
  get_gateway(0).server->move_sessions({get_gateway(0).get_session("alice").get_id()}, {});
  run_until([&] { return !get_gateway(0).probe.ends.empty(); });
  terminal.is_cut_off = true;
  run_for(20ms);
  get_gateway(1).server->move_sessions({get_gateway(1).get_session("alice").get_id()}, {});
  run_for(20ms);
  terminal.is_cut_off = false;
  run_until([&] { return !get_gateway(1).probe.move_outcomes.empty(); });
  EXPECT_EQ(get_gateway(0).probe.overlapped_move_count, 0);
  EXPECT_EQ(get_gateway(1).probe.overlapped_move_count, 1);
}

}  // namespace
}  // namespace hst::server
