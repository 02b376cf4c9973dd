#include "group_fixture.h"

namespace hst::replication_test {
namespace {

TEST(CommitTest, OneSlowOrFailedDiskDelaysNothing) {
  for (std::size_t slot = 0; slot < 3; ++slot) {
    SCOPED_TRACE(slot);
    GroupFixture group;
    group.cluster.set_sync_delay(group.members[slot], 1s);
    EXPECT_TRUE(group.commit_order());
    group.cluster.get_disk(group.members[slot]).fail_next_sync();
    EXPECT_TRUE(group.commit_order());
    group.cluster.run_for(5s);
    EXPECT_TRUE(group.commit_order());
    const ReplicationStatus status = group.cluster.get_log(0).get_status();
    EXPECT_EQ(status.members[slot].state, LogMemberState::kDiskFailed);
    EXPECT_GT(status.members[slot].lag_size, 100U);
    EXPECT_EQ(status.under_replicated_logs, std::vector{status.log});
  }
}

TEST(CommitTest, WaitsForTwoSyncs) {
  GroupFixture group;
  group.cluster.set_sync_delay(1, 1s);
  group.cluster.set_sync_delay(2, 1s);
  EXPECT_FALSE(group.commit_order(900ms));
  EXPECT_TRUE(group.wait_for_acknowledgement(3s));
}

TEST(CommitTest, NeverContinuesWithOneCopy) {
  GroupFixture group;
  group.cluster.set_node_isolated(0, true);
  group.cluster.set_node_isolated(1, true);
  EXPECT_FALSE(group.commit_order(2min));
  EXPECT_FALSE(group.cluster.get_log(0).can_commit());

  // No member has had a quorum for a seal, so the connection survives.
  group.cluster.set_node_isolated(0, false);
  group.cluster.set_node_isolated(1, false);
  EXPECT_TRUE(group.wait_for_acknowledgement(5s));
}

TEST(CommitTest, PipelinesBatchesWithOneMessageForEachMember) {
  GroupFixture group;
  const std::size_t initial_count = group.cluster.get_process(0).sent_message_count;
  for (int count = 0; count < 1000; ++count) {
    group.workload.deliver_order(group.ownership);
    group.cluster.run_for(20us);
  }
  EXPECT_TRUE(group.wait_for_acknowledgement(2ms));
  EXPECT_LE(group.cluster.get_process(0).sent_message_count - initial_count, 2010U);
}

// Member 2 is slower than member 1, and therefore on standby.
struct StandbyFixture : GroupFixture {
  StandbyFixture() {
    cluster.set_sync_delay(members[2], 400us);
    commit_orders(20);
  }
  void commit_orders(int order_count) {
    for (int count = 0; count < order_count; ++count) ASSERT_TRUE(commit_order(3ms)) << count;
  }
};

TEST(CommitTest, MemberOnStandbySyncsManyBatchesTogether) {
  StandbyFixture group;
  const auto count_syncs = [&] {
    return group.cluster.get_log(group.members[2]).get_statistics().sync_count;
  };
  const std::uint64_t initial_count = count_syncs();
  group.commit_orders(1000);
  EXPECT_LT(count_syncs() - initial_count, 150U);
  group.cluster.run_for(25ms);
  EXPECT_EQ(group.cluster.get_log(0).get_status().members[2].lag_size, 0U);
}

TEST(CommitTest, MemberOnStandbyReplacesASlowDiskWithinThreeCommitTimes) {
  for (const std::size_t slot : {0, 1}) {
    SCOPED_TRACE(slot);
    StandbyFixture group;
    group.cluster.set_sync_delay(group.members[slot], 1s);
    group.commit_orders(2);
    for (int count = 0; count < 100; ++count) ASSERT_TRUE(group.commit_order(1200us)) << count;
  }
}

TEST(CommitTest, CarriesABatchThatExceedsTheLinkBacklog) {
  GroupFixture group;
  constexpr std::size_t kSize = PeerNetwork::kMaxBacklogSize + 1;
  ASSERT_TRUE(group.commit_order(1s, kSize));
  group.cluster.kill_node(0);
  EXPECT_EQ(group.workload.repeat_query(group.ownership), make_delivered(100 + kSize));
  group.workload.check_disks({1, 2});
}

TEST(CommitTest, MembersThatReceiveOneMessageForTenSecondsAreNotReplaced) {
  TestCluster cluster({.node_count = 5, .byte_duration = 10us});
  Workload workload(cluster);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.is_fully_replicated(); }));
  const OwnershipId ownership = workload.open_connection(0);
  workload.deliver_order(ownership, 1'000'000);
  ASSERT_TRUE(cluster.run_until([&] { return workload.is_acknowledged(ownership); }, 11s));
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_log(0).get_status().member_change_count, 0U);
}

TEST(CommitTest, PausedMemberMissesReleasedEntriesAndIsRepaired) {
  GroupFixture group;
  constexpr std::size_t kOrderSize = 1 << 20;
  constexpr std::size_t kOrderCount = 60;
  group.cluster.get_process(1).is_paused = true;
  for (std::size_t count = 0; count < kOrderCount; ++count) ASSERT_TRUE(group.commit_order(10ms, kOrderSize));

  const std::size_t initial_size = group.cluster.get_process(0).sent_size;
  group.cluster.get_process(1).is_paused = false;
  group.cluster.get_process(2).is_paused = true;
  EXPECT_TRUE(group.commit_order(50ms));
  EXPECT_LT(group.cluster.get_process(0).sent_size - initial_size, kOrderCount * kOrderSize / 2)
      << "the owner has queued all that the member has missed";

  group.cluster.get_process(2).is_paused = false;
  group.workload.repeat_query(group.ownership);
  group.cluster.run_for(30s);
  group.workload.check_disks({1});
}

// Each generation becomes a span, and thus a record.
TEST(CommitTest, NeitherSizeNorAgeEndsAGeneration) {
  GroupFixture group;
  const std::uint64_t first_generation = group.cluster.get_log(0).get_status().generation;
  for (int second = 0; second < 50; ++second) {
    ASSERT_TRUE(group.commit_order(10ms, 400'000));
    group.cluster.run_for(1s);
  }
  group.cluster.run_for(60s);
  EXPECT_EQ(group.cluster.get_log(0).get_status().generation, first_generation);
}

TEST(CommitTest, IdleCostIsIndependentOfTheClusterSize) {
  const auto count_idle_messages = [](std::size_t node_count) {
    GroupFixture group({.node_count = node_count});
    const auto measure_process = [&](std::size_t max_link_count) {
      const Process& process = group.cluster.get_process(0);
      group.cluster.run_for(1s);
      const std::size_t initial_count = process.sent_message_count;
      group.cluster.run_for(10s);
      EXPECT_LE(process.opened_link_count, max_link_count);
      return process.sent_message_count - initial_count;
    };
    // Only the first process of a disk contacts all its partners.
    const std::size_t first_count = measure_process(32);
    group.cluster.restart_node(0);
    return std::pair{first_count, measure_process(4)};
  };
  const auto large_counts = count_idle_messages(64);
  const auto small_counts = count_idle_messages(8);
  EXPECT_LE(large_counts.first, small_counts.first * 11 / 10);
  EXPECT_LE(large_counts.second, small_counts.second * 11 / 10);
}

}  // namespace
}  // namespace hst::replication_test
