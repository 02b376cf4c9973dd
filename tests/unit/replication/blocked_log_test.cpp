// A log that waits for a lost or draining node shows in the status, and can be released.
#include "group_fixture.h"
#include "hst/account_store.h"

namespace hst::replication_test {
namespace {

TEST(BlockedLogTest, ForcedRecoveryReleasesTheAccountsOfASealedLog) {
  GroupFixture group;
  TestCluster& cluster = group.cluster;
  cluster.commit_callback = [](Process& process) {
    if (process.log->take_own_record_size() > 0) process.log->submit_batch();
  };
  cluster.get_log(0).get_account_store().start_bootstrap();
  cluster.run_for(1s);
  for (const std::size_t index : group.members) cluster.get_log(index).start_close();
  cluster.run_for(100ms);
  for (const std::size_t index : group.members) ASSERT_TRUE(group.stop_node(index, 10s));
  for (const std::size_t index : {0, 1}) cluster.restart_node(index);
  cluster.run_for(5s);
  ReplicatedLog& log = cluster.get_log(0);
  ASSERT_FALSE(log.get_account_store().has_events());
  ASSERT_EQ(log.get_status().orphaned_logs.size(), 1U);

  for (const std::size_t index : {0, 1}) EXPECT_EQ(cluster.get_log(index).force_recovery("0").size(), 1U);
  cluster.run_for(5s);
  EXPECT_TRUE(log.get_account_store().has_events() || cluster.get_log(1).get_account_store().has_events());
  EXPECT_TRUE(log.get_status().orphaned_logs.empty());
}

TEST(BlockedLogTest, ForcedRecoveryOutlastsAChangeOfMembersThatNamesALostNode) {
  for (const std::size_t first_index : {2, 3}) {
    for (Duration delay = 0ms; delay < 2s; delay += 500ms) {
      SCOPED_TRACE(testing::Message() << "node " << first_index << ", " << delay.count() << " ns");
      GroupFixture group({.node_count = 4, .failure_domains = "aabb"});
      TestCluster& cluster = group.cluster;
      cluster.kill_node(first_index);
      cluster.run_for(delay);
      for (const std::size_t index : {2, 3}) cluster.kill_node(index);
      cluster.run_for(5s);
      for (const std::size_t index : {2, 3}) cluster.remove_from_directory(index);
      ASSERT_EQ(cluster.get_log(0).force_recovery("0").size(), 1U);
      cluster.run_for(3s);
      EXPECT_TRUE(group.commit_order(1s));
    }
  }
}

TEST(BlockedLogTest, DrainEndsAlthoughASealedLogHasFewerMembersThanReplicaCount) {
  TestCluster cluster({.node_count = 3, .failure_domains = "aaa"});
  Workload workload(cluster);
  cluster.kill_node(2);
  const LogNode later_node = cluster.remove_from_directory(2);
  cluster.run_for(1s);
  workload.open_connection(0);
  cluster.run_for(1s);
  cluster.restart_node(0);
  cluster.run_for(3s);
  cluster.add_to_directory(later_node);
  cluster.restart_node(2);
  cluster.run_for(3s);
  cluster.set_drain_mark(1, true);
  EXPECT_TRUE(cluster.run_until([&] { return cluster.get_log(1).is_drained(); }));
}

}  // namespace
}  // namespace hst::replication_test
