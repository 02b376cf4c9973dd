#include "tests/unit/server/server_fixture.h"

namespace hst::server {
namespace {

using DiskSpaceTest = ServerFixture;

TEST_F(DiskSpaceTest, LogonsContinueWhileEveryDiskIsLowAndSessionsMoveToTheFirstThatRecovers) {
  is_replicated_ = true;
  start_cluster(2);
  for (const TestNode& node : nodes_) node.server->set_disk_space_low(true);
  run_for(5s);
  TestTerminal& terminal = log_on("alice");
  run_for(2min);
  terminal.write_text("add order\nget\n");
  expect_output(terminal, "order\n");
  EXPECT_EQ(get_admission().server->get_state(), NodeState::kServing);
  EXPECT_THAT(get_gateway(1).probe.activations, ElementsAre());

  get_gateway(1).server->set_disk_space_low(false);
  EXPECT_EQ(get_gateway(1).server->get_state(), NodeState::kServing);
  log_on("bob");
  run_until([&] { return get_gateway(1).server->get_connection_count() == 2; });
}

TEST_F(DiskSpaceTest, FreeSpaceDoesNotEndAnOperatorsDrain) {
  start_cluster(2);
  get_gateway(0).server->set_disk_space_low(true);
  directory_.drain_marks = {"gateway-0", "gateway-1"};
  publish_directory();
  get_gateway(1).server->set_disk_space_low(true);
  for (const std::size_t index : {0, 1}) {
    get_gateway(index).server->set_disk_space_low(false);
    EXPECT_EQ(get_gateway(index).server->get_state(), NodeState::kDrained);
  }
}

}  // namespace
}  // namespace hst::server
