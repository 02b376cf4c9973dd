// With replica_count = 1, each log's group has one member.
#include "group_fixture.h"

namespace hst::replication_test {
namespace {

TEST(OneCopyTest, CommitsAnOrderWithOneSyncAndNoOtherNode) {
  GroupFixture group({.replica_count = 1});
  EXPECT_EQ(group.members, std::vector<std::size_t>{0});
  for (const std::size_t index : {1, 2}) group.cluster.kill_node(index);
  group.cluster.run_for(5s);
  const std::uint64_t sync_count = group.cluster.get_log(0).get_statistics().sync_count;
  EXPECT_TRUE(group.commit_order());
  group.cluster.run_for(1s);
  EXPECT_EQ(group.cluster.get_log(0).get_statistics().sync_count, sync_count + 1);
}

TEST(OneCopyTest, GivesTheFinalOffsetAndResumesAfterAPowerLoss) {
  GroupFixture group({.replica_count = 1});
  group.cluster.kill_node(0);
  group.cluster.get_disk(0).lose_power();
  group.cluster.restart_node(0);
  EXPECT_EQ(group.workload.repeat_query(group.ownership), make_delivered(100));
  group.workload.check_disks({0});
  const OwnershipId successor = group.workload.start_resume(group.cluster.get_process(0), group.ownership);
  EXPECT_TRUE(std::holds_alternative<ResumeGranted>(group.workload.wait_for_resume(successor)));
}

TEST(OneCopyTest, AnswersUnknownSoonAfterTheLossOfTheDisk) {
  GroupFixture group({.replica_count = 1});
  group.restart_with_empty_disk(0);
  EXPECT_EQ(group.workload.repeat_query(group.ownership, QueryKind::kFence, 1s), kUnknown);
}

TEST(OneCopyTest, NodeThatLooksUpTheLogOfAStoppedOwnerLeavesTheQueryPending) {
  GroupFixture group({.replica_count = 1});
  group.cluster.kill_node(0);
  for (int query_index = 0; query_index < 3; ++query_index) {
    group.cluster.get_log(1).locate_log(group.ownership.incarnation, 0);
    group.cluster.run_for(500ms);
    ASSERT_NE(group.cluster.get_log(1).find_log_secret(group.ownership.incarnation), nullptr);
    EXPECT_EQ(group.workload.query_process(group.cluster.get_process(1), group.ownership, QueryKind::kFence),
              kPending);
  }
  group.cluster.restart_node(0);
  EXPECT_EQ(group.workload.repeat_query(group.ownership), make_delivered(100));
}

TEST(OneCopyTest, AnswersUnknownAfterTheRestoreOfAnOpenDirectory) {
  using enum sim::MemoryDisk::RestoreMode;
  for (const auto mode : {kCopy, kInPlace}) {
    GroupFixture group({.replica_count = 1});
    const sim::MemoryDisk::Snapshot snapshot = group.cluster.get_disk(0).take_snapshot();
    ASSERT_TRUE(group.commit_order());
    group.cluster.run_for(2s);
    group.cluster.kill_node(0);
    group.cluster.get_disk(0).restore_snapshot(snapshot, mode);
    group.cluster.restart_node(0);
    EXPECT_EQ(group.workload.repeat_query(group.ownership), kUnknown);
  }
}

TEST(OneCopyTest, CopyOfAClosedDirectoryKeepsItsAnswers) {
  GroupFixture group({.replica_count = 1});
  group.cluster.get_log(0).close_storage();
  group.cluster.kill_node(0);
  group.cluster.get_disk(0).restore_snapshot(group.cluster.get_disk(0).take_snapshot());
  group.cluster.restart_node(0);
  EXPECT_EQ(group.workload.repeat_query(group.ownership), make_delivered(100));
}

TEST(OneCopyTest, DrainMovesTheLogToAnotherNode) {
  GroupFixture group({.replica_count = 1});
  group.workload.end_ownership(group.ownership, EndRecord::Retention::kState);
  group.cluster.set_drain_mark(0, true);
  ASSERT_TRUE(group.cluster.run_until([&] { return group.cluster.get_log(0).is_drained(); }));
  const std::vector<std::size_t> members = group.cluster.list_members(0);
  ASSERT_EQ(members.size(), 2);
  ASSERT_TRUE(group.stop_node(0, 5s));
  EXPECT_EQ(
      group.workload.query_process(group.cluster.get_process(members[1]), group.ownership, QueryKind::kFence),
      make_delivered(100));
  group.workload.check_disks({1, 2});
}

}  // namespace
}  // namespace hst::replication_test
