#include "group_fixture.h"
#include "log_group/sync_monitor.h"

namespace hst::replication_test {
namespace {

// The member's wall clock steps by `clock_offset` during one sync of `sync_duration`.
bool keeps_member_after_clock_step(Duration sync_duration, Duration clock_offset) {
  GroupFixture group({.node_count = 4});
  TestCluster& cluster = group.cluster;
  const std::size_t member = group.members[1];
  cluster.run_for(3s);
  cluster.set_sync_delay(member, sync_duration);
  group.workload.deliver_order(group.ownership, 100);
  cluster.run_for(100ms);
  cluster.set_sync_delay(member, 200us);
  cluster.get_disk(member).set_clock_offset(clock_offset);
  cluster.run_for(5s);
  return group.is_member(member);
}

TEST(SyncMonitorTest, StallOfTheLoopIsNotAHangingCommit) {
  replication::SyncMonitor monitor(2s);
  const storage::RunningCommit commit{.position = 1, .write_size = 4096};
  TimePoint now{1h};
  EXPECT_FALSE(monitor.observe_commit(commit, now));
  EXPECT_FALSE(monitor.observe_commit(commit, now += 5s));
  for (int tick = 1; tick < 8; ++tick) EXPECT_FALSE(monitor.observe_commit(commit, now += 250ms));
  EXPECT_TRUE(monitor.observe_commit(commit, now += 250ms));
  EXPECT_TRUE(monitor.observe_commit(commit, now += 5s));
}

TEST(SlowCommitTest, ForwardClockStepDuringSyncReplacesNoMember) {
  EXPECT_TRUE(keeps_member_after_clock_step(1s, 1min));
}

TEST(SlowCommitTest, BackwardClockStepDoesNotHideHangingSync) {
  EXPECT_FALSE(keeps_member_after_clock_step(30s, -1min));
}

}  // namespace
}  // namespace hst::replication_test
