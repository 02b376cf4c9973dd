// No single piece of work grows with a log's table (docs/internals/architecture.md, "Cost follows work").
#include <fmt/core.h>

#include "measured_cluster.h"

namespace hst::replication_test {
namespace {

// Node 0 has that many sessions. Returns the most basic blocks of one poll or message on any node.
std::uint64_t measure_longest_call(std::size_t session_count,
                                   const std::function<void(GroupFixture&, std::size_t)>& run_operation) {
  GroupFixture group({.node_count = 4, .answer_retention = 4s, .resume_timeout = 1h});
  TestCluster& cluster = group.cluster;
  for (std::size_t index = 0; index < session_count; ++index) {
    const auto append_record = [&](const OwnershipRecord::Details& details) {
      cluster.get_log(0).append_ownership_record({ConnectionId{1000 + index}, Epoch{1}, details});
    };
    append_record(ActivationRecord{.resume_secret_hash = Secret{}});
    append_record(StateRecord{/*is_checkpoint=*/true, 1, Bytes(200)});
    append_record(SessionRecord{.kind = SessionRecord::Kind::kStart, .account = "alice"});
    if (index % 100 == 99) {
      EXPECT_TRUE(group.commit_order(1s));
    }
  }
  cluster.run_for(1s);
  for (std::size_t index = 0; index < 4; ++index) cluster.get_process(index).max_call_block_count = 0;
  run_operation(group, session_count);
  std::uint64_t block_count = 0;
  for (std::size_t index = 0; index < 4; ++index)
    block_count = std::max(block_count, cluster.get_process(index).max_call_block_count);
  fmt::print("{} sessions: the longest call has {} blocks\n", session_count, block_count);
  return block_count;
}

void expect_bounded_calls(const std::function<void(GroupFixture&, std::size_t)>& run_operation) {
  const std::uint64_t small_count = measure_longest_call(3000, run_operation);
  ASSERT_GT(small_count, 0);
  EXPECT_LE(measure_longest_call(30'000, run_operation), 2 * small_count);
}

TEST(TableSizeTest, ChangeOfMembersTakesSmallSteps) {
  expect_bounded_calls([](GroupFixture& group, std::size_t) {
    group.cluster.set_drain_mark(group.members[1], true);
    group.cluster.run_for(2s);
    EXPECT_FALSE(group.holds_table(group.members[1]));
    EXPECT_TRUE(group.commit_order());
  });
}

TEST(TableSizeTest, SealTakesSmallSteps) {
  expect_bounded_calls([](GroupFixture& group, std::size_t) {
    group.cluster.restart_node(0);
    group.cluster.run_for(2s);
    EXPECT_NE(group.workload.repeat_query(group.ownership, QueryKind::kProbe), kPending);
  });
}

TEST(TableSizeTest, ExpiryTakesSmallSteps) {
  expect_bounded_calls([](GroupFixture& group, std::size_t session_count) {
    ReplicatedLog& log = group.cluster.get_log(0);
    for (std::size_t index = 0; index < session_count; ++index) {
      const ConnectionId connection{1000 + index};
      log.append_ownership_record({connection, Epoch{1}, EndRecord{EndRecord::Retention::kState}});
      log.append_ownership_record({connection, Epoch{1}, SessionRecord{.kind = SessionRecord::Kind::kEnd}});
      if (index % 100 == 99) {
        EXPECT_TRUE(group.commit_order(1s));
      }
    }
    group.cluster.run_for(7s);
    EXPECT_EQ(log.get_resume_status(ConnectionId{999 + session_count}, Epoch{1}), ResumeStatus::kExpired);
  });
}

}  // namespace
}  // namespace hst::replication_test
