// Machines with several nodes. Each character of `failure_domains` is a node on that machine.
#include "group_fixture.h"

namespace hst::replication_test {
namespace {

struct MachineFixture : GroupFixture {
  explicit MachineFixture(const std::string& failure_domains, std::size_t replica_count = 3)
      : GroupFixture({.node_count = failure_domains.size(),
                      .replica_count = replica_count,
                      .failure_domains = failure_domains}),
        domains(failure_domains) {}

  std::vector<std::size_t> list_nodes(std::string_view machines) const {
    std::vector<std::size_t> node_indexes;
    for (std::size_t index = 0; index < domains.size(); ++index) {
      if (machines.find(domains[index]) != std::string_view::npos) node_indexes.push_back(index);
    }
    return node_indexes;
  }
  void kill_machines(std::string_view machines) {
    for (const std::size_t index : list_nodes(machines)) cluster.kill_node(index);
  }
  void restart_machines(std::string_view machines) {
    for (const std::size_t index : list_nodes(machines)) cluster.restart_node(index);
  }
  void replace_machine(std::string_view machine) {
    kill_machines(machine);
    for (const std::size_t index : list_nodes(machine)) restart_with_empty_disk(index);
  }
  // Requires that the connection has ended at `end_offset`, and that those machines have all its orders.
  void check_machines(std::string_view machines, std::uint64_t end_offset) {
    EXPECT_EQ(workload.repeat_query(ownership), make_delivered(end_offset));
    cluster.run_for(100ms);
    workload.check_disks(list_nodes(machines));
  }

