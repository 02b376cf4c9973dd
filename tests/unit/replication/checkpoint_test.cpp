// Logs whose table takes many parts, and whose members release entries.
#include <gmock/gmock.h>

#include "group_fixture.h"

namespace hst::replication_test {
namespace {

constexpr std::size_t kStateSize = 16 << 10;
constexpr std::uint64_t kCacheSize = 8 << 10;  // A part has 1 KiB.

struct LargeTableFixture : GroupFixture {
  explicit LargeTableFixture(std::size_t node_count = 3)
      : GroupFixture({.node_count = node_count, .segment_size = 64 << 10, .entry_cache_size = kCacheSize}) {
    while (sessions.size() < 32) {
      const OwnershipId session = sessions.emplace_back(workload.open_connection(0));
      cluster.get_log(0).append_ownership_record(
          {session.connection, session.epoch, StateRecord{/*is_checkpoint=*/true, 1, Bytes(kStateSize)}});
      cluster.get_log(0).submit_batch();
      cluster.run_for(50ms);
    }
    cluster.run_for(2s);
  }

  void commit_more_than_the_cache() {
    for (int count = 0; count < 20; ++count) ASSERT_TRUE(commit_order(50ms, kCacheSize / 8));
  }

  // Each commit is in one journal file, which grows if the commit exceeds segment_size.
  std::size_t find_largest_file_size(std::size_t node_index) {
    std::size_t size = 0;
    for (const auto& [name, file] : cluster.get_disk(node_index).take_snapshot()) {
      if (name.starts_with("journal-")) size = std::max(size, file.bytes.size());
    }
    EXPECT_GT(size, 0U);
    return size;
  }

  void expect_whole_table(std::size_t node_index) {
    const StreamOffset offset = workload.get_histories().at(ownership).submitted_offset;
    EXPECT_EQ(workload.repeat_query(ownership), make_delivered(offset.get_value()));
    ASSERT_TRUE(cluster.run_until([&] { return cluster.get_log(node_index).can_commit(); }));
    ReplicatedLog& log = cluster.get_log(node_index);
    for (const OwnershipId& session : sessions) {
      ResumeResult result = ResumePending{};
      for (int count = 0; count < 500 && std::holds_alternative<ResumePending>(result); ++count) {
        cluster.run_for(10ms);
        result = log.request_resume({session, Workload::kSecretHash, Epoch{2}});
      }
      ASSERT_TRUE(std::holds_alternative<ResumeGranted>(result));
      EXPECT_EQ(std::get<ResumeGranted>(result).checkpoint.size(), kStateSize);
    }
  }

