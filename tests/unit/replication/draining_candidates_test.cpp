#include <gtest/gtest.h>

#include "tests/unit/replication/test_cluster.h"

namespace hst::replication_test {
namespace {

// Low disk space gives a node that state without a drain mark. The cluster is wider than the 16 candidates.
TEST(DrainingCandidatesTest, LogStartsWhileEveryOtherNodeIsDraining) {
  TestCluster cluster({.node_count = 20});
  for (std::size_t index = 1; index < cluster.get_node_count(); ++index)
    cluster.get_log(index).set_node_state(LogNodeState::kDraining);
  cluster.run_for(1s);
  cluster.restart_node(0);
  EXPECT_TRUE(cluster.run_until([&] { return cluster.get_log(0).can_commit(); }));
  cluster.run_for(1s);
  EXPECT_EQ(cluster.list_members(0).size(), 3);
}

}  // namespace
}  // namespace hst::replication_test