  std::string domains;
};

TEST(FailureDomainTest, FirstMachineWaitsForASecond) {
  TestCluster cluster({.node_count = 9, .failure_domains = "aaabbbccc"});
  for (std::size_t index = 3; index < 9; ++index) cluster.kill_node(index);
  EXPECT_FALSE(cluster.run_until([&] { return cluster.get_log(0).can_commit(); }, 1min));
  for (std::size_t index = 3; index < 6; ++index) cluster.restart_node(index);
  EXPECT_TRUE(cluster.run_until([&] { return cluster.get_log(0).can_commit(); }, 1s));
  EXPECT_FALSE(cluster.get_log(0).get_status().under_replicated_logs.empty());
  for (std::size_t index = 6; index < 9; ++index) cluster.restart_node(index);
  EXPECT_TRUE(cluster.run_until([&] { return cluster.is_fully_replicated(); }));
  EXPECT_EQ(cluster.get_log(0).get_status().failure_domain_count, 3U);
}

TEST(FailureDomainTest, LastMachineAcknowledgesNothing) {
  MachineFixture group("aaabbbccc");
  group.kill_machines("b");
  group.cluster.run_for(6s);
  EXPECT_TRUE(group.commit_order());
  group.kill_machines("c");
  EXPECT_FALSE(group.commit_order(10s));
  group.restart_machines("bc");
  EXPECT_TRUE(group.wait_for_acknowledgement(3s));
  EXPECT_TRUE(group.wait_for_full_replication());
  group.replace_machine("a");
  group.check_machines("b", 300);
}

TEST(FailureDomainTest, ClosedGenerationsRegainTheirSpread) {
  MachineFixture group("aaabbbccc");
  group.kill_machines("c");
  group.cluster.run_for(6s);
  EXPECT_TRUE(group.commit_order());
  EXPECT_FALSE(group.wait_for_full_replication(12min)) << "repair_delay does not replace a domain";
  group.restart_machines("c");
  EXPECT_TRUE(group.wait_for_full_replication());
  group.check_machines("c", 200);
}

TEST(FailureDomainTest, OrdersOfASingleMachineSpreadToNewMachines) {
  MachineFixture group("aaaaaaaaa");
  EXPECT_EQ(group.cluster.get_log(0).get_status().failure_domain_count, 1U);
  // Two nodes that have no copy move to other machines.
  for (std::size_t index = 1, count = 0; count < 2; ++index) {
    if (group.is_member(index)) continue;
    group.domains[index] = "bc"[count++];
    group.cluster.set_failure_domain(index, std::string(1, group.domains[index]));
  }
  group.cluster.run_for(1ms);
  EXPECT_TRUE(group.wait_for_full_replication());
  EXPECT_TRUE(group.commit_order());
  for (const char* machine : {"b", "c"}) group.check_machines(machine, 200);
}

TEST(FailureDomainTest, SingleMachineStopsWhenTheDirectoryNamesAnother) {
  MachineFixture group("aaaa");
  std::size_t other_index = 1;
  while (group.is_member(other_index)) ++other_index;
  group.cluster.kill_node(other_index);
  group.cluster.run_for(5s);
  group.cluster.set_failure_domain(other_index, "b");
  group.cluster.run_for(1ms);
  EXPECT_FALSE(group.cluster.run_until([&] { return group.cluster.get_log(0).can_commit(); }, 1min));
  group.cluster.remove_from_directory(other_index);
  EXPECT_TRUE(group.wait_for_full_replication());
  EXPECT_TRUE(group.commit_order());
}

TEST(FailureDomainTest, TwoMachinesKeepExactOffsetsThroughTheLossOfEither) {
  for (const char* domains : {"aab", "abb", "aabb", "aaabbb", "aaaab"}) {
    for (const std::size_t replica_count : {2, 3, 4, 5}) {
      for (const auto& [lost, other] : {std::pair("a", "b"), std::pair("b", "a")}) {
        SCOPED_TRACE(testing::Message() << domains << " replica_count=" << replica_count << " lost=" << lost);
        MachineFixture group(domains, replica_count);
        for (const std::size_t index : group.list_nodes(other)) group.cluster.set_sync_delay(index, 50ms);
        EXPECT_FALSE(group.commit_order(40ms));
        EXPECT_TRUE(group.wait_for_acknowledgement(1s));
        group.replace_machine(lost);
        group.check_machines(other, 200);
      }
    }
  }
}

TEST(FailureDomainTest, TwoMachinesWithTwoNodesEachTolerateTheFailureOfAnyNode) {
  for (std::size_t index = 0; index < 4; ++index) {
    SCOPED_TRACE(index);
    MachineFixture group("aabb");
    group.cluster.kill_node(index);
    EXPECT_TRUE(index == 0 || group.commit_order());
    group.cluster.run_for(5s);
    EXPECT_TRUE(index == 0 || group.commit_order());
    EXPECT_EQ(group.workload.repeat_query(group.ownership), make_delivered(index == 0 ? 100 : 300));
  }
}

TEST(FailureDomainTest, DrainCopiesIntoTheDomainThatItLeaves) {
  MachineFixture group("aaabbbccc");
  // The orders of this outage are on the machines a and b, and get a single copy on c.
  group.kill_machines("c");
  group.cluster.run_for(6s);
  EXPECT_TRUE(group.commit_order());
  group.restart_machines("c");
  EXPECT_TRUE(group.wait_for_full_replication());
  for (const std::size_t index : {6, 7}) group.cluster.set_drain_mark(index, true);
  for (const std::size_t index : {6, 7})
    EXPECT_TRUE(group.cluster.run_until([&] { return group.cluster.get_log(index).is_drained(); }));
  group.domains = "aaabbb--c";
  group.check_machines("c", 200);
}

TEST(FailureDomainTest, DrainFinishesWhileAnotherMachineIsDown) {
  MachineFixture group("aaabbbccc");
  group.kill_machines("c");
  group.cluster.run_for(12min);
  const std::size_t index = group.domains[group.members[1]] == 'b' ? group.members[1] : group.members[2];
  group.cluster.set_drain_mark(index, true);
  EXPECT_TRUE(group.cluster.run_until([&] { return group.cluster.get_log(index).is_drained(); }, 30s));
  EXPECT_TRUE(group.commit_order());
}

TEST(FailureDomainTest, DrainedMachineStaysInTheGroupsIfItIsTheOnlyOther) {
  MachineFixture group("aaaabb");
  for (const std::size_t index : {4, 5}) group.cluster.set_drain_mark(index, true);
  for (const std::size_t index : {4, 5})
    EXPECT_FALSE(group.cluster.run_until([&] { return group.cluster.get_log(index).is_drained(); }));
  EXPECT_TRUE(group.commit_order());
  group.replace_machine("a");
  group.check_machines("b", 200);
}

TEST(FailureDomainTest, LogOfALostMachineKeepsTwoDomains) {
  MachineFixture group("aaabbbccc");
  group.kill_machines("a");
  group.cluster.run_for(6s);
  group.kill_machines("c");
  EXPECT_EQ(group.workload.repeat_query(group.ownership), kPending);
  group.replace_machine("c");
  group.check_machines("b", 100);
}

}  // namespace
}  // namespace hst::replication_test
