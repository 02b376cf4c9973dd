// What a node tells the feed about its peers.
#include <gmock/gmock.h>

#include "storage/log_source.h"
#include "tests/unit/replication/test_cluster.h"

namespace hst::replication_test {
namespace {

TEST(WitnessTest, DrainCountsOnlyOnceItHasCopiedTheLogs) {
  TestCluster cluster({.node_count = 4});
  cluster.run_for(5s);
  const std::size_t witness_index = cluster.list_members(0).at(1);
  const LogSource& witness = cluster.get_log(witness_index).get_source();
  for (std::size_t index = 0; index < 4; ++index) cluster.set_sync_delay(index, 1s);
  cluster.set_drain_mark(0, true);
  cluster.get_log(0).set_node_state(LogNodeState::kDraining);
  cluster.run_for(600ms);
  ASSERT_FALSE(cluster.get_log(0).is_drained());
  EXPECT_THAT(witness.list_draining_peers(), testing::IsEmpty());
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_log(0).is_drained(); }, 2min));
  cluster.run_for(600ms);
  EXPECT_THAT(witness.list_draining_peers(), testing::ElementsAre("0"));
}

TEST(WitnessTest, LogStartsWithADrainedNodeIfNoOtherRuns) {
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
