// The log of a running owner is sealed only after a quorum has found it silent for seal_timeout.
#include "group_fixture.h"

namespace hst::replication_test {
namespace {

void expect_commit_after_pause(GroupFixture& group, Duration pause_duration) {
  Process& owner = group.cluster.get_process(0);
  owner.is_paused = true;
  group.cluster.run_for(pause_duration);
  owner.is_paused = false;
  group.cluster.run_for(2s);
  ASSERT_EQ(group.cluster.get_process(0).incarnation, group.ownership.incarnation);
  EXPECT_TRUE(group.commit_order(1s));
}

TEST(SealTimeoutTest, MemberThatIsCutOffDoesNotSealAtAShortPause) {
  for (const Duration pause_duration : {2s, 20s}) {
    SCOPED_TRACE(pause_duration.count());
    GroupFixture group;
    group.cluster.set_link_cut(0, 1, true);
    group.cluster.run_for(35s);
    expect_commit_after_pause(group, pause_duration);
  }
}

TEST(SealTimeoutTest, DeadOwnerIsSealedOnTimeAlthoughAMemberWasCutOff) {
  GroupFixture group;
  group.cluster.set_link_cut(0, 1, true);
  group.cluster.run_for(35s);
  group.cluster.kill_node(0);
  group.cluster.run_for(32s);
  EXPECT_EQ(group.workload.query_members(group.ownership, QueryKind::kProbe), make_delivered(100));
}

TEST(SealTimeoutTest, NewMemberThatKnowsOnlyTheOwnersPreviousProcessDoesNotSeal) {
  for (const std::size_t slot : {1, 2}) {
    SCOPED_TRACE(slot);
    GroupFixture group({.node_count = 4});
    TestCluster& cluster = group.cluster;
    std::size_t spare_index = 0;
    while (group.is_member(spare_index)) ++spare_index;
    cluster.set_link_cut(0, spare_index, true);
    cluster.restart_node(0);
    cluster.run_for(5s);
    group.ownership = group.workload.open_connection(0);
    ASSERT_TRUE(group.commit_order(1s));
    cluster.get_process(0).is_paused = true;
    cluster.run_for(5s);
    // If that member leads, the new one campaigns.
    cluster.kill_node(group.members[slot]);
    cluster.run_for(3s);
    EXPECT_EQ(
        group.workload.query_process(cluster.get_process(spare_index), group.ownership, QueryKind::kProbe),
        kPending);
    cluster.set_link_cut(0, spare_index, false);
    expect_commit_after_pause(group, 1s);
  }
}

}  // namespace
}  // namespace hst::replication_test
