#include "tests/system/node/node_fixture.h"

namespace hst::node {
namespace {

using EarlierToolTest = NodeFixture;

// The requests are those of a tool that predates --keep-logs.
TEST_F(EarlierToolTest, ChangeOfADrainMarkClearsTheKeepLogsMark) {
  start_cluster(3);
  for (const bool is_marked : {false, true}) {
    SCOPED_TRACE(is_marked);
    const std::string mark = make_keep_logs_mark("gateway-0");
    send_request("gateway-1", UpdateDirectoryRequest{{.drain_marks = {{"gateway-0", true}, {mark, true}}}});
    send_request("gateway-1", UpdateDirectoryRequest{{.drain_marks = {{"gateway-0", is_marked}}}});
    const auto status =
        std::get<NodeStatus>(send_request("gateway-1", StatusRequest{.lists_directory = true}));
    EXPECT_EQ(status.directory.drain_marks.contains("gateway-0"), is_marked);
    EXPECT_FALSE(status.directory.drain_marks.contains(mark));
  }
}

}  // namespace
}  // namespace hst::node
