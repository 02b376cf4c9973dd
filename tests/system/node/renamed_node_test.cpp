#include <csignal>

#include "support/files.h"
#include "tests/system/node/node_fixture.h"

namespace hst::node {
namespace {

using RenamedNodeTest = NodeFixture;

TEST_F(RenamedNodeTest, NodeRefusesTheDirectoryOfItsFormerName) {
  create_cluster(2);
  start_node("gateway-0");
  stop_node("gateway-0", SIGKILL);
  rename(cluster_.get_node("gateway-0").log_directory, cluster_.get_node("gateway-1").log_directory);
  rename(cluster_.credentials_directory / "nodes/gateway-0.status-secret",
         cluster_.credentials_directory / "nodes/gateway-1.status-secret");
  RunningProgram node({"node", "--cluster", cluster_.path, "--name", "gateway-1"});
  run_loop_until([&] { return !node.read_output().empty() || node.get_process().poll_exit(); });
  EXPECT_THAT(node.read_errors(), testing::HasSubstr("gateway-0, which cannot be renamed"));
}

}  // namespace
}  // namespace hst::node
