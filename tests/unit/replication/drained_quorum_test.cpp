// A node that was drained without keeping its logs may be discarded at any time.
#include "group_fixture.h"

namespace hst::replication_test {
namespace {

constexpr std::size_t kDrainedIndex = 2;
constexpr std::size_t kAbsentIndex = 3;

bool drain_node(TestCluster& cluster, std::size_t node_index) {
  cluster.set_drain_mark(node_index, true);
  cluster.run_for(1s);
  return cluster.run_until([&] { return cluster.get_log(node_index).is_drained(); });
}

TEST(DrainedQuorumTest, DrainedNodeDoesNotReplaceTheLastOtherMachine) {
  for (const bool is_stopped : {true, false}) {
    SCOPED_TRACE(testing::Message() << "is_stopped=" << is_stopped);
    GroupFixture group({.node_count = 4, .failure_domains = "aabc"});
    ASSERT_TRUE(drain_node(group.cluster, kDrainedIndex));
    ASSERT_TRUE(group.stop_node(kAbsentIndex, 10s));
    group.cluster.run_for(1s);
    EXPECT_FALSE(group.commit_order(1s)) << "only the drained node could be the second failure domain";
    if (is_stopped) {
      EXPECT_TRUE(group.stop_node(kDrainedIndex, 10s));
    } else {
      group.cluster.kill_node(kDrainedIndex);
    }
    group.cluster.remove_from_directory(kDrainedIndex);
    group.cluster.restart_node(kAbsentIndex);
    EXPECT_TRUE(group.commit_order(10s));
  }
}

// Stops the cluster, beginning with the last node, and starts it without the drained one. Returns whether all
// logs then become fully replicated.
bool restart_without_drained_node(GroupFixture& group, std::size_t node_count) {
  std::vector<std::size_t> indexes{1, 0};
  if (node_count > kAbsentIndex) indexes.insert(indexes.begin(), kAbsentIndex);
  for (const std::size_t index : indexes) {
    EXPECT_TRUE(group.stop_node(index, 20s));
    group.cluster.run_for(5s);
  }
  EXPECT_TRUE(group.stop_node(kDrainedIndex, 20s));
  group.cluster.remove_from_directory(kDrainedIndex);
  for (const std::size_t index : indexes) group.cluster.restart_node(index);
  group.cluster.run_for(40s);
  return group.wait_for_full_replication();
}

TEST(DrainedQuorumTest, DrainedNodeJoinsNoGroupWhileTheClusterStops) {
  GroupFixture group({.node_count = 4});
  ASSERT_TRUE(drain_node(group.cluster, kDrainedIndex));
  EXPECT_TRUE(restart_without_drained_node(group, 4));
}

// A node's shutdown begins with a drain.
TEST(DrainedQuorumTest, DrainedOwnerRegainsNoVoteWhileAMemberShutsDown) {
  GroupFixture group({.node_count = 4});
  ASSERT_TRUE(drain_node(group.cluster, kDrainedIndex));
  group.cluster.get_log(kAbsentIndex).set_node_state(LogNodeState::kDraining);
  group.cluster.run_for(1s);
  EXPECT_TRUE(restart_without_drained_node(group, 4));
}

TEST(DrainedQuorumTest, DrainedVoterCanBeRemovedWhileTheClusterIsStopped) {
  GroupFixture group;
  ASSERT_TRUE(drain_node(group.cluster, kDrainedIndex));
  EXPECT_TRUE(restart_without_drained_node(group, 3));
}

TEST(DrainedQuorumTest, DrainedNodeReplacesNoFailedMember) {
  GroupFixture group({.node_count = 4});
  ASSERT_TRUE(drain_node(group.cluster, kDrainedIndex));
  group.cluster.kill_node(kAbsentIndex);
  group.cluster.run_for(5s);
  EXPECT_FALSE(group.is_member(kDrainedIndex));
  EXPECT_FALSE(group.cluster.get_log(kDrainedIndex).is_removal_unsafe());
  EXPECT_TRUE(group.commit_order());
}

// The drained nodes' disks are gone, so a log that needed one would never commit again.
TEST(DrainedQuorumTest, DrainedNodesCanBeRemovedWhateverHappensToAnotherNode) {
  enum class Fault : std::uint8_t { kStop, kCrash, kRemoval };
  for (const std::size_t node_count : {3, 5}) {
    for (const Fault fault : {Fault::kStop, Fault::kCrash, Fault::kRemoval}) {
      SCOPED_TRACE(testing::Message() << "node_count=" << node_count << " fault=" << static_cast<int>(fault));
      if (fault == Fault::kRemoval && node_count == 3) continue;  // One of the two voters would be lost.
      GroupFixture group({.node_count = node_count, .replica_count = node_count});
      std::vector<std::size_t> drained_indexes{kDrainedIndex};
      if (node_count == 5) drained_indexes.push_back(4);
      for (const std::size_t index : drained_indexes) ASSERT_TRUE(drain_node(group.cluster, index));
      EXPECT_TRUE(fault != Fault::kStop || group.stop_node(1, 10s));
      group.cluster.kill_node(1);
      for (const std::size_t index : drained_indexes) {
        group.cluster.run_for(100ms);
        EXPECT_FALSE(group.cluster.get_log(index).is_removal_unsafe());
        group.cluster.kill_node(index);
        group.cluster.remove_from_directory(index);
      }
      fault == Fault::kRemoval ? void(group.cluster.remove_from_directory(1)) : group.cluster.restart_node(1);
      EXPECT_TRUE(group.commit_order(10s));
      EXPECT_TRUE(group.wait_for_full_replication(1min)) << group.cluster.describe_statuses();
    }
  }
}

TEST(DrainedQuorumTest, NodeKeepsItsVotesAndIsUnsafeToRemoveWhileAnotherIsDown) {
  GroupFixture group;
  ASSERT_TRUE(group.stop_node(1, 10s));
  EXPECT_FALSE(drain_node(group.cluster, kDrainedIndex));
  const ReplicatedLog& log = group.cluster.get_log(kDrainedIndex);
  EXPECT_TRUE(log.is_removal_unsafe());
  EXPECT_TRUE(group.commit_order());
  group.cluster.restart_node(1);
  EXPECT_TRUE(group.cluster.run_until([&] { return log.is_drained() && !log.is_removal_unsafe(); }));
}

TEST(DrainedQuorumTest, NodeThatStopsRightAfterItsMarkGivesUpItsVotesFirst) {
  for (Duration delay = 0us; delay < 6ms; delay += 200us) {
    SCOPED_TRACE(delay.count());
    GroupFixture group({.failure_domains = "aaa"});
    group.workload.end_ownership(group.ownership, EndRecord::Retention::kEndOffset);
    group.cluster.get_control_plane().set_delay(500us);
    group.cluster.set_drain_mark(0, true);
    group.cluster.run_for(delay);
    ReplicatedLog& log = group.cluster.get_log(0);
    log.start_close();
    ASSERT_TRUE(group.cluster.run_until([&] { return log.is_closed(); }));
    EXPECT_FALSE(log.is_removal_unsafe());
  }
}

TEST(DrainedQuorumTest, DrainEndsOnlyInAVerifiedTerm) {
  GroupFixture group({.node_count = 8});
  TestCluster& cluster = group.cluster;
  std::vector<std::size_t> absent_indexes;
  for (std::size_t index = 1; absent_indexes.size() < 2; ++index) {
    if (group.is_member(index) || std::ranges::count(cluster.list_members(index), 0) > 0) continue;
    absent_indexes.push_back(index);
  }
  for (const std::size_t index : absent_indexes) ASSERT_TRUE(group.stop_node(index, 10s));
  group.workload.end_ownership(group.ownership, EndRecord::Retention::kEndOffset);
  cluster.get_control_plane().kill_controller();
  cluster.get_control_plane().start_controller();
  EXPECT_FALSE(drain_node(cluster, 0));
  EXPECT_FALSE(cluster.get_log(0).is_removal_unsafe());
  for (const std::size_t index : absent_indexes) cluster.restart_node(index);
  EXPECT_TRUE(cluster.run_until([&] { return cluster.get_log(0).is_drained(); }));
}

TEST(DrainedQuorumTest, DrainedNodesDoNotBecomeAMajority) {
  GroupFixture group({.node_count = 5});
  for (const std::size_t index : {1, 2}) ASSERT_TRUE(drain_node(group.cluster, index));
  for (const std::size_t index : {3, 4}) ASSERT_TRUE(group.stop_node(index, 10s));
  EXPECT_FALSE(group.is_member(1) && group.is_member(2));
}

TEST(DrainedQuorumTest, UndrainedNodeReplacesAStoppingMachine) {
  GroupFixture group({.node_count = 4, .failure_domains = "aabc"});
  ASSERT_TRUE(drain_node(group.cluster, kDrainedIndex));
  group.cluster.set_drain_mark(kDrainedIndex, false);
  ASSERT_TRUE(group.stop_node(kAbsentIndex, 10s));
  EXPECT_TRUE(group.commit_order(1s));
}

TEST(DrainedQuorumTest, DrainedOwnerDoesNotRelyOnAnotherDrainedVoter) {
  GroupFixture group({.node_count = 5, .replica_count = 5, .failure_domains = "aaabb"});
  group.workload.end_ownership(group.ownership, EndRecord::Retention::kEndOffset);
  for (const std::size_t index : {4, 0}) ASSERT_TRUE(drain_node(group.cluster, index));
  for (const std::size_t index : {4, 0}) {
    group.cluster.kill_node(index);
    group.cluster.remove_from_directory(index);
  }
  group.cluster.run_for(40s);
  EXPECT_TRUE(group.wait_for_full_replication());
}

TEST(DrainedQuorumTest, RestartBetweenTheStopAndTheRemovalOfADrainedNodeBlocksNoLog) {
  for (const Duration delay : {Duration{100ms}, Duration{5s}}) {
    for (const bool is_stopped : {true, false}) {
      SCOPED_TRACE(testing::Message() << "delay=" << delay.count() << " is_stopped=" << is_stopped);
      GroupFixture group;
      ASSERT_TRUE(drain_node(group.cluster, kDrainedIndex));
      ASSERT_TRUE(group.stop_node(kDrainedIndex, 10s));
      group.cluster.run_for(delay);
      if (is_stopped) {
        ASSERT_TRUE(group.stop_node(1, 10s));
      }
      group.cluster.restart_node(1);
      EXPECT_TRUE(group.commit_order(10s));
      group.cluster.remove_from_directory(kDrainedIndex);
      EXPECT_TRUE(group.commit_order(10s));
    }
  }
}

TEST(DrainedQuorumTest, RestartBeforeTheRemovalOfAStoppedDrainedNodeBlocksNoGroupOfFour) {
  GroupFixture group({.node_count = 4, .replica_count = 4});
  ASSERT_TRUE(drain_node(group.cluster, kDrainedIndex));
  ASSERT_TRUE(group.stop_node(kDrainedIndex, 10s));
  group.cluster.run_for(5s);
  group.cluster.restart_node(1);
  group.cluster.run_for(1s);
  group.cluster.remove_from_directory(kDrainedIndex);
  EXPECT_TRUE(group.commit_order(10s));
}

TEST(DrainedQuorumTest, DrainedOwnerIsNotNeededForItsLogIfTwoNodesRemain) {
  GroupFixture group({.failure_domains = "aab"});
  group.workload.end_ownership(group.ownership, EndRecord::Retention::kEndOffset);
  ASSERT_TRUE(drain_node(group.cluster, 0));
  group.cluster.kill_node(0);
  group.cluster.remove_from_directory(0);
  group.cluster.run_for(40s);
  EXPECT_TRUE(group.wait_for_full_replication());
  EXPECT_EQ(group.workload.repeat_query(group.ownership), make_delivered(100));
}

}  // namespace
}  // namespace hst::replication_test
