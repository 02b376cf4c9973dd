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
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(seed);
    GroupFixture group({.node_count = 4, .seed = seed});
    std::size_t spare_index = 0;
    while (group.is_member(spare_index)) ++spare_index;
    group.cluster.set_link_cut(0, spare_index, true);
    group.cluster.restart_node(0);
    group.cluster.run_for(5s);
    group.ownership = group.workload.open_connection(0);
    ASSERT_TRUE(group.commit_order(1s));
    // The new member can win an election against slower disks.
    for (const std::size_t member : group.members)
      group.cluster.set_sync_delay(member, 1ms * group.cluster.generate_random(20));
    expect_commit_after_pause(group, 8s);
  }
}

}  // namespace
}  // namespace hst::replication_test
