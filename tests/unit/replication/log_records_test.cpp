// What log groups do with and without a controller.
#include "controller/log_records.h"

#include "controller/records.h"
#include "group_fixture.h"

namespace hst::replication_test {
namespace {

class LogRecordsTest : public testing::Test, protected GroupFixture {
 protected:
  LogRecordsTest() : GroupFixture({.node_count = 5, .answer_retention = 1min}) {}

  LogRecord read_record(Incarnation log) {
    return controller::decode_log(control_plane_.read_store().get_value(controller::make_log_key(log)));
  }
  void set_controller_cut(std::size_t node_index, bool is_cut) {
    control_plane_.set_link_cut(TestCluster::get_node_name(node_index), is_cut);
  }

  sim::EmbeddedControlPlane& control_plane_ = cluster.get_control_plane();
};

TEST_F(LogRecordsTest, FailoverResumeAndSealNeedNoController) {
  control_plane_.kill_controller();
  EXPECT_TRUE(commit_order());
  cluster.kill_node(0);
  EXPECT_EQ(workload.repeat_query(ownership, QueryKind::kFenceIfSilent, 150ms), make_delivered(200));
  const OwnershipId successor = workload.start_resume(cluster.get_process(members[1]), ownership);
  EXPECT_TRUE(std::holds_alternative<ResumeGranted>(workload.wait_for_resume(successor)));
  cluster.run_for(5min);
  EXPECT_EQ(cluster.get_log(members[1]).get_newest_generation(ownership.incarnation), UINT64_MAX);
  EXPECT_TRUE(holds_table(members[1])) << "only a record releases a copy";

  control_plane_.start_controller();
  ASSERT_TRUE(cluster.run_until([&] { return !holds_table(members[1]) && !holds_table(members[2]); }));
  EXPECT_EQ(read_record(ownership.incarnation).state, LogState::kFinished);
}

TEST_F(LogRecordsTest, FailedMemberIsReplacedOnlyOnceAControllerRuns) {
  control_plane_.kill_controller();
  cluster.kill_node(members[1]);
  cluster.run_for(1min);
  EXPECT_TRUE(is_member(members[1]));
  EXPECT_TRUE(commit_order());
  control_plane_.start_controller();
  EXPECT_TRUE(cluster.run_until([&] { return !is_member(members[1]); }));
  EXPECT_TRUE(commit_order(10ms));
}

TEST_F(LogRecordsTest, ChangeWaitsUntilTheJoiningNodeHasTheProposalAndIsWithdrawnIfItsCauseEnds) {
  for (std::size_t index = 1; index < cluster.get_node_count(); ++index)
    set_controller_cut(index, !is_member(index));
  cluster.set_node_isolated(members[1], true);
  cluster.run_for(5s);
  EXPECT_FALSE(read_record(ownership.incarnation).proposed_names.empty());
  EXPECT_EQ(cluster.list_members(0), members);
  cluster.set_node_isolated(members[1], false);
  cluster.run_for(3s);
  EXPECT_TRUE(read_record(ownership.incarnation).proposed_names.empty());
  EXPECT_TRUE(commit_order());
}

TEST_F(LogRecordsTest, FormerMemberGetsTheRecordAgainAfterAnEmptyDisk) {
  cluster.set_drain_mark(members[1], true);
  ASSERT_TRUE(cluster.run_until([&] { return !holds_table(members[1]); }));
  control_plane_.kill_controller();
  control_plane_.start_controller();
  restart_with_empty_disk(members[1]);
  cluster.run_for(5s);
  EXPECT_GT(cluster.get_log(members[1]).get_newest_generation(ownership.incarnation), 1);
}

// The chunks end there.
TEST_F(LogRecordsTest, EndIndexStaysThatOfTheFirstSealAfterAMove) {
  cluster.restart_node(0);
  cluster.run_for(3s);
  const LogRecord record = read_record(ownership.incarnation);
  ASSERT_EQ(record.state, LogState::kSealed);
  cluster.restart_node(members[1]);
  cluster.run_for(3s);
  EXPECT_GT(read_record(ownership.incarnation).rank.generation, record.rank.generation);
  EXPECT_EQ(read_record(ownership.incarnation).end_index, record.end_index);
}

TEST_F(LogRecordsTest, MembersSealALogWhoseOwnerCrashedRightAfterItsRegistration) {
  cluster.restart_node(0);
  const Incarnation log = cluster.get_process(0).incarnation;
  ASSERT_TRUE(cluster.run_until(
      [&] { return !control_plane_.read_store().get_value(controller::make_log_key(log)).empty(); }));
  cluster.kill_node(0);
  cluster.run_for(40s);
  const LogRecord record = read_record(log);
  EXPECT_EQ(record.state, LogState::kSealed);
  EXPECT_EQ(record.end_position, 0);
}

TEST_F(LogRecordsTest, StartOfAllMembersWithoutTheirDisksLosesNothingIfTheDisksReturn) {
  std::vector<sim::MemoryDisk::Snapshot> snapshots;
  for (const std::size_t index : members) cluster.kill_node(index);
  for (const std::size_t index : members) snapshots.push_back(cluster.get_disk(index).take_snapshot());
  for (const std::size_t index : members) restart_with_empty_disk(index);
  cluster.run_for(1min);
  EXPECT_EQ(read_record(ownership.incarnation).state, LogState::kOpen);
  for (const std::size_t index : members) cluster.kill_node(index);
  for (std::size_t slot = 0; slot < members.size(); ++slot)
    restart_with_old_disk(members[slot], snapshots[slot]);
  cluster.run_for(5s);
  EXPECT_EQ(read_record(ownership.incarnation).state, LogState::kSealed);
  EXPECT_EQ(workload.repeat_query(ownership), make_delivered(100));
}

// No member has a report of the two later processes, so only the controller knows of them.
TEST(DiskEpochTest, TwoDisksFromBeforeARestartGiveNoLowOffset) {
  GroupFixture group;
  TestCluster& cluster = group.cluster;
  cluster.drops_disk_reports = true;
  cluster.run_for(1s);
  std::vector<sim::MemoryDisk::Snapshot> snapshots;
  for (const std::size_t index : {0, 1}) snapshots.push_back(cluster.get_disk(index).take_snapshot());
  cluster.set_node_isolated(2, true);
  ASSERT_TRUE(group.commit_order(1s));
  for (const std::size_t index : {0, 1, 2}) cluster.kill_node(index);
  for (const std::size_t index : {0, 1}) cluster.restart_node(index);
  cluster.run_for(1s);
  for (const std::size_t index : {0, 1}) cluster.kill_node(index);
  // The verdict must outlast the process that gets it.
  for (const std::size_t index : {0, 1}) {
    group.restart_with_old_disk(index, snapshots[index]);
    cluster.restart_node(index);
  }
  cluster.set_node_isolated(2, false);
  cluster.restart_node(2);
  cluster.run_for(5s);
  // A client that has not seen the second order's acknowledgement cannot tell either.
  EXPECT_EQ(cluster.get_log(2).answer_query(group.ownership, {}, QueryKind::kProbe, {}), kUnknown);
}

}  // namespace
}  // namespace hst::replication_test
