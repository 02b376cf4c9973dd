// A sealed log expires on some members while another has already started its next generation.
#include "group_fixture.h"

namespace hst::replication_test {
namespace {

TEST(ExpiryDuringMoveTest, RestartedHolderRetiresAGenerationThatNoOtherMemberHasStarted) {
  GroupFixture group({.node_count = 4, .answer_retention = 10s});
  TestCluster& cluster = group.cluster;
  const auto get_generation = [&](std::size_t node_index) -> std::uint64_t {
    return cluster.get_log(node_index)
        .get_source()
        .list_open_copies()[group.ownership.incarnation]
        .generation;
  };
  const auto set_all_isolated = [&](bool is_isolated) {
    for (std::size_t index = 0; index < cluster.get_node_count(); ++index)
      cluster.set_node_isolated(index, is_isolated);
  };
  cluster.restart_node(0);
  cluster.run_for(3s);
  const std::uint64_t sealed_generation = get_generation(0);
  const auto has_moved = [&](std::size_t index) { return get_generation(index) > sealed_generation; };
  cluster.set_drain_mark(group.members[1], true);
  ASSERT_TRUE(cluster.run_until([&] { return std::ranges::any_of(group.members, has_moved); }));
  set_all_isolated(true);
  cluster.run_for(100ms);
  ASSERT_EQ(std::ranges::count_if(group.members, has_moved), 1);
  const std::size_t leader_index = *std::ranges::find_if(group.members, has_moved);
  cluster.restart_node(leader_index);
  ASSERT_TRUE(group.holds_table(leader_index));
  // Its pass has the seal, so it needs no other member for the expiry.
  cluster.run_for(20s);
  EXPECT_FALSE(group.holds_table(leader_index));

  set_all_isolated(false);
  cluster.set_drain_mark(group.members[1], false);
  cluster.run_for(30s);
  EXPECT_FALSE(group.holds_table(leader_index));
  EXPECT_TRUE(group.wait_for_full_replication()) << cluster.describe_statuses();
}

}  // namespace
}  // namespace hst::replication_test
