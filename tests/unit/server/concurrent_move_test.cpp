// Several operations request the move of one connection.
#include <gtest/gtest-spi.h>

#include "tests/unit/server/server_fixture.h"

namespace hst::server {
namespace {

class ConcurrentMoveTest : public ServerFixture {
 protected:
  // The terminal is paused, so that no handoff finishes.
  ConcurrentMoveTest() {
    start_cluster(3);
    log_on("alice").is_cut_off = true;
  }

  Server& get_source() { return *get_gateway(0).server; }
  void unpause_terminal() { terminals_.front().is_cut_off = false; }

  void start_move(const MovePolicy& policy) {
    get_source().move_sessions({get_gateway(0).get_session("alice").get_id()}, policy,
                               [this](const MoveProgress& result) { move_result_ = result; });
  }

  MoveProgress move_result_;
};

TEST_F(ConcurrentMoveTest, MoveOutlastsTheTimeoutOfALaterMove) {
  start_move({.targets = {"gateway-1"}});
  EXPECT_EQ(run_move(get_gateway(0), {.targets = {"gateway-2"}, .timeout = 1s}).unmoved_count, 1);
  run_for(2s);
  EXPECT_FALSE(move_result_.is_finished);
  unpause_terminal();
  run_until([&] { return move_result_.is_finished; });
  EXPECT_EQ(move_result_.moved_count, 1);
  EXPECT_EQ(get_gateway(1).server->get_connection_count(), 1);
}

TEST_F(ConcurrentMoveTest, DrainOutlastsTheTimeoutOfALaterMove) {
  get_source().start_drain({});
  EXPECT_EQ(run_move(get_gateway(0), {.targets = {"gateway-2"}, .timeout = 1s}).unmoved_count, 1);
  run_for(3s);
  unpause_terminal();
  run_until([&] { return get_source().get_state() == NodeState::kDrained; });
  EXPECT_THAT(get_gateway(0).probe.move_outcomes, ElementsAre(HandoffOutcome::kCommitted));
}

TEST_F(ConcurrentMoveTest, MoveFailsAtItsOwnTimeoutDuringALaterDrain) {
  start_move({.timeout = 1s});
  get_source().start_drain({});
  run_for(1200ms);
  EXPECT_EQ(move_result_.unmoved_count, 1);
  unpause_terminal();
  run_until([&] { return get_source().get_state() == NodeState::kDrained; });
}

TEST_F(ConcurrentMoveTest, DrainOutlastsTheTimeoutOfALaterDrain) {
  TestTerminal& client = start_request(get_gateway(0), DrainRequest{});
  run_for(500ms);
  EXPECT_EQ(run_control_request(get_gateway(0), DrainRequest{{.timeout = 1s}}).unmoved_count, 1);
  run_for(2s);
  unpause_terminal();
  const MoveProgress result = std::get<MoveProgress>(wait_for_reply(client));
  EXPECT_EQ(result.moved_count, 1);
  EXPECT_EQ(result.unmoved_count, 0);
}

TEST_F(ConcurrentMoveTest, DrainFailsAtItsOwnTimeoutDuringALaterDrain) {
  const TimePoint start_time = now_;
  TestTerminal& first_client = start_request(get_gateway(0), DrainRequest{{.timeout = 1s}});
  run_for(500ms);
  TestTerminal& second_client = start_request(get_gateway(0), DrainRequest{});
  EXPECT_EQ(std::get<MoveProgress>(wait_for_reply(first_client)).unmoved_count, 1);
  EXPECT_LT(now_ - start_time, 1500ms);
  unpause_terminal();
  EXPECT_EQ(std::get<MoveProgress>(wait_for_reply(second_client)).moved_count, 1);
}

TEST_F(ConcurrentMoveTest, MoveOutlastsTheEndOfALaterDrain) {
  start_move({.targets = {"gateway-1"}});
  get_source().start_drain({});
  run_for(500ms);
  get_source().end_drain();
  run_for(500ms);
  unpause_terminal();
  run_until([&] { return move_result_.is_finished; });
  EXPECT_EQ(move_result_.moved_count, 1);
}

TEST_F(ConcurrentMoveTest, EndedDrainDoesNotContinueAfterALaterMoveHasFailed) {
  get_source().start_drain({});
  start_move({.timeout = 1s});
  get_source().end_drain();
  run_for(2s);
  unpause_terminal();
  run_for(3s);
  EXPECT_EQ(get_source().get_connection_count(), 1);
  EXPECT_EQ(get_source().get_pending_move_count(), 0);
}

using ConcurrentMoveExpectedFailureTest = ConcurrentMoveTest;

TEST_F(ConcurrentMoveExpectedFailureTest, LaterMoveRedirectsARunningHandoff) {
  start_move({.targets = {"gateway-1"}});
  run_for(100ms);
  start_move({.targets = {"gateway-2"}});
  unpause_terminal();
  run_until([&] { return move_result_.is_finished; });
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_gateway(2).server->get_connection_count(), 1),
                          "get_connection_count");
}

}  // namespace
}  // namespace hst::server
