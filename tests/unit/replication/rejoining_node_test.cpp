// A removed node returns with its disk after the other members of its log have been replaced.
#include "group_fixture.h"

namespace hst::replication_test {
namespace {

TEST(RejoiningNodeTest, NodeThatRejoinsAReplacedClusterLearnsOfItsSeal) {
  TestCluster cluster({.node_count = 6});
  const auto is_fully_replicated = [&] { return cluster.is_fully_replicated(); };
  std::vector<LogNode> new_nodes;
  for (const std::size_t index : {3, 4, 5}) {
    cluster.kill_node(index);
    new_nodes.push_back(cluster.remove_from_directory(index));
  }
  ASSERT_TRUE(cluster.run_until(is_fully_replicated));
  cluster.kill_node(0);
  cluster.run_for(40s);
  const LogNode removed_node = cluster.remove_from_directory(0);
  for (const LogNode& node : new_nodes) cluster.add_to_directory(node);
  for (const std::size_t index : {3, 4, 5}) cluster.restart_node(index);
  for (const std::size_t index : {1, 2}) {
    cluster.set_drain_mark(index, true);
    cluster.run_for(1s);
    ASSERT_TRUE(cluster.run_until([&] { return cluster.get_log(index).is_drained(); }));
    cluster.kill_node(index);
    cluster.remove_from_directory(index);
  }
  cluster.run_for(40s);
  ASSERT_TRUE(cluster.run_until(is_fully_replicated));
  cluster.add_to_directory(removed_node);
  cluster.restart_node(0);
  cluster.run_for(40s);
  ASSERT_TRUE(cluster.get_log(0).can_commit());
  EXPECT_TRUE(cluster.get_log(0).get_status().orphaned_logs.empty());
}

}  // namespace
}  // namespace hst::replication_test
