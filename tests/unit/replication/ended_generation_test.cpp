// An old disk must not revive a generation that has ended.
#include "group_fixture.h"

namespace hst::replication_test {
namespace {

// The nodes in the failure domain of node 0 have snapshots that lack the connection's second order.
struct OldMachineFixture : GroupFixture {
  explicit OldMachineFixture(const ClusterOptions& options) : GroupFixture(options) {
    cluster.run_for(1s);
    for (std::size_t index = 0; index < options.node_count; ++index) {
      if (options.failure_domains[index] == options.failure_domains[0])
        snapshots.emplace(index, cluster.get_disk(index).take_snapshot());
    }
    EXPECT_TRUE(commit_order(1s));
  }

  void restart_all_nodes() {
    for (std::size_t index = 0; index < cluster.get_node_count(); ++index) cluster.restart_node(index);
    cluster.run_for(3s);
  }
  void replace_other_disks() {
    for (std::size_t index = 0; index < cluster.get_node_count(); ++index) {
      if (snapshots.contains(index)) continue;
      restart_with_empty_disk(index);
      cluster.run_for(3s);
      ASSERT_TRUE(wait_for_full_replication(30s)) << cluster.describe_statuses();
    }
  }
  void expect_no_revival() {
    for (const auto& [index, snapshot] : snapshots) {
      cluster.kill_node(index);
      cluster.get_disk(index).restore_snapshot(snapshot, sim::MemoryDisk::RestoreMode::kBlockLevel);
      cluster.restart_node(index);
    }
    const auto has_old_answer = [&] {
      return cluster.get_log(0).answer_query(ownership, {}, QueryKind::kProbe, {}) == make_delivered(100);
    };
    EXPECT_FALSE(cluster.run_until(has_old_answer, 5s));
    EXPECT_TRUE(wait_for_full_replication(30s)) << cluster.describe_statuses();
  }

  std::map<std::size_t, sim::MemoryDisk::Snapshot> snapshots;
};

// The parameters are the nodes' failure domains and replica_count.
class EndedGenerationTest : public testing::TestWithParam<std::pair<std::string, std::size_t>> {
 protected:
  OldMachineFixture group{{.node_count = GetParam().first.size(),
                           .replica_count = GetParam().second,
                           .answer_retention = 1s,
                           .failure_domains = GetParam().first}};
};

TEST_P(EndedGenerationTest, SurvivesTheReplacementOfEveryOtherDisk) {
  group.restart_all_nodes();
  group.replace_other_disks();
  group.expect_no_revival();
}

TEST_P(EndedGenerationTest, SurvivesManyRestarts) {
  for (int count = 0; count < 20; ++count) group.restart_all_nodes();
  group.expect_no_revival();
}

INSTANTIATE_TEST_SUITE_P(VoterCounts, EndedGenerationTest,
                         testing::ValuesIn(std::vector<EndedGenerationTest::ParamType>{
                             {"ab", 3}, {"abc", 3}, {"aabb", 3}, {"aaaabbbb", 3}, {"abcde", 5}}),
                         [](const auto& test_info) { return test_info.param.first; });

TEST(FormerMemberTest, EmptyDisksDoNotVoteInAnEndedGenerationOfAnOpenLog) {
  OldMachineFixture group({.node_count = 8, .failure_domains = "aaaabbbb"});
  for (const std::size_t member : group.members) {
    if (member != 0) group.cluster.set_drain_mark(member, true);
  }
  group.cluster.run_for(3s);
  group.replace_other_disks();
  for (const std::size_t member : group.cluster.list_members(0)) {
    if (member != 0) group.cluster.set_node_isolated(member, true);
  }
  for (const auto& [index, snapshot] : group.snapshots) {
    group.cluster.kill_node(index);
    group.cluster.get_disk(index).restore_snapshot(snapshot, sim::MemoryDisk::RestoreMode::kBlockLevel);
    group.cluster.restart_node(index);
  }
  group.cluster.run_for(5s);
  EXPECT_EQ(group.cluster.get_log(0).answer_query(group.ownership, {}, QueryKind::kProbe, {}), kPending);
}

}  // namespace
}  // namespace hst::replication_test
