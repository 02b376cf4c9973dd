// Changes of a cluster that must finish: of its settings, its release and its members.
#include <gtest/gtest-spi.h>

#include "consensus/encoding.h"
#include "group_fixture.h"
#include "log_group/tombstone.h"
#include "storage/group_storage.h"

namespace hst::replication_test {
namespace {

TEST(ReconfigurationTest, RollingRestartChangesReplicaCount) {
  for (const auto& [old_count, new_count] : {std::pair{5U, 3U}, {3U, 5U}, {3U, 2U}, {2U, 3U}}) {
    for (const bool is_reversed : {false, true}) {
      SCOPED_TRACE(testing::Message() << old_count << " to " << new_count << ", is_reversed=" << is_reversed);
      GroupFixture group({.node_count = 5, .replica_count = old_count});
      group.cluster.set_replica_count(new_count);
      for (std::size_t step = 0; step < 5; ++step) {
        const std::size_t index = is_reversed ? 4 - step : step;
        group.workload.open_connection(index);
        group.cluster.run_for(100ms);
        ASSERT_TRUE(group.stop_node(index, 5s));
        group.cluster.restart_node(index);
        group.cluster.run_for(2s);
        ASSERT_TRUE(group.wait_for_full_replication()) << group.cluster.describe_statuses();
      }
      EXPECT_EQ(group.cluster.list_members(0).size(), new_count);
    }
  }
}

// Writes as many tombstones of logs of node 0 as release 2aa85e4 kept.
void add_evictable_tombstones(sim::MemoryDisk& disk) {
  storage::GroupStorage storage(disk, {}, "1");
  for (std::uint64_t number = 1; number <= 16; ++number) {
    const replication::Generation generation{
        .log = Incarnation{number}, .number = 1, .members = {{"0"}, {"1"}}};
    const replication::Tombstone tombstone{number, storage.get_incarnation(), generation, 1};
    storage.open_generation({generation.log, 0}, 0, {"0", "1"});
    storage.save_state({generation.log, 0}, replication::encode_tagged(tombstone));
  }
  storage.flush_changes();
}

TEST(ReconfigurationTest, OldDiskWithTombstonesOfAnEarlierReleaseBlocksNoLaterLog) {
  for (const bool restarts_owner : {false, true}) {
    SCOPED_TRACE(restarts_owner);
    GroupFixture group({.node_count = 2});
    TestCluster& cluster = group.cluster;
    cluster.kill_node(1);
    add_evictable_tombstones(cluster.get_disk(1));
    const sim::MemoryDisk::Snapshot snapshot = cluster.get_disk(1).take_snapshot();
    // A running owner needs no report of the other disk.
    cluster.drops_disk_reports = !restarts_owner;
    for (const std::size_t index : {1, 0}) {
      cluster.restart_node(index);
      cluster.run_for(3s);
    }
    group.ownership = group.workload.open_connection(0);
    ASSERT_TRUE(group.commit_order(1s));
    cluster.run_for(2s);
    group.restart_with_old_disk(1, snapshot);
    if (restarts_owner) cluster.restart_node(0);
    EXPECT_EQ(group.workload.repeat_query(group.ownership), make_delivered(100));
  }
}

TEST(ReconfigurationTest, LongSyncReplacesAMemberOnlyIfItsBatchIsSmall) {
  for (const std::size_t size : {std::size_t{100}, std::size_t{6} << 20}) {
    SCOPED_TRACE(size);
    GroupFixture group({.node_count = 4});
    TestCluster& cluster = group.cluster;
    cluster.run_for(3s);
    cluster.set_sync_delay(group.members[1], 3s);
    group.workload.deliver_order(group.ownership, size);
    cluster.run_for(100ms);
    cluster.set_sync_delay(group.members[1], 200us);
    cluster.run_for(5s);
    EXPECT_EQ(group.is_member(group.members[1]), size > 100);
  }
}

TEST(ReconfigurationTest, DrainedOwnerOnOneOfTwoMachinesIsNotNeededForItsLog) {
  GroupFixture group({.node_count = 4, .failure_domains = "aaab"});
  group.workload.end_ownership(group.ownership, EndRecord::Retention::kEndOffset);
  group.cluster.set_drain_mark(0, true);
  group.cluster.run_for(1s);
  ASSERT_TRUE(group.cluster.run_until([&] { return group.cluster.get_log(0).is_drained(); }));
  group.cluster.kill_node(0);
  group.cluster.remove_from_directory(0);
  EXPECT_EQ(group.workload.repeat_query(group.ownership), make_delivered(100));
}

// The remaining tests show open defects. Each fails once its defect is fixed.

TEST(ExpectedFailureTest, PausedOwnerSurvivesTheStopOfBothOtherNodes) {
  GroupFixture group;
  group.cluster.get_process(0).is_paused = true;
  for (const std::size_t index : {1, 2}) group.cluster.get_log(index).start_close();
  group.cluster.run_for(7s);
  EXPECT_NONFATAL_FAILURE(
      EXPECT_EQ(group.workload.query_members(group.ownership, QueryKind::kProbe), kPending), "kPending");
}

TEST(ExpectedFailureTest, RecordIsRemovedSomeTimeAfterItsLogHasFinished) {
  GroupFixture group({.answer_retention = 1s});
  group.cluster.restart_node(0);
  group.cluster.run_for(1min);
  EXPECT_NONFATAL_FAILURE(
      EXPECT_EQ(group.cluster.get_log(1).get_newest_generation(group.ownership.incarnation), 0U),
      "get_newest_generation");
}

}  // namespace
}  // namespace hst::replication_test
