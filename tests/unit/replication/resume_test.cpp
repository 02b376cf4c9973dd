#include "group_fixture.h"

namespace hst::replication_test {
namespace {

template <typename Result>
bool has_resume_result(GroupFixture& group, std::size_t node_index, bool should_activate = true) {
  Workload& workload = group.workload;
  return std::holds_alternative<Result>(workload.wait_for_resume(
      workload.start_resume(group.cluster.get_process(node_index), group.ownership, should_activate)));
}

TEST(ResumeTest, GrantHasTheUnsavedOutputAndTheStateFromASnapshot) {
  GroupFixture group;
  ReplicatedLog& log = group.cluster.get_log(0);
  for (const OwnershipRecord::Details& details : std::initializer_list<OwnershipRecord::Details>{
           OutputRecord{StreamOffset{10}, StreamOffset{10}, to_bytes("abcd")},
           StateRecord{true, 2, to_bytes("checkpoint")},
           OutputRecord{StreamOffset{11}, StreamOffset{14}, to_bytes("ef")},
           StateRecord{false, 2, to_bytes("change")}, StateRecord{false, 2, {}},
           OutputRecord{StreamOffset{12}, StreamOffset{16}, to_bytes("g"), true},
           StateRecord{false, 2, to_bytes("100")}}) {
    log.append_ownership_record({group.ownership.connection, group.ownership.epoch, details});
  }
  log.submit_batch();
  group.cluster.kill_node(1);
  group.cluster.get_disk(1).erase_files();
  group.cluster.restart_node(1);
  group.cluster.run_for(1s);
  for (const std::size_t member : group.members) group.cluster.restart_node(member);
  ASSERT_TRUE(group.wait_for_full_replication());

  const OwnershipId successor = group.workload.start_resume(group.cluster.get_process(1), group.ownership);
  const auto* grant = std::get_if<ResumeGranted>(&group.workload.wait_for_resume(successor));
  ASSERT_NE(grant, nullptr);
  EXPECT_EQ(grant->predecessor.incarnation, group.ownership.incarnation);
  EXPECT_EQ(grant->predecessor.position, 3U);
  EXPECT_EQ(grant->delivered_offset, StreamOffset{100});
  EXPECT_EQ(grant->output_offset, StreamOffset{12});
  EXPECT_EQ(to_text(grant->output), "cdefg");
  EXPECT_TRUE(grant->has_fin);
  EXPECT_EQ(grant->state_version, 2U);
  EXPECT_EQ(to_text(grant->checkpoint), "checkpoint");
  ASSERT_EQ(grant->changes.size(), 2U);
  EXPECT_EQ(to_text(grant->changes[0]), "change");
}

TEST(ResumeTest, WrongSecretFencesNothing) {
  GroupFixture group;
  group.cluster.run_for(10ms);
  EXPECT_TRUE(std::holds_alternative<ResumeDenied>(
      group.cluster.get_log(1).request_resume({group.ownership, Secret{}, Epoch{9}})));
  group.cluster.run_for(1s);
  EXPECT_TRUE(group.commit_order());
}

TEST(ResumeTest, DeniesAStateThatPrecedesTheLastOutput) {
  GroupFixture group;
  group.cluster.get_log(0).append_ownership_record(
      {group.ownership.connection, group.ownership.epoch, OutputRecord{{}, {}, to_bytes("reply")}});
  group.cluster.get_log(0).submit_batch();
  EXPECT_TRUE(has_resume_result<ResumeDenied>(group, 1));
}

TEST(ResumeTest, NodeOutsideTheGroupIsMisdirected) {
  GroupFixture group({.node_count = 4});
  EXPECT_TRUE(has_resume_result<ResumeMisdirected>(group, 1 + 2 + 3 - group.members[1] - group.members[2]));
}

TEST(ResumeTest, RetryReplacesOnlyASuccessorThatWasNeverActivated) {
  GroupFixture group;
  group.cluster.kill_node(0);
  EXPECT_TRUE(has_resume_result<ResumeGranted>(group, 1, /*should_activate=*/false));
  const OwnershipId successor = group.workload.start_resume(group.cluster.get_process(2), group.ownership);
  EXPECT_TRUE(std::holds_alternative<ResumeGranted>(group.workload.wait_for_resume(successor)));
  group.workload.end_ownership(successor, EndRecord::Retention::kNothing);
  group.cluster.run_for(10ms);
  EXPECT_TRUE(has_resume_result<ResumeDenied>(group, 1));
}

TEST(ResumeTest, SealedLogGrantsOneResumeWhileEachDiskIsLostInTurn) {
  GroupFixture group;
  const auto replace_each_disk = [&] {
    for (const std::size_t member : {0, 1, 2, 0}) {
      group.restart_with_empty_disk(member);
      ASSERT_TRUE(group.wait_for_full_replication());
    }
  };
  replace_each_disk();
  EXPECT_TRUE(has_resume_result<ResumeGranted>(group, 1));
  group.cluster.run_for(10ms);
  replace_each_disk();
  EXPECT_TRUE(has_resume_result<ResumeDenied>(group, 2));
}

TEST(ResumeTest, SealedLogThatMayHaveLostAResumeGrantsNoOther) {
  for (const std::size_t member : {0, 1, 2}) {
    SCOPED_TRACE(member);
    GroupFixture group;
    group.cluster.restart_node(0);
    ASSERT_TRUE(group.wait_for_full_replication());
    group.cluster.set_node_isolated(0, true);
    ASSERT_TRUE(has_resume_result<ResumeGranted>(group, 1));
    group.cluster.run_for(100ms);

    for (const std::size_t node_index : {1, 2}) group.restart_with_empty_disk(node_index);
    group.cluster.set_node_isolated(0, false);
    ASSERT_TRUE(group.wait_for_full_replication());
    EXPECT_TRUE(has_resume_result<ResumeDenied>(group, member));
    EXPECT_EQ(group.workload.repeat_query(group.ownership), make_delivered(100));
  }
}

TEST(ResumeTest, DelayedFirstAttemptDoesNotFenceTheSecond) {
  GroupFixture group;
  group.cluster.kill_node(0);
  const OwnershipId predecessor = group.ownership;
  group.ownership = group.workload.start_resume(group.cluster.get_process(1), predecessor);
  group.cluster.run_for(1s);
  EXPECT_TRUE(std::holds_alternative<ResumeDenied>(
      group.cluster.get_log(2).request_resume({predecessor, Workload::kSecretHash, Epoch{2}})));
  group.cluster.run_for(1s);
  EXPECT_TRUE(group.commit_order());
}

}  // namespace
}  // namespace hst::replication_test