  std::vector<OwnershipId> sessions;
};

TEST(CheckpointTest, ChangeOfMembersWritesTheTableInSmallCommitsAndDelaysNoOrder) {
  LargeTableFixture group(4);
  group.cluster.set_drain_mark(group.members[1], true);
  for (int count = 0; count < 1500; ++count) {
    ASSERT_TRUE(group.commit_order(4ms)) << "order " << count;
    group.cluster.run_for(1ms);
  }
  ASSERT_FALSE(group.is_member(group.members[1]));
  ASSERT_TRUE(group.wait_for_full_replication(30s)) << group.cluster.describe_statuses();
  for (std::size_t index = 0; index < 4; ++index) EXPECT_LT(group.find_largest_file_size(index), 256 << 10);
  const std::size_t new_member = 1 + 2 + 3 - group.members[1] - group.members[2];
  group.cluster.kill_node(0);
  group.expect_whole_table(new_member);
}

TEST(CheckpointTest, PowerLossDuringAPassKeepsTheTable) {
  for (const Duration delay : {0ms, 20ms, 200ms, 450ms, 700ms}) {
    SCOPED_TRACE(delay.count());
    LargeTableFixture group;
    TestCluster& cluster = group.cluster;
    // The new generation starts a pass of about 500 parts on each member.
    cluster.kill_node(2);
    cluster.restart_node(2);
    for (const TimePoint end_time = cluster.get_time() + delay; cluster.get_time() < end_time;
         cluster.run_for(5ms))
      ASSERT_TRUE(group.commit_order(1s));
    for (std::size_t index = 0; index < 3; ++index) {
      cluster.kill_node(index);
      cluster.get_disk(index).lose_power();
    }
    for (std::size_t index = 0; index < 3; ++index) cluster.restart_node(index);
    group.expect_whole_table(1);
  }
}

TEST(StateTransferTest, NewMemberAcknowledgesOnlyWithItsTableOnDisk) {
  LargeTableFixture group(4);
  TestCluster& cluster = group.cluster;
  cluster.set_drain_mark(group.members[1], true);
  ASSERT_TRUE(cluster.run_until([&] { return !group.is_member(group.members[1]); }));
  cluster.kill_node(group.members[2]);
  ASSERT_TRUE(group.commit_order(2s));
  for (std::size_t index = 0; index < 4; ++index) {
    cluster.kill_node(index);
    cluster.get_disk(index).lose_power();
  }
  cluster.get_disk(0).erase_files();
  for (std::size_t index = 0; index < 4; ++index) cluster.restart_node(index);
  group.expect_whole_table(group.members[2]);
}

// Whichever of the two campaigns first, the orders are only in the other one's table.
TEST(StateTransferTest, MemberThatNeedsReleasedEntriesCannotWinWithoutThem) {
  for (const std::size_t lagging_member : {1, 2}) {
    LargeTableFixture group;
    TestCluster& cluster = group.cluster;
    cluster.set_node_isolated(lagging_member, true);
    group.commit_more_than_the_cache();
    cluster.kill_node(0);
    cluster.fail_links(lagging_member);
    cluster.set_node_isolated(lagging_member, false);
    DeliveryAnswer answer = kPending;
    for (int count = 0; count < 500 && answer == kPending; ++count) {
      answer = group.workload.query_process(cluster.get_process(lagging_member), group.ownership,
                                            QueryKind::kFence);
      cluster.run_for(Workload::kQueryInterval);
    }
    EXPECT_EQ(answer, make_delivered(100 + 20 * kCacheSize / 8));
    group.expect_whole_table(lagging_member);
  }
}

// Its promise makes the candidate reject the other member's state, and only the candidate has a query.
TEST(StateTransferTest, MemberThatRefusesALaggingCandidateCampaignsItself) {
  LargeTableFixture group;
  TestCluster& cluster = group.cluster;
  const auto query_candidate = [&] {
    return group.workload.query_process(cluster.get_process(2), group.sessions.front(), QueryKind::kFence);
  };
  cluster.run_for(3s);
  cluster.set_sync_delay(2, 10us);
  cluster.get_process(0).is_paused = true;
  // The candidate has synced its promise, and its requests are in flight.
  const std::uint64_t sync_count = cluster.get_log(2).get_statistics().sync_count;
  const auto has_promised = [&] { return cluster.get_log(2).get_statistics().sync_count > sync_count; };
  for (int count = 0; count < 100 && !cluster.run_until(has_promised, 8ms); ++count) query_candidate();
  cluster.set_node_isolated(2, true);
  cluster.fail_links(2);
  cluster.get_process(0).is_paused = false;
  group.commit_more_than_the_cache();
  ASSERT_EQ(cluster.get_log(0).get_status().election_count, 0);

  cluster.kill_node(0);
  cluster.set_node_isolated(2, false);
  for (int count = 0; count < 400 && query_candidate() == kPending; ++count) cluster.run_for(8ms);
  EXPECT_EQ(query_candidate(), make_delivered(0));
}

TEST(StateTransferTest, LaggingMemberCatchesUpAndReplacesTheOtherInCommits) {
  LargeTableFixture group;
  TestCluster& cluster = group.cluster;
  cluster.set_node_isolated(2, true);
  group.commit_more_than_the_cache();
  cluster.fail_links(2);
  cluster.set_node_isolated(2, false);
  cluster.kill_node(1);
  EXPECT_TRUE(group.commit_order(2s));
  cluster.restart_node(1);
  EXPECT_TRUE(group.wait_for_full_replication(30s)) << cluster.describe_statuses();
  for (const auto& [ownership, history] : group.workload.get_histories())
    group.workload.repeat_query(ownership);
  group.workload.check_disks({2});
}

TEST(StateTransferTest, EntriesReleasedDuringAPassAreOnDiskAtFullReplication) {
  LargeTableFixture group;
  TestCluster& cluster = group.cluster;
  cluster.set_node_isolated(2, true);
  group.commit_more_than_the_cache();
  cluster.fail_links(2);
  cluster.set_node_isolated(2, false);
  // The pass of node 2 then takes several seconds, during which it saves no entry.
  cluster.set_sync_delay(2, 100ms);
  cluster.run_for(1s);
  // At this rate, the owner sends each entry before it releases it, so node 2 skips no further entry.
  for (int count = 0; count < 20; ++count, cluster.run_for(50ms))
    ASSERT_TRUE(group.commit_order(50ms, kCacheSize / 8));
  cluster.set_sync_delay(2, 200us);
  cluster.run_for(5s);
  ASSERT_TRUE(group.wait_for_full_replication()) << cluster.describe_statuses();
  for (const auto& [ownership, history] : group.workload.get_histories())
    group.workload.repeat_query(ownership);
  group.workload.check_disks({2});
}

}  // namespace
}  // namespace hst::replication_test
