#include "tests/unit/server/server_fixture.h"

namespace hst::server {
namespace {

using StreamProgressTest = ServerFixture;

TEST_F(StreamProgressTest, OrderCompletesIfThePathMtuFallsInsideIt) {
  start_cluster(1);
  TestTerminal& terminal = log_on("alice");
  terminal.write_text("add " + std::string(300'000, 'a') + "\n");  // The backlog starts the MTU search.
  run_for(1s);
  path_mtu_ = 1252;
  terminal.write_text("add ");
  run_for(1s);
  terminal.write_text(std::string(1300, 'b') + "\nfill 1\n");
  expect_output(terminal, "x");
}

TEST_F(StreamProgressTest, HalfCloseDuringAStallIsDeliveredWhenTheStallEnds) {
  is_replicated_ = true;
  server_endpoint_config_.liveness_timeout = terminal_config_.liveness_timeout = 120s;
  start_cluster(1);
  run_for(1s);
  TestTerminal& terminal = log_on("alice");
  run_for(1s);
  get_admission().is_paused = true;
  run_for(5s);
  terminal.endpoint->finish(terminal.handle);
  run_for(500ms);
  get_admission().is_paused = false;
  run_for(2s);
  ASSERT_TRUE(terminal.closed);
  EXPECT_EQ(terminal.closed->cause, CloseCause::kCompleted);
}

}  // namespace
}  // namespace hst::server
