// Final offsets after answer_retention, which come from the log's entries.
#include "group_fixture.h"

namespace hst::replication_test {
namespace {

TEST(ExpiredAnswerTest, OneHolderAnswersFromCompactedEntries) {
  GroupFixture group({.answer_retention = 2s, .segment_size = 64 << 10});
  std::vector<OwnershipId> ownerships;
  for (int count = 0; count < 100; ++count) {
    group.ownership = ownerships.emplace_back(group.workload.open_connection(0));
    ASSERT_TRUE(group.commit_order(1s, 10'000));
  }
  group.cluster.restart_node(0);
  group.cluster.run_for(10s);
  ASSERT_FALSE(group.holds_table(2));
  for (const std::size_t index : {0, 1}) group.cluster.kill_node(index);
  group.cluster.restart_node(2);
  for (const OwnershipId& ownership : ownerships) group.workload.query_members(ownership, QueryKind::kFence);
  group.cluster.run_for(1s);
  for (const OwnershipId& ownership : ownerships)
    EXPECT_EQ(group.workload.query_members(ownership, QueryKind::kFence), make_delivered(10'000));
}

TEST(ExpiredAnswerTest, AnswerDependsOnTheObservedPositions) {
  GroupFixture group({.answer_retention = 2s});
  const std::uint64_t position = group.cluster.get_process(0).committed_position;
  group.cluster.restart_node(0);
  group.cluster.run_for(10s);
  const auto query_node = [&](std::size_t index, const OwnershipId& ownership,
                              DeliveryStore::ObservedPositions positions) {
    group.cluster.get_log(index).answer_query(ownership, positions, QueryKind::kFence, {});
    group.cluster.run_for(1s);
    return group.cluster.get_log(index).answer_query(ownership, positions, QueryKind::kFence, {});
  };
  EXPECT_EQ(query_node(1, group.ownership, {0, position + 1}), kUnknown);
  EXPECT_EQ(query_node(2, group.ownership, {position - 1, position}), make_delivered(100));
  const OwnershipId unused{group.ownership.connection, Epoch{9}, group.ownership.incarnation};
  EXPECT_EQ(query_node(2, unused, {0, position}).state, DeliveryState::kNothing);
}

TEST(ExpiredAnswerTest, RemovedEntriesGiveUnknownAndNeverNothing) {
  GroupFixture group({.answer_retention = 2s, .segment_size = 64 << 10, .retention_size = 256 << 10});
  const OwnershipId first = std::exchange(group.ownership, group.workload.open_connection(0));
  for (int count = 0; count < 100; ++count) ASSERT_TRUE(group.commit_order(1s, 10'000));
  group.cluster.restart_node(0);
  group.cluster.run_for(10s);
  EXPECT_EQ(group.workload.repeat_query(first, QueryKind::kFence, 15s), kUnknown);
}

TEST(ExpiredAnswerTest, LossySealGivesUnknown) {
  GroupFixture group({.answer_retention = 2s});
  group.cluster.run_for(1s);
  for (const std::size_t index : {0, 1}) group.restart_with_empty_disk(index);
  group.cluster.run_for(10s);
  ASSERT_FALSE(group.holds_table(2));
  EXPECT_EQ(group.workload.repeat_query(group.ownership), kUnknown);
}

}  // namespace
}  // namespace hst::replication_test
