#include <gmock/gmock.h>

#include "group_fixture.h"

namespace hst::replication_test {
namespace {

using RestoreMode = sim::MemoryDisk::RestoreMode;

// Process 2 wins an election, and is isolated while the owner commits an order in a later term.
void elect_and_depose_leader(GroupFixture& group) {
  Process& leader = group.cluster.get_process(2);
  group.cluster.get_process(0).is_paused = true;
  for (int count = 0; count < 20; ++count) {
    group.workload.query_process(leader, group.ownership, QueryKind::kProbe);
    group.cluster.run_for(Workload::kQueryInterval);
  }
  ASSERT_EQ(leader.log->get_status().election_count, 1U);
  group.cluster.set_node_isolated(2, true);
  group.cluster.get_process(0).is_paused = false;
  ASSERT_TRUE(group.commit_order(100ms));
}

TEST(FenceTest, ElectionOverlapsTheFailoverTimeout) {
  GroupFixture group;
  group.cluster.kill_node(0);
  EXPECT_EQ(group.workload.repeat_query(group.ownership, QueryKind::kProbe, 48ms), kPending);
  EXPECT_EQ(group.workload.query_members(group.ownership, QueryKind::kFenceIfSilent), kPending);
  group.cluster.run_for(1ms);
  EXPECT_EQ(group.workload.query_members(group.ownership, QueryKind::kProbe), make_delivered(100));
}

TEST(FenceTest, ClientCannotDeposeAnOwnerThatOneMemberReaches) {
  GroupFixture group;
  group.cluster.set_link_cut(0, 1, true);
  EXPECT_EQ(group.workload.repeat_query(group.ownership, QueryKind::kFenceIfSilent, 1s), kPending);
  group.cluster.set_link_cut(0, 1, false);
  group.cluster.run_for(1s);
  EXPECT_TRUE(group.commit_order());
  for (const std::size_t member : group.members) {
    EXPECT_EQ(group.cluster.get_log(member).get_status().election_count, 0U);
  }
}

TEST(FenceTest, OneClientsLongTimeoutDoesNotBlockAFence) {
  GroupFixture group;
  group.cluster.kill_node(0);
  for (const std::size_t member : {1, 2}) {
    group.cluster.get_log(member).answer_query(group.ownership, {}, QueryKind::kProbe, 1h);
  }
  EXPECT_EQ(group.workload.repeat_query(group.ownership), make_delivered(100));
}

TEST(FenceTest, PauseOfAllNodesIsNotASilentOwner) {
  GroupFixture group;
  group.workload.query_members(group.ownership, QueryKind::kProbe);
  for (const std::size_t member : group.members) group.cluster.get_process(member).is_paused = true;
  group.cluster.run_for(20s);
  for (const std::size_t member : {1, 2}) group.cluster.get_process(member).is_paused = false;
  group.workload.query_members(group.ownership, QueryKind::kFenceIfSilent);
  group.cluster.run_for(5ms);
  group.cluster.get_process(0).is_paused = false;
  EXPECT_TRUE(group.commit_order());
}

TEST(FenceTest, PausedOwnerLosesOnlyTheFencedConnection) {
  for (const bool has_disk : {true, false}) {
    SCOPED_TRACE(has_disk);
    GroupFixture group;
    if (!has_disk) group.cluster.get_disk(0).fail_next_sync();
    const OwnershipId survivor = group.workload.open_connection(0);
    group.cluster.run_for(1s);
    group.cluster.get_process(0).is_paused = true;
    group.workload.deliver_order(group.ownership);
    group.workload.deliver_order(survivor);
    EXPECT_EQ(group.workload.repeat_query(group.ownership, QueryKind::kFenceIfSilent), make_delivered(100));
    group.cluster.run_for(15s);

    group.cluster.get_process(0).is_paused = false;
    EXPECT_TRUE(group.cluster.run_until([&] { return group.workload.is_acknowledged(survivor); }, 20ms));
    EXPECT_FALSE(group.workload.get_histories().at(group.ownership).is_open);
    EXPECT_EQ(group.workload.repeat_query(survivor), make_delivered(100));
    group.workload.check_disks({1, 2});
  }
}

TEST(FenceTest, FenceVoidsALateActivation) {
  GroupFixture group;
  group.cluster.get_process(0).is_paused = true;
  const OwnershipId late = group.workload.open_connection(0);
  group.workload.deliver_order(late);
  EXPECT_EQ(group.workload.repeat_query(late).state, DeliveryState::kNothing);
  group.cluster.get_process(0).is_paused = false;
  EXPECT_TRUE(group.commit_order(20ms));
  EXPECT_FALSE(group.workload.get_histories().at(late).is_activated());
  group.workload.repeat_query(group.ownership);
  group.workload.check_disks(group.members);
}

TEST(FenceTest, OwnerWithAnOldOrEmptyDiskAnswersExactly) {
  for (const bool is_empty : {false, true}) {
    SCOPED_TRACE(is_empty);
    GroupFixture group;
    const auto snapshot = is_empty ? sim::MemoryDisk::Snapshot{} : group.cluster.get_disk(0).take_snapshot();
    group.cluster.set_link_cut(0, 2, true);
    ASSERT_TRUE(group.commit_order());
    group.cluster.kill_node(0);
    group.cluster.get_process(1).is_paused = true;
    group.cluster.run_for(40s);
    group.cluster.set_link_cut(0, 2, false);
    group.cluster.get_disk(0).restore_snapshot(snapshot, RestoreMode::kBlockLevel);
    group.cluster.restart_node(0);

    // Two of the three members are up, and neither has the second order.
    EXPECT_EQ(group.workload.repeat_query(group.ownership), kPending);
    group.cluster.get_process(1).is_paused = false;
    group.cluster.run_for(2s);
    EXPECT_EQ(group.workload.query_process(group.cluster.get_process(0), group.ownership, QueryKind::kProbe),
              make_delivered(200));
  }
}

TEST(FenceTest, AnswerOfACloneIsFinal) {
  GroupFixture group;
  group.cluster.get_process(0).is_paused = true;
  Process& original = group.cluster.clone_node(0);
  group.cluster.run_for(15s);
  EXPECT_EQ(group.workload.query_process(group.cluster.get_process(0), group.ownership, QueryKind::kFence),
            make_delivered(100));
  group.cluster.return_address(original);
  original.is_paused = false;
  EXPECT_FALSE(group.commit_order(600ms));
  EXPECT_NE(group.cluster.get_process(0).incarnation, original.incarnation);
  EXPECT_TRUE(group.wait_for_full_replication());
}

TEST(FenceTest, SurvivesAPowerLossOnAllNodesWithOneEmptyDisk) {
  for (std::size_t erased_index = 0; erased_index < 3; ++erased_index) {
    SCOPED_TRACE(erased_index);
    GroupFixture group;
    group.cluster.set_link_cut(0, 2, true);
    ASSERT_TRUE(group.commit_order());
    for (const std::size_t member : group.members) {
      group.cluster.kill_node(member);
      group.cluster.get_disk(member).lose_power();
    }
    group.cluster.set_link_cut(0, 2, false);
    group.cluster.get_disk(erased_index).erase_files();
    group.cluster.restart_node(0);
    group.cluster.restart_node(2);
    EXPECT_EQ(group.workload.repeat_query(group.ownership), kPending);
    group.cluster.restart_node(1);
    EXPECT_EQ(group.workload.repeat_query(group.ownership), make_delivered(200));
  }
}

TEST(FenceTest, OneRestartedHolderAnswersForASealedLog) {
  GroupFixture group;
  group.cluster.kill_node(0);
  group.cluster.run_for(35s);
  group.cluster.kill_node(1);
  group.cluster.restart_node(2);
  EXPECT_EQ(group.workload.repeat_query(group.ownership), make_delivered(100));
}

TEST(FenceTest, SealedLogSurvivesTheLossOfEachDiskInTurn) {
  GroupFixture group;
  for (const std::size_t member : {0, 1, 2, 0, 1, 2, 0, 1, 2}) {
    group.cluster.kill_node(member);
    group.cluster.get_disk(member).erase_files();
    group.cluster.restart_node(member);
    group.cluster.run_for(1s);
    ASSERT_TRUE(group.wait_for_full_replication());
  }
  EXPECT_EQ(group.workload.repeat_query(group.ownership), make_delivered(100));
}

TEST(FenceTest, LargeSealedLogsAreRestoredWhenTheRepairIsReportedComplete) {
  GroupFixture group;
  // The relay of one log fills the link, so the others must wait.
  constexpr std::size_t kOrderSize = 100'000;
  std::vector<OwnershipId> ownerships;
  for (const std::size_t member : {0, 1, 2, 0, 1, 2, 0, 1, 2}) {
    group.ownership = ownerships.emplace_back(group.workload.open_connection(member));
    ASSERT_TRUE(group.commit_order(1s, kOrderSize));
    group.restart_with_empty_disk(member);
    ASSERT_TRUE(group.wait_for_full_replication());
    for (const OwnershipId& ownership : ownerships) {
      ASSERT_EQ(group.workload.query_process(group.cluster.get_process(member), ownership, QueryKind::kProbe),
                make_delivered(kOrderSize));
    }
  }
}

TEST(FenceTest, RestoredCopyOfASealedLogExpiresWithTheOthers) {
  GroupFixture group({.answer_retention = 10s});
  group.cluster.restart_node(0);
  group.cluster.run_for(8s);
  group.restart_with_empty_disk(1);
  Process& process = group.cluster.get_process(1);
  group.cluster.run_for(1s);
  EXPECT_EQ(group.workload.query_process(process, group.ownership, QueryKind::kProbe), make_delivered(100));
  EXPECT_TRUE(group.holds_table(1));
  group.cluster.run_for(2s);
  EXPECT_FALSE(group.holds_table(1));
}

TEST(FenceTest, ExpiredAnswerIsExactAndAllowsNoResume) {
  GroupFixture group({.answer_retention = 10s});
  const OwnershipId idle = group.workload.open_connection(0);
  group.workload.end_ownership(group.ownership, EndRecord::Retention::kEndOffset);
  group.cluster.run_for(9s);
  EXPECT_EQ(group.workload.repeat_query(group.ownership), make_delivered(100));
  group.cluster.run_for(15s);
  EXPECT_EQ(group.workload.repeat_query(group.ownership), make_delivered(100));
  EXPECT_EQ(group.workload.repeat_query(idle), make_delivered(0));

  group.cluster.restart_node(0);
  group.cluster.run_for(15s);
  for (const std::size_t member : group.members) group.cluster.restart_node(member);
  EXPECT_EQ(group.workload.repeat_query(idle), make_delivered(0));
  const OwnershipId successor = group.workload.start_resume(group.cluster.get_process(1), idle);
  EXPECT_TRUE(std::holds_alternative<ResumeDenied>(group.workload.wait_for_resume(successor)));
}

TEST(FenceTest, OnlyAnOperatorContinuesAfterALossAndARestart) {
  GroupFixture group;
  group.cluster.kill_node(0);
  group.cluster.restart_node(1);
  EXPECT_EQ(group.workload.repeat_query(group.ownership, QueryKind::kFence, 10s), kPending);
  const ReplicationStatus status = group.cluster.get_log(2).get_status();
  const auto orphan =
      std::ranges::find(status.orphaned_logs, group.ownership.incarnation, &OrphanedLogStatus::log);
  ASSERT_NE(orphan, status.orphaned_logs.end());
  EXPECT_FALSE(orphan->has_quorum);

  EXPECT_TRUE(group.cluster.get_log(1).force_recovery("2").empty()) << "its owner is running";
  EXPECT_EQ(group.cluster.get_log(2).force_recovery("0"), std::vector{group.ownership.incarnation});
  EXPECT_EQ(group.workload.repeat_query(group.ownership), make_delivered(100));
}

TEST(FenceTest, ForcedRecoveryFromOneCopyGivesNoOffset) {
  GroupFixture group;
  group.cluster.set_link_cut(0, 2, true);
  ASSERT_TRUE(group.commit_order());
  group.cluster.kill_node(0);
  group.cluster.kill_node(1);
  group.cluster.get_disk(1).erase_files();
  group.cluster.restart_node(1);
  EXPECT_EQ(group.workload.repeat_query(group.ownership), kPending);
  group.cluster.get_log(2).force_recovery("0");
  EXPECT_EQ(group.workload.repeat_query(group.ownership), kUnknown);
}

TEST(FenceTest, ForcedRecoveryFromADamagedCopyGivesNoOffset) {
  GroupFixture group;
  sim::MemoryDisk& disk = group.cluster.get_disk(1);
  group.cluster.run_for(1s);
  const sim::MemoryDisk::Snapshot earlier_files = disk.take_snapshot();
  group.cluster.set_link_cut(0, 2, true);
  ASSERT_TRUE(group.commit_order());
  group.cluster.kill_node(0);
  group.cluster.kill_node(1);

  sim::MemoryDisk::Snapshot files = disk.take_snapshot();
  for (auto& [name, file] : files) {
    const auto changed_byte = std::ranges::mismatch(file.bytes, earlier_files.at(name).bytes).in1;
    if (changed_byte != file.bytes.end()) *changed_byte ^= Bytes::value_type{1};
  }
  disk.restore_snapshot(files, RestoreMode::kBlockLevel);
  group.cluster.restart_node(1);
  EXPECT_EQ(group.workload.repeat_query(group.ownership), kPending);
  group.cluster.get_log(2).force_recovery("0");
  EXPECT_EQ(group.workload.repeat_query(group.ownership), kUnknown);
}

TEST(FenceTest, TwoEmptyDisksGiveNoOffset) {
  GroupFixture group;
  group.cluster.set_link_cut(0, 2, true);
  ASSERT_TRUE(group.commit_order());
  for (const std::size_t node_index : {0, 1}) {
    group.cluster.kill_node(node_index);
    group.cluster.get_disk(node_index).erase_files();
    group.cluster.restart_node(node_index);
  }
  group.cluster.set_link_cut(0, 2, false);
  EXPECT_EQ(group.workload.repeat_query(group.ownership), kUnknown);
}

TEST(FenceTest, TwoEmptyDisksGiveNoOffsetAfterAFurtherRestartAtAnyStep) {
  for (Duration delay = 0us; delay < 20ms; delay += 200us) {
    SCOPED_TRACE(delay.count());
    GroupFixture group;
    group.cluster.set_link_cut(0, 2, true);
    ASSERT_TRUE(group.commit_order(100ms));
    for (const std::size_t node_index : {0, 1}) {
      group.cluster.kill_node(node_index);
      group.cluster.get_disk(node_index).erase_files();
    }
    group.cluster.set_link_cut(0, 2, false);
    for (const Duration duration : {delay, Duration{}}) {
      for (const std::size_t member : group.members) group.cluster.restart_node(member);
      group.cluster.run_for(duration);
    }
    EXPECT_EQ(group.workload.repeat_query(group.ownership), kUnknown);
  }
}

TEST(FenceTest, DeposedLeaderAndTwoEmptyDisksGiveNoOffset) {
  for (const Duration second_link_delay : {0s, 1s}) {
    SCOPED_TRACE(second_link_delay.count());
    GroupFixture group;
    ASSERT_NO_FATAL_FAILURE(elect_and_depose_leader(group));

    for (const std::size_t member : {0, 1}) group.restart_with_empty_disk(member);
    group.cluster.run_for(40s);  // The old links fail, with the messages of the later term.
    group.cluster.set_link_cut(1, 2, false);
    group.cluster.run_for(second_link_delay);
    group.cluster.set_link_cut(0, 2, false);
    // The client has not received the acknowledgement of the second order, so it reports no position.
    // The leader's node restarts meanwhile, because its own log has lost the same two members.
    const auto query_leader = [&] {
      return group.cluster.get_log(2).answer_query(group.ownership, {}, QueryKind::kFence, {});
    };
    for (int count = 0; count < 3000 && query_leader() == kPending; ++count) group.cluster.run_for(1ms);
    EXPECT_EQ(query_leader(), kUnknown);
  }
}

// Both members commit a fence that the owner misses, and then lose it. The owner has one more order by then.
struct LostFenceFixture : GroupFixture {
  explicit LostFenceFixture(const ClusterOptions& options = {}) : GroupFixture(options) {
    for (const std::size_t member : members) old_disks.push_back(cluster.get_disk(member).take_snapshot());
    workload.open_connection(0);
    cluster.run_for(1s);
    for (const std::size_t slot : {1, 2}) cluster.set_link_cut(0, members[slot], true);
    workload.deliver_order(ownership);
    for (int count = 0; count < 30; ++count) {
      for (const std::size_t slot : {1, 2})
        workload.query_process(cluster.get_process(members[slot]), ownership, QueryKind::kFence);
      cluster.run_for(Workload::kQueryInterval);
    }
    EXPECT_EQ(workload.get_histories().at(ownership).answer, make_delivered(100));
    cluster.fail_links(0);
  }

