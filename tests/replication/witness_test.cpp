// What a node tells the feed about its peers.
#include <gmock/gmock.h>

#include "storage/log_source.h"
#include "tests/replication/test_cluster.h"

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

}  // namespace
}  // namespace hst::replication_test
