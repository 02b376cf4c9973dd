#include "group_fixture.h"
#include "hst/error.h"
#include "log_group/member_selection.h"

namespace hst::replication_test {
namespace {

TEST(MembershipTest, SpreadsMembersEvenlyOverNodesAndFailureDomains) {
  for (const std::size_t domain_count : {1, 2, 3, 5, 60}) {
    SCOPED_TRACE(domain_count);
    std::vector<LogNode> nodes;
    for (std::size_t index = 0; index < 60; ++index) {
      nodes.push_back(
          {.name = std::to_string(index), .failure_domain = std::to_string(index * domain_count / 60)});
    }
    std::map<std::string, int> membership_counts;
    for (const LogNode& owner : nodes) {
      const std::vector<LogNode> candidates = replication::rank_candidates(nodes, owner.name);
      const std::set domains{owner.failure_domain, candidates[0].failure_domain,
                             candidates[1].failure_domain};
      EXPECT_EQ(domains.size(), std::min<std::size_t>(domain_count, 3));
      ++membership_counts[candidates[0].name];
      ++membership_counts[candidates[1].name];
    }
    for (const LogNode& node : nodes) EXPECT_EQ(membership_counts[node.name], 2) << node.name;
  }
}

TEST(MembershipTest, NodesOfOneMachineHaveTheirMembersOnManyOthers) {
  constexpr std::size_t kMachineCount = 160;
  std::vector<LogNode> nodes;
  for (std::size_t index = 0; index < 4 * kMachineCount; ++index)
    nodes.push_back({.name = std::to_string(index), .failure_domain = std::to_string(index % kMachineCount)});
  for (std::size_t machine = 0; machine < kMachineCount; machine += 16) {
    std::set<std::string> member_machines;
    for (std::size_t index = machine; index < nodes.size(); index += kMachineCount) {
      const std::vector<LogNode> candidates = replication::rank_candidates(nodes, nodes[index].name);
      member_machines.insert({candidates[0].failure_domain, candidates[1].failure_domain});
    }
    EXPECT_GE(member_machines.size(), 7) << machine;
  }
}

TEST(MembershipTest, LogOfADeadOwnerKeepsItsRemainingMembers) {
  GroupFixture group({.node_count = 8});
  group.cluster.kill_node(0);
  group.cluster.run_for(5s);
  for (const std::size_t slot : {1, 2}) {
    ReplicatedLog& log = group.cluster.get_log(group.members[slot]);
    const std::vector<LogMember>& members = log.find_group(group.ownership.incarnation)->members;
    EXPECT_EQ(members.size(), 4);
    const std::string& name = log.find_group(log.get_incarnation())->members[0].name;
    EXPECT_EQ(std::ranges::count(members, name, &LogMember::name), 1) << name;
  }
}

TEST(MembershipTest, RejectsAnInvalidConfiguration) {
  sim::MemoryDisk disk(1);
  const std::vector<LogNode> nodes{{.name = "a"}};
  EXPECT_THROW(ReplicatedLog(disk, {.node_name = "b", .nodes = nodes}), Error);
  EXPECT_THROW(ReplicatedLog(disk, {.node_name = "a", .nodes = nodes, .replica_count = 0}), Error);
  EXPECT_THROW(ReplicatedLog(disk, {.node_name = "a", .nodes = nodes, .replica_count = 6}), Error);
}

TEST(MembershipTest, ReplacesASilentMemberAndThenSurvivesTheOwner) {
  GroupFixture group({.node_count = 5});
  group.cluster.kill_node(group.members[1]);
  EXPECT_TRUE(group.commit_order());
  group.cluster.run_for(4s);
  EXPECT_FALSE(group.is_member(group.members[1]));
  group.cluster.kill_node(0);
  EXPECT_EQ(group.workload.repeat_query(group.ownership), make_delivered(200));
}

TEST(MembershipTest, MemberWithAHangingDiskStaysReplaced) {
  GroupFixture group({.node_count = 5});
  group.cluster.set_sync_delay(group.members[1], 3s);
  for (int count = 0; count < 50; ++count) {
    EXPECT_TRUE(group.commit_order(5ms));
    group.cluster.run_for(1s);
  }
  EXPECT_EQ(group.cluster.get_log(0).get_status().member_change_count, 1U);
}

TEST(MembershipTest, RestartedMemberBecomesAnOriginalAgain) {
  GroupFixture group;
  for (const std::size_t member : {1, 2}) {
    group.cluster.kill_node(member);
    group.cluster.get_disk(member).erase_files();
    group.cluster.restart_node(member);
    group.cluster.run_for(50ms);
  }
  group.cluster.kill_node(0);
  EXPECT_EQ(group.workload.repeat_query(group.ownership), make_delivered(100));
}

TEST(MembershipTest, LogCountsAsUnderReplicatedBeforeItsOwnerNoticesARestart) {
  GroupFixture group({.node_count = 6});
  const auto count_logs = [&] {
    std::vector<ReplicationStatus> statuses(group.cluster.get_node_count());
    for (std::size_t index = 0; index < statuses.size(); ++index)
      statuses[index] = group.cluster.get_log(index).get_status();
    return count_under_replicated_logs(statuses);
  };
  group.cluster.run_for(500ms);  // The owner's next message is a heartbeat.
  // An empty disk contacts all its partners, so it may reach only the members of its own log.
  const std::size_t restarted = group.members[2];
  const std::vector<std::size_t> reachable_nodes = group.cluster.list_members(restarted);
  group.cluster.set_node_isolated(restarted, true);
  for (const std::size_t index : reachable_nodes) group.cluster.set_link_cut(restarted, index, false);
  group.restart_with_empty_disk(restarted);
  ASSERT_TRUE(group.wait_for_full_replication(100ms)) << "no single node knows of a missing copy";
  EXPECT_EQ(count_logs(), 2U);
  group.cluster.set_node_isolated(restarted, false);
  EXPECT_TRUE(group.cluster.run_until([&] { return count_logs() == 0; }));
}

TEST(MembershipTest, DrainedMembersRedirectAfterARestart) {
  GroupFixture group({.node_count = 6});
  for (const std::size_t slot : {1, 2}) group.cluster.set_drain_mark(group.members[slot], true);
  for (const std::size_t slot : {1, 2}) EXPECT_FALSE(group.cluster.get_log(group.members[slot]).is_drained());
  for (const std::size_t slot : {1, 2}) {
    const ReplicatedLog& log = group.cluster.get_log(group.members[slot]);
    ASSERT_TRUE(group.cluster.run_until([&] { return log.is_drained(); }));
    EXPECT_EQ(log.get_status().membership_count, 0U);
  }
  EXPECT_TRUE(group.commit_order());
  const std::vector<std::size_t> new_members = group.cluster.list_members(0);
  group.cluster.kill_node(0);
  for (const std::size_t slot : {1, 2}) group.cluster.restart_node(group.members[slot]);
  EXPECT_EQ(group.workload.repeat_query(group.ownership), make_delivered(200));
  group.workload.check_disks({new_members[1], new_members[2]});
}

TEST(MembershipTest, LogOfADrainedOwnerSurvivesItsDiskAndAnother) {
  GroupFixture group({.node_count = 5});
  group.cluster.set_drain_mark(0, true);
  group.cluster.run_for(1s);
  EXPECT_EQ(group.cluster.list_members(0), group.members) << "it still has a connection";
  group.workload.end_ownership(group.ownership, EndRecord::Retention::kEndOffset);
  group.cluster.run_for(1ms);
  ASSERT_TRUE(group.cluster.run_until([&] { return group.cluster.get_log(0).is_drained(); }));
  for (const std::size_t slot : {0, 1}) group.restart_with_empty_disk(group.members[slot]);
  EXPECT_EQ(group.workload.repeat_query(group.ownership), make_delivered(100));
}

TEST(MembershipTest, LogOfADeadOwnerSurvivesTheDisksOfDrainedVoters) {
  GroupFixture group({.node_count = 6});
  group.cluster.kill_node(0);
  group.cluster.run_for(5s);
  for (const std::size_t slot : {1, 2}) group.cluster.set_drain_mark(group.members[slot], true);
  for (const std::size_t slot : {1, 2})
    ASSERT_TRUE(group.cluster.run_until(
        [&] { return group.cluster.get_log(group.members[slot]).is_drained(); }, 20s));
  group.workload.query_members(group.ownership, QueryKind::kProbe);
  for (const std::size_t slot : {1, 2}) group.restart_with_empty_disk(group.members[slot]);
  EXPECT_EQ(group.workload.repeat_query(group.ownership), make_delivered(100));
}

TEST(MembershipTest, SurvivesTheOwnersCrashAtEachStepOfAChange) {
  for (Duration delay = 0us; delay < 3ms; delay += 100us) {
    SCOPED_TRACE(delay.count());
    GroupFixture group({.node_count = 6});
    for (const std::size_t slot : {1, 2}) group.cluster.set_drain_mark(group.members[slot], true);
    group.cluster.run_for(delay);
    group.cluster.kill_node(0);
    EXPECT_EQ(group.workload.repeat_query(group.ownership, QueryKind::kFenceIfSilent, 150ms),
              make_delivered(100));
  }
}

TEST(MembershipTest, SurvivesAPowerLossOnAllNodesAtEachStepOfAChange) {
  for (const int earlier_restart_count : {0, 20}) {
    for (Duration delay = 0us; delay < 2ms; delay += 100us) {
      SCOPED_TRACE(testing::Message() << earlier_restart_count << " restarts, " << delay.count() << " ns");
      GroupFixture group({.node_count = 5, .answer_retention = 1s});
      for (int count = 0; count < earlier_restart_count; ++count) {
        group.cluster.restart_node(0);
        group.cluster.run_for(1500ms);
      }
      for (const std::size_t slot : {1, 2}) group.cluster.set_drain_mark(group.members[slot], true);
      group.cluster.restart_node(0);
      for (const std::size_t slot : {1, 2}) {
        group.cluster.run_for(1500ms);
        group.cluster.restart_node(group.members[slot]);
      }
      group.ownership = group.workload.open_connection(0);
      ASSERT_TRUE(group.commit_order());

      for (const std::size_t slot : {1, 2}) group.cluster.set_drain_mark(group.members[slot], false);
      ASSERT_TRUE(group.cluster.run_until([&] { return group.is_member(group.members[1]); }, 1min));
      group.cluster.run_for(delay);
      for (std::size_t index = 0; index < group.cluster.get_node_count(); ++index) {
        group.cluster.kill_node(index);
        group.cluster.get_disk(index).lose_power();
      }
      for (std::size_t index = 0; index < group.cluster.get_node_count(); ++index)
        group.cluster.restart_node(index);
      EXPECT_EQ(group.workload.repeat_query(group.ownership), make_delivered(100));
    }
  }
}

TEST(MembershipTest, LogOfADeadOwnerSurvivesEachFurtherLoss) {
  for (const std::size_t slot : {1, 2}) {
    SCOPED_TRACE(slot);
    GroupFixture group({.node_count = 4});
    group.cluster.kill_node(0);
    group.cluster.run_for(4s);
    group.cluster.kill_node(group.members[slot]);
    group.cluster.get_disk(group.members[slot]).erase_files();
    group.cluster.restart_node(group.members[slot]);
    EXPECT_EQ(group.workload.repeat_query(group.ownership), make_delivered(100));
  }
}

TEST(MembershipTest, PausedOwnerRegainsItsLogFromOtherMembers) {
  for (const std::size_t replica_count : {3, 5}) {
    SCOPED_TRACE(replica_count);
    GroupFixture group({.node_count = 8, .replica_count = replica_count});
    group.cluster.get_process(0).is_paused = true;
    group.workload.deliver_order(group.ownership);
    for (const std::size_t slot : {1, 2}) {
      group.cluster.run_for(5s);
      EXPECT_TRUE(group.stop_node(group.members[slot], 100ms));
      group.cluster.restart_node(group.members[slot]);
    }
    group.cluster.run_for(5s);
    group.cluster.get_process(0).is_paused = false;
    EXPECT_TRUE(group.wait_for_acknowledgement(1s));
    // The change of members waits for the owner's new link to the controller.
    EXPECT_TRUE(group.cluster.run_until([&] {
      return group.cluster.is_fully_replicated() && group.cluster.list_members(0) == group.members;
    }));
  }
}

TEST(MembershipTest, MemberThatMissedTheCommitKeepsTheOnlyCopy) {
  GroupFixture group({.node_count = 4});
  const std::size_t holder = group.members[1];
  group.cluster.set_node_isolated(group.members[2], true);
  group.workload.deliver_order(group.ownership);
  group.cluster.set_drain_mark(group.members[2], true);
  ASSERT_TRUE(group.cluster.run_until([&] { return !group.is_member(group.members[2]); }));
  // The holder has acknowledged the order and the end of the generation, and next hears of the new one.
  group.cluster.restart_node(holder);
  group.cluster.run_for(20ms);
  group.cluster.kill_node(0);
  EXPECT_EQ(group.workload.repeat_query(group.ownership), make_delivered(200));
  group.workload.check_disks({1, 2, 3});
}

TEST(MembershipTest, RollingRestartNeverStallsTheOtherOwners) {
  for (const std::size_t node_count : {3, 4}) {
    GroupFixture group({.node_count = node_count});
    for (std::size_t node_index = 1; node_index < node_count; ++node_index) {
      EXPECT_TRUE(group.stop_node(node_index, 100ms));
      EXPECT_TRUE(group.commit_order());
      group.cluster.restart_node(node_index);
      EXPECT_TRUE(group.cluster.run_until([&] { return group.cluster.get_log(node_index).can_commit(); }));
    }
    EXPECT_TRUE(group.wait_for_full_replication());
  }
}

TEST(MembershipTest, StoppingNodesWaitForTheLastOwner) {
  GroupFixture group;
  group.cluster.get_log(1).start_close();
  group.cluster.get_log(2).start_close();
  group.cluster.get_log(0).set_node_state(LogNodeState::kStopping);
  group.cluster.run_for(10s);
  EXPECT_FALSE(group.cluster.get_log(1).is_closed());
  EXPECT_TRUE(group.commit_order());
  for (const std::size_t member : group.members) EXPECT_TRUE(group.stop_node(member, 10ms));
  group.cluster.restart_node(2);
  EXPECT_EQ(group.workload.repeat_query(group.ownership), make_delivered(200));
}

TEST(MembershipTest, StoppingMemberFirstSealsTheLogOfADeadOwner) {
  GroupFixture group;
  group.cluster.kill_node(0);
  group.cluster.run_for(1ms);
  // The owner has a connection, and the members cannot distinguish its crash from a pause.
  EXPECT_TRUE(group.stop_node(1, ReplicatedLogConfig{}.seal_timeout + 3s));
  EXPECT_EQ(group.workload.repeat_query(group.ownership), make_delivered(100));
}

TEST(MembershipTest, StoppingMemberSealsEarlyIfTheDeadOwnersConnectionsAreFenced) {
  GroupFixture group;
  group.cluster.kill_node(0);
  EXPECT_EQ(group.workload.repeat_query(group.ownership), make_delivered(100));
  EXPECT_TRUE(group.stop_node(1, 3s));
  EXPECT_EQ(group.workload.repeat_query(group.ownership), make_delivered(100));
}

TEST(MembershipTest, StoppingMemberLeavesTheLogOfADeadOwnerToOtherNodes) {
  GroupFixture group({.node_count = 5});
  group.cluster.kill_node(0);
  group.cluster.run_for(1ms);
  EXPECT_TRUE(group.stop_node(group.members[1], 6s));
  group.cluster.restart_node(group.members[1]);
  EXPECT_EQ(group.workload.repeat_query(group.ownership), make_delivered(100));
}

TEST(MembershipTest, StoppingMemberNoticesAnOwnerThatDiesDuringTheStop) {
  for (Duration delay{}; delay < 2ms; delay += 50us) {
    SCOPED_TRACE(delay.count());
    GroupFixture group({.node_count = 5});
    group.cluster.set_link_cut(0, group.members[2], true);
    group.cluster.get_log(group.members[1]).start_close();
    group.cluster.run_for(delay);
    group.cluster.kill_node(0);
    EXPECT_TRUE(group.stop_node(group.members[1], 6s));
    group.cluster.restart_node(group.members[1]);
    EXPECT_EQ(group.workload.repeat_query(group.ownership), make_delivered(100));
  }
}

TEST(MembershipTest, StoppingMemberWaitsForAPausedOwner) {
  GroupFixture group;
  group.cluster.get_process(0).is_paused = true;
  group.cluster.run_for(1ms);
  group.cluster.get_log(1).start_close();
  group.cluster.run_for(8s);
  EXPECT_FALSE(group.cluster.get_log(1).is_closed());
  group.cluster.get_process(0).is_paused = false;
  group.cluster.run_for(100ms);
  EXPECT_TRUE(group.commit_order());
}

TEST(MembershipTest, PausedOwnerSurvivesTheStopOfBothMembers) {
  GroupFixture group({.node_count = 6});
  group.cluster.get_process(0).is_paused = true;
  group.cluster.run_for(1ms);
  for (const std::size_t slot : {1, 2}) group.cluster.get_log(group.members[slot]).start_close();
  for (const std::size_t slot : {1, 2}) EXPECT_TRUE(group.stop_node(group.members[slot], 4s));
  group.cluster.run_for(5s);
  group.cluster.get_process(0).is_paused = false;
  group.cluster.run_for(100ms);
  EXPECT_TRUE(group.commit_order());
}

// The owner may have a connection whose activation the members have not received.
TEST(MembershipTest, StoppingMemberDoesNotSealAnEmptyLogThatAnotherNodeCanJoin) {
  GroupFixture group({.node_count = 6});
  group.cluster.get_process(0).is_paused = true;
  EXPECT_EQ(group.workload.repeat_query(group.ownership), make_delivered(100));
  EXPECT_TRUE(group.stop_node(group.members[1], 6s));
  group.cluster.get_process(0).is_paused = false;
  group.cluster.run_for(1s);
  EXPECT_TRUE(group.cluster.get_log(0).can_commit());
}

TEST(MembershipTest, ForcedRecoveryLetsARunningOwnerContinue) {
  GroupFixture group;
  group.cluster.kill_node(1);
  group.cluster.restart_node(2);
  group.cluster.run_for(5s);
  ASSERT_FALSE(group.cluster.get_log(0).can_commit());
  EXPECT_EQ(group.cluster.get_log(0).force_recovery("0").size(), 1U);
  group.cluster.run_for(3s);
  EXPECT_TRUE(group.commit_order());
  EXPECT_TRUE(group.cluster.get_log(2).can_commit());
}

TEST(MembershipTest, ShrinksOnlyWhenANodeLeavesTheDirectory) {
  GroupFixture group;
  EXPECT_TRUE(group.stop_node(2, 100ms));
  group.cluster.run_for(1min);
  EXPECT_TRUE(group.is_member(2));
  EXPECT_FALSE(group.cluster.is_fully_replicated());
  group.cluster.remove_from_directory(2);
  EXPECT_TRUE(group.wait_for_full_replication());
  EXPECT_FALSE(group.is_member(2));
  EXPECT_TRUE(group.commit_order());
}

TEST(MembershipTest, OwnerThatHasLostBothMembersStartsANewLog) {
  GroupFixture group({.node_count = 5});
  for (const std::size_t slot : {1, 2}) group.cluster.kill_node(group.members[slot]);
  EXPECT_FALSE(group.commit_order(40s));
  EXPECT_NE(group.cluster.get_process(0).incarnation, group.ownership.incarnation);
  EXPECT_TRUE(group.cluster.get_log(0).can_commit());
}

TEST(MembershipTest, VeryOldDiskCannotReviveAForgottenLog) {
  GroupFixture group({.answer_retention = 1s});
  const sim::MemoryDisk::Snapshot snapshot = group.cluster.get_disk(0).take_snapshot();
  ASSERT_TRUE(group.commit_order());
  for (int count = 0; count < 20; ++count) {
    for (const std::size_t member : group.members) {
      group.cluster.restart_node(member);
      group.cluster.run_for(1500ms);
    }
  }
  group.cluster.kill_node(0);
  group.cluster.get_disk(0).restore_snapshot(snapshot, sim::MemoryDisk::RestoreMode::kBlockLevel);
  group.cluster.restart_node(0);
  group.cluster.event_callback = [](const std::string& text) {
    EXPECT_EQ(text.find("may lack committed records"), std::string::npos) << text;
  };
  const auto query_member = [&](std::size_t member) {
    return group.workload.query_process(group.cluster.get_process(member), group.ownership,
                                        QueryKind::kFence);
  };
  for (const TimePoint end_time = group.cluster.get_time() + 5s; group.cluster.get_time() < end_time;
       group.cluster.run_for(Workload::kQueryInterval)) {
    for (const std::size_t member : group.members) {
      const DeliveryAnswer answer = query_member(member);
      ASSERT_TRUE(answer == kPending || answer == make_delivered(200));
    }
  }
  EXPECT_TRUE(group.wait_for_full_replication()) << group.cluster.describe_statuses();
  for (const std::size_t member : group.members) {
    EXPECT_FALSE(group.holds_table(member));
    EXPECT_EQ(query_member(member), make_delivered(200));
  }
}

TEST(MembershipTest, OldDiskCannotSealALogAgainAfterTheOtherDisksWereLost) {
  for (const bool has_later_order : {false, true}) {
    SCOPED_TRACE(testing::Message() << "has_later_order=" << has_later_order);
    GroupFixture group({.answer_retention = 10s});
    TestCluster& cluster = group.cluster;
    const sim::MemoryDisk::Snapshot snapshot = cluster.get_disk(0).take_snapshot();
    ASSERT_TRUE(!has_later_order || group.commit_order());
    for (const std::size_t member : group.members) {
      cluster.restart_node(member);
      cluster.run_for(12s);
    }
    for (const std::size_t slot : {1, 2}) {
      group.restart_with_empty_disk(group.members[slot]);
      cluster.run_for(12s);
      ASSERT_TRUE(group.wait_for_full_replication());
    }
    cluster.event_callback = [](const std::string& text) {
      EXPECT_EQ(text.find("may lack committed records"), std::string::npos) << text;
    };
    cluster.kill_node(0);
    cluster.get_disk(0).restore_snapshot(snapshot);
    cluster.restart_node(0);
    cluster.run_for(5s);
    EXPECT_TRUE(group.wait_for_full_replication()) << cluster.describe_statuses();
    for (const std::size_t member : group.members) EXPECT_FALSE(group.holds_table(member));
    EXPECT_EQ(group.workload.repeat_query(group.ownership), make_delivered(has_later_order ? 200 : 100));
  }
}

}  // namespace
}  // namespace hst::replication_test
