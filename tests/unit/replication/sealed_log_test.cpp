#include "group_fixture.h"

namespace hst::replication_test {
namespace {

// The owner has crashed and restarted, so its log is sealed with a connection that can be resumed.
struct SealedLogFixture : GroupFixture {
  explicit SealedLogFixture(const ClusterOptions& options = {.node_count = 6}) : GroupFixture(options) {}

  void restart_owner() {
    cluster.restart_node(0);
    cluster.run_for(2s);
    ASSERT_TRUE(wait_for_full_replication());
  }
  void drain_and_kill_nodes(const std::vector<std::size_t>& node_indexes) {
    for (const std::size_t index : node_indexes) cluster.set_drain_mark(index, true);
    for (const std::size_t index : node_indexes) {
      ASSERT_TRUE(cluster.run_until([&] { return cluster.get_log(index).is_drained(); }));
      cluster.kill_node(index);
    }
  }
  std::vector<std::size_t> list_running_nodes() {
    std::vector<std::size_t> node_indexes;
    for (std::size_t index = 0; index < cluster.get_node_count(); ++index) {
      if (cluster.get_process(index).is_running()) node_indexes.push_back(index);
    }
    return node_indexes;
  }
  // Tries each running node.
  std::size_t count_granted_resumes() {
    return std::ranges::count_if(list_running_nodes(), [&](std::size_t index) {
      const OwnershipId successor = workload.start_resume(cluster.get_process(index), ownership);
      const bool is_granted = std::holds_alternative<ResumeGranted>(workload.wait_for_resume(successor));
      cluster.run_for(100ms);
      return is_granted;
    });
  }
};

TEST(SealedLogTest, GrantsAResumeAfterAnyMembersWereDrained) {
  for (const std::vector<std::size_t>& slots : {std::vector<std::size_t>{0}, {1}, {1, 2}, {0, 1, 2}}) {
    SCOPED_TRACE(testing::PrintToString(slots));
    SealedLogFixture group;
    group.restart_owner();
    std::vector<std::size_t> node_indexes;
    for (const std::size_t slot : slots) node_indexes.push_back(group.members[slot]);
    group.drain_and_kill_nodes(node_indexes);
    group.cluster.kill_node(group.list_running_nodes().back());
    EXPECT_EQ(group.count_granted_resumes(), 1U);
  }
}

TEST(SealedLogTest, GrantsAResumeAfterEachMemberWasDestroyedInTurn) {
  SealedLogFixture group;
  group.restart_owner();
  for (const std::size_t member : group.members) {
    group.cluster.kill_node(member);
    group.cluster.run_for(5s);
    group.workload.query_members(group.ownership, QueryKind::kProbe);
  }
  EXPECT_EQ(group.count_granted_resumes(), 1U);
  EXPECT_EQ(group.workload.repeat_query(group.ownership), make_delivered(100));
}

TEST(SealedLogTest, GrantsAResumeAfterARestartAndThenALossAmongThreeNodes) {
  SealedLogFixture group({.node_count = 3});
  group.restart_owner();
  group.cluster.kill_node(1);
  EXPECT_EQ(group.count_granted_resumes(), 1U);
}

TEST(SealedLogTest, GrantsAResumeAfterTwoMembersStoppedTogether) {
  SealedLogFixture group;
  group.restart_owner();
  for (const std::size_t slot : {1, 2}) group.cluster.get_log(group.members[slot]).start_close();
  for (const std::size_t slot : {1, 2}) EXPECT_TRUE(group.stop_node(group.members[slot], 1s));
  EXPECT_EQ(group.count_granted_resumes(), 1U);
}

TEST(SealedLogTest, NewMembersKnowOfAnEarlierResume) {
  SealedLogFixture group;
  group.restart_owner();
  ASSERT_EQ(group.count_granted_resumes(), 1U);
  group.drain_and_kill_nodes(group.members);
  EXPECT_EQ(group.count_granted_resumes(), 0U);
}

TEST(SealedLogTest, PausedOwnerFindsTheSealOnNewMembers) {
  SealedLogFixture group;
  Process& owner = group.cluster.get_process(0);
  owner.is_paused = true;
  group.workload.deliver_order(group.ownership);
  group.cluster.run_for(35s);
  group.cluster.set_drain_mark(group.members[1], true);
  ASSERT_TRUE(group.cluster.run_until([&] { return group.cluster.get_log(group.members[1]).is_drained(); }));
  owner.is_paused = false;
  EXPECT_FALSE(group.wait_for_acknowledgement(5s));
  EXPECT_NE(group.cluster.get_process(0).incarnation, group.ownership.incarnation);
  EXPECT_EQ(group.workload.repeat_query(group.ownership), make_delivered(100));
}

TEST(SealedLogTest, SurvivesAPowerLossOnAllNodesAtEachStepOfAMove) {
  for (Duration delay = 0us; delay < 6ms; delay += 200us) {
    SCOPED_TRACE(delay.count());
    SealedLogFixture group({.node_count = 5});
    group.restart_owner();
    for (const std::size_t slot : {1, 2}) group.cluster.set_drain_mark(group.members[slot], true);
    group.cluster.run_for(delay);
    for (const std::size_t index : group.list_running_nodes()) {
      group.cluster.kill_node(index);
      group.cluster.get_disk(index).lose_power();
    }
    group.cluster.get_disk(0).erase_files();
    for (std::size_t index = 0; index < 5; ++index) group.cluster.restart_node(index);
    ASSERT_TRUE(group.wait_for_full_replication());
    EXPECT_EQ(group.count_granted_resumes(), 1U);
  }
}

TEST(SealedLogTest, ExpiresOnNewMembersAtItsUsualTime) {
  SealedLogFixture group({.node_count = 6, .answer_retention = 10s});
  group.restart_owner();
  group.cluster.run_for(5s);
  group.drain_and_kill_nodes({group.members[1], group.members[2]});
  EXPECT_EQ(group.workload.repeat_query(group.ownership), make_delivered(100));
  group.cluster.run_for(5s);
  for (const LogMember& member : group.workload.get_histories().at(group.ownership).group.members)
    EXPECT_FALSE(group.holds_table(TestCluster::get_node_index(member.name)));
  EXPECT_EQ(group.workload.repeat_query(group.ownership, QueryKind::kProbe, 15s), make_delivered(100));
}

TEST(SealedLogTest, ExpiresAtItsUsualTimeOnAHolderThatRestartsWithAWrongClock) {
  SealedLogFixture group({.answer_retention = 20s});
  TestCluster& cluster = group.cluster;
  group.restart_owner();
  cluster.get_disk(0).set_clock_offset(10min);
  const auto query_after_restart = [&] {
    cluster.restart_node(0);
    cluster.run_for(3s);
    return cluster.get_log(0).answer_query(group.ownership, {}, QueryKind::kProbe, {});
  };
  for (int count = 0; count < 5; ++count) EXPECT_EQ(query_after_restart(), make_delivered(100));
  cluster.kill_node(0);
  cluster.run_for(5s);
  EXPECT_EQ(query_after_restart(), kPending);
  EXPECT_FALSE(group.holds_table(0));
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_log(0).answer_query(group.ownership, {}, QueryKind::kProbe, {}), make_delivered(100));
}

}  // namespace
}  // namespace hst::replication_test
