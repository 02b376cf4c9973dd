#include "tests/unit/replication/test_cluster.h"

namespace hst::replication_test {
namespace {

TEST(DrainedVoterTest, LogStartsWithADrainedNodeIfNoOtherRuns) {
  for (const std::size_t node_count : {3U, 4U}) {
    for (const bool has_mark : {true, false}) {
      SCOPED_TRACE(testing::Message() << "node_count=" << node_count << " has_mark=" << has_mark);
      TestCluster cluster({.node_count = node_count});
      cluster.run_for(5s);
      cluster.set_drain_mark(1, has_mark);
      cluster.get_log(1).set_node_state(LogNodeState::kDraining);
      cluster.run_for(5s);
      cluster.kill_node(0);
      for (std::size_t index = 2; index < node_count; ++index) cluster.kill_node(index);
      cluster.restart_node(0);
      cluster.run_for(10s);
      EXPECT_EQ(std::ranges::count(cluster.list_members(0), 1U), 1);
      cluster.restart_node(2);
      EXPECT_TRUE(cluster.run_until([&] { return cluster.get_log(0).can_commit(); }, 30s));
    }
  }
}

}  // namespace
}  // namespace hst::replication_test