  void expect_no_further_commit() {
    EXPECT_FALSE(wait_for_acknowledgement(10s));
    EXPECT_NE(cluster.get_process(0).incarnation, ownership.incarnation);
    EXPECT_EQ(workload.repeat_query(ownership), kUnknown);
    StreamOffset end_offset;
    replay_cluster_logs({&cluster.get_disk(0)},
                        [&](const ReplayedRecord& record) { end_offset = record.end_offset; });
    EXPECT_EQ(end_offset, StreamOffset{100});
  }

  std::vector<sim::MemoryDisk::Snapshot>
      old_disks;  // By slot. They lack an entry that they have acknowledged.
};

TEST(FenceTest, OwnerCommitsNothingAfterBothMembersHaveLostTheirDisks) {
  for (const Duration second_link_delay : {0s, 1s}) {
    SCOPED_TRACE(second_link_delay.count());
    LostFenceFixture group;
    for (const std::size_t member : {1, 2}) group.restart_with_empty_disk(member);
    group.cluster.set_link_cut(0, 1, false);
    group.cluster.run_for(second_link_delay);
    group.cluster.set_link_cut(0, 2, false);
    group.expect_no_further_commit();
  }
}

TEST(FenceTest, OwnerCommitsNothingAfterBothMembersHaveReturnedWithOldDisks) {
  LostFenceFixture group;
  for (const std::size_t member : {1, 2}) {
    group.cluster.kill_node(member);
    group.cluster.get_disk(member).restore_snapshot(group.old_disks[member], RestoreMode::kBlockLevel);
    group.cluster.restart_node(member);
  }
  group.cluster.set_node_isolated(0, false);
  group.expect_no_further_commit();
}

TEST(FenceTest, FencedOrderOnARestartedOwnersDiskIsNotReplayedAfterTwoEmptyDisks) {
  LostFenceFixture group;
  group.cluster.restart_node(0);
  for (const std::size_t member : {1, 2}) group.restart_with_empty_disk(member);
  group.cluster.set_node_isolated(0, false);
  group.expect_no_further_commit();
  for (const std::size_t member : group.members) {
    EXPECT_THAT(replay_cluster_logs({&group.cluster.get_disk(member)}, [](const auto&) {}).uncertain_ends,
                testing::AllOf(testing::Contains(testing::HasSubstr("unconfirmed")).Times(1),
                               testing::Each(testing::HasSubstr("has lost its disks"))));
  }
}

TEST(FenceTest, UndecidedChangeOfMembersDoesNotHideTwoEmptyDisks) {
  LostFenceFixture group({.node_count = 5});
  // The owner selects the other nodes meanwhile, and cannot commit that.
  for (const std::size_t slot : {1, 2}) group.cluster.kill_node(group.members[slot]);
  group.cluster.run_for(5s);
  group.cluster.restart_node(0);
  for (const std::size_t slot : {1, 2}) group.restart_with_empty_disk(group.members[slot]);
  group.cluster.set_node_isolated(0, false);
  EXPECT_EQ(group.workload.repeat_query(group.ownership), kUnknown);
}

TEST(FenceTest, ForcedOwnerCommitsNothingAfterBothMembersAreLost) {
  LostFenceFixture group({.node_count = 5});
  for (const std::size_t slot : {1, 2}) group.cluster.kill_node(group.members[slot]);
  group.cluster.set_node_isolated(0, false);
  group.cluster.run_for(5s);
  ASSERT_FALSE(group.cluster.get_log(0).force_recovery("0").empty());
  group.expect_no_further_commit();
}

TEST(FenceTest, OwnerContinuesAfterBothMembersHaveRestartedWithTheirDisks) {
  GroupFixture group;
  for (const std::size_t member : {1, 2}) group.cluster.restart_node(member);
  EXPECT_TRUE(group.commit_order(100ms));
}

TEST(FenceTest, ForcedRecoveryAtADeposedLeaderGivesNoOffset) {
  GroupFixture group;
  ASSERT_NO_FATAL_FAILURE(elect_and_depose_leader(group));
  Process& leader = group.cluster.get_process(2);

  for (const std::size_t member : {0, 1}) group.cluster.kill_node(member);
  group.cluster.run_for(5s);
  ASSERT_FALSE(leader.log->force_recovery("0").empty());
  group.cluster.run_for(1s);
  EXPECT_EQ(leader.log->answer_query(group.ownership, {}, QueryKind::kFence, {}), kUnknown);
}

TEST(FenceTest, UndecidedFenceAndTwoEmptyDisksGiveNoOffset) {
  GroupFixture group;
  group.cluster.get_process(0).is_paused = true;
  for (int count = 0; count < 20; ++count) {
    group.workload.query_process(group.cluster.get_process(2), group.ownership, QueryKind::kProbe);
    group.cluster.run_for(Workload::kQueryInterval);
  }
  // The client reports no position, as if it had missed each acknowledgement.
  const auto query_holder = [&] {
    return group.cluster.get_log(2).answer_query(group.ownership, {}, QueryKind::kFence, {});
  };
  group.cluster.set_node_isolated(2, true);
  ASSERT_EQ(query_holder(), kPending);
  group.cluster.run_for(10ms);
  group.cluster.restart_node(2);
  group.cluster.get_process(0).is_paused = false;
  ASSERT_TRUE(group.commit_order(100ms));

  for (const std::size_t member : {0, 1}) group.restart_with_empty_disk(member);
  group.cluster.fail_links(2);
  group.cluster.set_node_isolated(2, false);
  group.cluster.run_for(3s);
  EXPECT_EQ(query_holder(), kUnknown);
}

TEST(FenceTest, LogThatBeganWithoutOneMemberSurvivesARestartOfEachOther) {
  for (const std::size_t erased_index : {0, 1}) {
    SCOPED_TRACE(erased_index);
    GroupFixture group;
    group.cluster.kill_node(2);
    group.cluster.restart_node(0);
    ASSERT_TRUE(group.cluster.run_until([&] { return group.cluster.get_log(0).can_commit(); }));
    group.ownership = group.workload.open_connection(0);
    ASSERT_TRUE(group.commit_order());

    group.cluster.kill_node(1 - erased_index);
    group.restart_with_empty_disk(erased_index);
    group.cluster.restart_node(2);
    EXPECT_EQ(group.workload.repeat_query(group.ownership), kPending) << "neither has the order";
    group.cluster.kill_node(2);
    group.cluster.restart_node(1 - erased_index);
    EXPECT_EQ(group.workload.repeat_query(group.ownership), make_delivered(100));
  }
}

TEST(FenceTest, ForcedRecoveryOfAnIsolatedMemberWaitsForTheRunningOnes) {
  GroupFixture group;
  group.cluster.set_node_isolated(2, true);
  ASSERT_TRUE(group.commit_order());
  group.cluster.run_for(5s);
  ASSERT_FALSE(group.cluster.get_log(2).force_recovery("0", {"0", "1", "2"}).empty());
  group.cluster.run_for(5s);
  EXPECT_EQ(group.cluster.get_log(2).answer_query(group.ownership, {}, QueryKind::kProbe, {}), kPending);
}

TEST(FenceTest, EntryThatALeaderDiscardedStaysDiscardedAfterARestart) {
  GroupFixture group({.node_count = 5, .replica_count = 5});
  for (const std::size_t member : {2, 3, 4}) group.cluster.set_link_cut(0, member, true);
  EXPECT_FALSE(group.commit_order());
  group.cluster.kill_node(0);
  group.cluster.set_node_isolated(1, true);
  group.workload.repeat_query(group.ownership, QueryKind::kProbe, 100ms);
  // Node 1 accepts the new term, which has no entry yet to overwrite the order on its disk.
  group.cluster.set_node_isolated(1, false);
  group.cluster.run_for(100ms);
  group.cluster.kill_node(1);
  EXPECT_EQ(group.workload.repeat_query(group.ownership), make_delivered(100));

  group.cluster.restart_node(1);
  group.cluster.run_for(1s);
  EXPECT_EQ(group.workload.query_process(group.cluster.get_process(1), group.ownership, QueryKind::kProbe),
            make_delivered(100));
}

TEST(FenceTest, FiveCopiesSurviveTwoLosses) {
  GroupFixture group({.node_count = 5, .replica_count = 5});
  group.cluster.kill_node(0);
  group.cluster.kill_node(1);
  EXPECT_EQ(group.workload.repeat_query(group.ownership), make_delivered(100));
  group.workload.check_disks({2, 3, 4});
}

}  // namespace
}  // namespace hst::replication_test
