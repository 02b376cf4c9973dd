// A member whose link is slower than the log.
#include "group_fixture.h"

namespace hst::replication_test {
namespace {

constexpr Duration kSlowByteDuration = 4us;  // An eighth of the log's rate.

// The log gets 2 MB/s, and thus a new generation every 4 s.
void commit_orders(GroupFixture& group, Duration duration) {
  for (const TimePoint end_time = group.cluster.get_time() + duration; group.cluster.get_time() < end_time;) {
    ASSERT_TRUE(group.commit_order(/*timeout=*/100ms, /*size=*/40'000));
    group.cluster.run_for(20ms);
  }
}

TEST(SlowMemberTest, IsReplacedSoThatACrashOfTheOtherMemberDelaysNoOrder) {
  GroupFixture group({.node_count = 5});
  group.cluster.set_ingress_byte_duration(group.members[1], kSlowByteDuration);
  commit_orders(group, 10s);
  EXPECT_FALSE(group.is_member(group.members[1]));
  group.cluster.kill_node(group.members[2]);
  commit_orders(group, 5s);
}

TEST(SlowMemberTest, ReturnsOnceItIsFastAgain) {
  GroupFixture group({.node_count = 5});
  group.cluster.set_ingress_byte_duration(group.members[1], kSlowByteDuration);
  commit_orders(group, 10s);
  EXPECT_FALSE(group.cluster.run_until([&] { return group.is_member(group.members[1]); }, 45s));
  EXPECT_TRUE(group.cluster.run_until([&] { return group.is_member(group.members[1]); }, 45s));
}

TEST(SlowMemberTest, StatusCountsTheLagOfAllGenerationsIfNoNodeCanReplaceIt) {
  GroupFixture group;
  group.cluster.set_ingress_byte_duration(group.members[1], kSlowByteDuration);
  commit_orders(group, 15s);
  const ReplicationStatus status = group.cluster.get_log(0).get_status();
  EXPECT_GT(status.members[1].lag_size, 23'000'000);
  EXPECT_LT(status.members[1].lag_size, 30'000'000);
  EXPECT_LT(status.members[2].lag_size, 100'000);
}

}  // namespace
}  // namespace hst::replication_test
