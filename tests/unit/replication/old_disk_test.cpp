// Two block-level snapshots in one group, which show no damage themselves.
#include <gmock/gmock.h>

#include "group_fixture.h"

namespace hst::replication_test {
namespace {

// Nodes 0 and 1 have snapshots. Node 2 gets one later order, and then misses one that the others acknowledge.
struct OldDiskFixture : GroupFixture {
  explicit OldDiskFixture(bool changes_generation = false)
      : GroupFixture({.entry_cache_size = changes_generation ? 256 : ClusterOptions{}.entry_cache_size}) {
    cluster.run_for(1s);
    for (const std::size_t index : {0, 1}) snapshots.push_back(cluster.get_disk(index).take_snapshot());
    // A member that skips entries makes the owner start a generation with the same members.
    cluster.set_node_isolated(2, changes_generation);
    for (int count = 0; count < (changes_generation ? 10 : 1); ++count)
      EXPECT_TRUE(commit_order(1s, changes_generation ? 10'000 : 100));
    if (changes_generation) cluster.fail_links(2);
    cluster.set_node_isolated(2, false);
    cluster.run_for(changes_generation ? 25s : 3s);
    EXPECT_EQ(cluster.get_log(0).get_status().generation > 1, changes_generation);
    cluster.set_node_isolated(2, true);
    EXPECT_TRUE(commit_order(1s));
    for (const std::size_t index : {0, 1}) cluster.kill_node(index);
    cluster.fail_links(2);
    cluster.set_node_isolated(2, false);
  }

  // The client reports no position, as if it had missed each acknowledgement.
  DeliveryAnswer wait_for_answer(std::size_t node_index) {
    const auto query_node = [&] {
      return cluster.get_log(node_index).answer_query(ownership, {}, QueryKind::kFence, {});
    };
    for (int count = 0; count < 500 && query_node() == kPending; ++count) cluster.run_for(10ms);
    return query_node();
  }

  std::vector<sim::MemoryDisk::Snapshot> snapshots;
};

TEST(OldDiskTest, ThirdMemberDetectsTwoOldDisks) {
  for (const bool changes_generation : {false, true}) {
    for (const bool restarts_third_member : {false, true}) {
      SCOPED_TRACE(testing::Message() << "changes_generation=" << changes_generation
                                      << " restarts_third_member=" << restarts_third_member);
      OldDiskFixture group(changes_generation);
      if (restarts_third_member) group.cluster.restart_node(2);
      for (const std::size_t index : {0, 1}) group.restart_with_old_disk(index, group.snapshots[index]);
      EXPECT_EQ(group.wait_for_answer(2), kUnknown);
      group.cluster.run_for(1s);
      EXPECT_THAT(replay_cluster_logs({&group.cluster.get_disk(2)}, [](const auto&) {}).uncertain_ends,
                  testing::Contains(testing::HasSubstr("has lost its disks")));
    }
  }
}

TEST(OldDiskTest, CandidateRelaysTheEvidenceToAVoterThatTheThirdMemberDoesNotReach) {
  OldDiskFixture group;
  group.cluster.set_link_cut(1, 2, true);
  for (const std::size_t index : {0, 1}) group.restart_with_old_disk(index, group.snapshots[index]);
  EXPECT_EQ(group.wait_for_answer(0), kUnknown);
}

void run_with_each_old_disk(void (*test_body)(OldDiskFixture& group, std::size_t old_index)) {
  for (const std::size_t old_index : {0, 1}) {
    SCOPED_TRACE(old_index);
    OldDiskFixture group;
    group.restart_with_old_disk(old_index, group.snapshots[old_index]);
    test_body(group, old_index);
  }
}

TEST(OldDiskTest, ForcedRecoveryWithAnOldDiskGivesNoOffset) {
  run_with_each_old_disk([](OldDiskFixture& group, std::size_t old_index) {
    ASSERT_EQ(group.wait_for_answer(2), kPending);
    for (const std::size_t index : {old_index, std::size_t{2}})
      group.cluster.get_log(index).force_recovery("0");
    EXPECT_EQ(group.wait_for_answer(2), kUnknown);
  });
}

TEST(OldDiskTest, OneOldDiskLeavesTheOffsetExact) {
  run_with_each_old_disk([](OldDiskFixture& group, std::size_t old_index) {
    group.cluster.restart_node(1 - old_index);
    EXPECT_EQ(group.wait_for_answer(2), make_delivered(300));
    ASSERT_TRUE(group.wait_for_full_replication());

    // The repair has ended, so a second old disk is a single fault again.
    group.cluster.restart_node(old_index);
    group.restart_with_old_disk(1 - old_index, group.snapshots[1 - old_index]);
    ASSERT_TRUE(group.wait_for_full_replication());
    const OwnershipId successor = group.workload.start_resume(group.cluster.get_process(2), group.ownership);
    EXPECT_TRUE(std::holds_alternative<ResumeGranted>(group.workload.wait_for_resume(successor)));
  });
}

TEST(OldDiskTest, IdleClusterStopsWriting) {
  GroupFixture group;
  group.cluster.run_for(3s);
  const std::uint64_t sync_count = group.cluster.get_log(1).get_statistics().sync_count;
  group.cluster.run_for(30s);
  EXPECT_EQ(group.cluster.get_log(1).get_statistics().sync_count, sync_count);
}

}  // namespace
}  // namespace hst::replication_test
