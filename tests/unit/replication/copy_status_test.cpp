// The status counts only the copies that the holders' current processes have confirmed.
#include "group_fixture.h"

namespace hst::replication_test {
namespace {

TEST(CopyStatusTest, ClosedGenerationCountsAsUnderReplicatedBeforeItsHoldersNoticeARestart) {
  GroupFixture group;
  group.cluster.kill_node(0);
  group.cluster.restart_node(0);
  group.cluster.run_for(1min);
  ASSERT_TRUE(group.wait_for_full_replication());
  group.restart_with_empty_disk(2);
  group.cluster.set_node_isolated(2, true);
  ASSERT_TRUE(group.cluster.run_until([&] { return group.cluster.get_process(2).is_running(); }));
  group.cluster.run_for(1us);
  EXPECT_EQ(std::ranges::count(group.cluster.get_log(2).get_status().under_replicated_logs,
                               group.ownership.incarnation),
            1);
}

TEST(CopyStatusTest, ReturnedMemberCountsOnlyAfterItHasSyncedWhatItMissed) {
  GroupFixture group;
  const std::size_t member = group.members[2];
  group.cluster.get_process(member).is_paused = true;
  group.cluster.run_for(4s);
  ASSERT_TRUE(group.commit_order(1s, 10'000));
  group.cluster.run_for(500ms);
  group.cluster.set_sync_delay(member, 300ms);
  group.cluster.get_process(member).is_paused = false;
  const ReplicatedLog& log = group.cluster.get_log(0);
  ASSERT_TRUE(group.cluster.run_until([&] {
    return std::ranges::count(log.get_status().under_replicated_logs, log.get_incarnation()) == 0;
  }));
  for (const LogMemberStatus& status : log.get_status().members) EXPECT_LT(status.lag_size, 10'000U);
}

TEST(CopyStatusTest, DomainWithHalfOfTheVotersLimitsTheDomainCount) {
  for (const auto& [replica_count, expected_count] : {std::pair{3U, 3U}, {4U, 2U}, {5U, 3U}}) {
    GroupFixture group({.node_count = 6, .replica_count = replica_count, .failure_domains = "abcabc"});
    const ReplicationStatus status = group.cluster.get_log(0).get_status();
    EXPECT_EQ(status.failure_domain_count, expected_count) << "replica_count=" << replica_count;
    EXPECT_TRUE(status.under_replicated_logs.empty());
  }
}

TEST(CopyStatusTest, DrainWaitsWhileAnotherLogNeedsTheNodeForItsQuorum) {
  GroupFixture group;
  group.cluster.kill_node(2);
  group.cluster.run_for(4s);
  group.cluster.set_drain_mark(1, true);
  const auto is_drained = [&] { return group.cluster.get_log(1).is_drained(); };
  EXPECT_FALSE(group.cluster.run_until(is_drained, 1min));
  group.cluster.restart_node(2);
  EXPECT_TRUE(group.cluster.run_until(is_drained));
}

TEST(CopyStatusTest, DrainWaitsWhileOnlyDrainingNodesHaveTheOpenGeneration) {
  GroupFixture group;
  for (const std::size_t index : group.members) group.cluster.set_drain_mark(index, true);
  const auto is_drained = [&] { return group.cluster.get_log(0).is_drained(); };
  EXPECT_FALSE(group.cluster.run_until(is_drained));
  group.cluster.set_drain_mark(2, false);
  EXPECT_FALSE(group.cluster.run_until(is_drained)) << "one node would have the only copy";
  group.cluster.set_drain_mark(1, false);
  group.workload.end_ownership(group.ownership, EndRecord::Retention::kEndOffset);
  EXPECT_TRUE(group.cluster.run_until(is_drained));
}

}  // namespace
}  // namespace hst::replication_test
