// A node of 1,000 behaves like a node of 10 (docs/internals/architecture.md, "Cost follows work").
#include <fmt/core.h>

#include "measured_cluster.h"

namespace hst::replication_test {
namespace {

constexpr std::size_t kSmallNodeCount = 10;
constexpr std::size_t kLargeNodeCount = 1000;
constexpr std::size_t kAccountCount = 20;

struct Comparison {
  Work small;
  Work large;
};

// `run_operation` returns the work of its measured part.
Comparison compare_sizes(const std::function<Work(MeasuredCluster&)>& run_operation) {
  const auto measure_work = [&](std::size_t node_count) {
    MeasuredCluster fixture(node_count);
    const Work work = run_operation(fixture);
    fmt::print(
        "{} nodes: the busiest has {} blocks, {} messages and {} new links; all have {} messages and {} new "
        "links\n",
        node_count, work.max_block_count, work.max_message_count, work.max_link_count, work.message_count,
        work.link_count);
    return work;
  };
  return {measure_work(kSmallNodeCount), measure_work(kLargeNodeCount)};
}

// A large cluster has 16 candidates instead of 9, and few of the links that a small one has anyway.
void expect_equal_work(const Comparison& work) {
  constexpr std::size_t kMaxLinkCount = 64;
  ASSERT_GT(work.small.max_block_count, 0);
  EXPECT_LE(work.large.max_block_count, 2 * work.small.max_block_count);
  EXPECT_LE(work.large.max_message_count, 2 * work.small.max_message_count);
  EXPECT_LE(work.large.link_count, kMaxLinkCount);
}

TEST(ClusterSizeTest, StartContactsABoundedNumberOfNodes) {
  const Comparison work = compare_sizes([](MeasuredCluster& fixture) {
    fixture.cluster.run_for(2s);
    return fixture.take_work();
  });
  // A node has 32 partners instead of 9.
  EXPECT_LE(work.large.max_link_count, 32);
  EXPECT_LE(work.large.max_message_count, 4 * work.small.max_message_count);
  EXPECT_LE(work.large.max_block_count, 4 * work.small.max_block_count);
}

TEST(ClusterSizeTest, DrainOfALoadedNodeCostsTheSame) {
  expect_equal_work(compare_sizes([](MeasuredCluster& fixture) {
    fixture.settle();
    ReplicatedLog& log = fixture.cluster.get_log(0);
    log.set_node_state(LogNodeState::kDraining);
    fixture.cluster.set_drain_mark(0, true);
    for (int count = 0; count < 50; ++count) EXPECT_TRUE(fixture.commit_order(1s));
    fixture.workload.end_ownership(fixture.ownership, EndRecord::Retention::kNothing);
    EXPECT_TRUE(fixture.cluster.run_until([&] { return log.is_drained(); }));
    return fixture.take_work();
  }));
}

TEST(ClusterSizeTest, DrainAddsNoMessagesOnUnrelatedNodes) {
  constexpr std::size_t kNodeCount = 200;
  MeasuredCluster fixture(kNodeCount);
  // Each log gets a closed generation, so that repair rounds send messages.
  for (std::size_t index = 0; index < kNodeCount; ++index)
    fixture.workload.deliver_order(fixture.workload.open_connection(index), 64 << 10);
  fixture.cluster.run_for(21s);
  fixture.settle();
  fixture.cluster.run_for(10s);
  const std::size_t idle_count = fixture.take_work().message_count;
  fixture.cluster.set_drain_mark(0, true);
  fixture.cluster.run_for(10s);
  EXPECT_LE(fixture.take_work().message_count, idle_count + idle_count / 2);
}

TEST(ClusterSizeTest, FailoverCostsTheSame) {
  expect_equal_work(compare_sizes([](MeasuredCluster& fixture) {
    fixture.settle();
    fixture.cluster.kill_node(0);
    EXPECT_EQ(fixture.workload.repeat_query(fixture.ownership, QueryKind::kFenceIfSilent),
              make_delivered(100));
    const OwnershipId successor =
        fixture.workload.start_resume(fixture.cluster.get_process(fixture.members[1]), fixture.ownership);
    EXPECT_TRUE(std::holds_alternative<ResumeGranted>(fixture.workload.wait_for_resume(successor)));
    fixture.cluster.run_for(5s);  // The other owners replace their member.
    return fixture.take_work();
  }));
}

TEST(ClusterSizeTest, FirstLogonsCostTheSameWhileTheRegistryIsSlow) {
  expect_equal_work(compare_sizes([](MeasuredCluster& fixture) {
    fixture.create_registry();
    fixture.settle();
    for (const std::size_t member : fixture.members) fixture.cluster.set_sync_delay(member, 800ms);
    fixture.claim_accounts(fixture.find_unrelated_node(0), kAccountCount, /*hints=*/{0});
    EXPECT_TRUE(fixture.wait_for_accounts());
    return fixture.take_work();
  }));
}

TEST(ClusterSizeTest, LogonsBeforeTheBootstrapOpenFewLinks) {
  MeasuredCluster fixture(/*node_count=*/200);
  fixture.settle();
  // A claim would make node 0 start the bootstrap, which this node blocks.
  fixture.cluster.kill_node(199);
  fixture.claim_accounts(fixture.find_unrelated_node(0), kAccountCount, /*hints=*/{100});
  fixture.cluster.run_for(10s);
  EXPECT_LE(fixture.cluster.get_process(fixture.find_unrelated_node(0)).opened_link_count, 32 + 30);
}

// Returns the node that owns the accounts.
std::size_t create_accounts(MeasuredCluster& fixture) {
  fixture.create_registry();
  const std::size_t owner_index = fixture.find_unrelated_node(0);
  fixture.claim_accounts(owner_index, kAccountCount, /*hints=*/{0});
  EXPECT_TRUE(fixture.wait_for_accounts());
  return owner_index;
}

TEST(ClusterSizeTest, LogonsJustAfterACrashCostTheSame) {
  expect_equal_work(compare_sizes([](MeasuredCluster& fixture) {
    const std::size_t owner_index = create_accounts(fixture);
    const std::size_t gateway_index = fixture.find_unrelated_node(owner_index);
    fixture.settle();
    fixture.cluster.kill_node(owner_index);
    fixture.claim_accounts(gateway_index, kAccountCount, /*hints=*/{owner_index, 0});
    EXPECT_TRUE(fixture.wait_for_accounts());
    return fixture.take_work();
  }));
}

TEST(ClusterSizeTest, LogonsAfterAMoveFollowTheAccounts) {
  expect_equal_work(compare_sizes([](MeasuredCluster& fixture) {
    const std::size_t placement_index = create_accounts(fixture);
    fixture.claim_accounts(fixture.cluster.get_node_count() - 1, kAccountCount, /*hints=*/{placement_index});
    EXPECT_TRUE(fixture.wait_for_accounts());
    fixture.settle();
    fixture.claim_accounts(placement_index, kAccountCount, /*hints=*/{0});
    EXPECT_TRUE(fixture.wait_for_accounts());
    return fixture.take_work();
  }));
}

TEST(ClusterSizeTest, SweepFindsAnExistingAccountAtALimitedRate) {
  MeasuredCluster fixture(kLargeNodeCount);
  const std::size_t gateway_index = fixture.find_unrelated_node(create_accounts(fixture));
  fixture.settle();
  const TimePoint start_time = fixture.cluster.get_time();
  fixture.claim_accounts(gateway_index, kAccountCount, /*hints=*/{0});
  ASSERT_TRUE(fixture.wait_for_accounts());
  EXPECT_LE(fixture.take_work().max_link_count, 128 + (fixture.cluster.get_time() - start_time) / 16ms);
}

}  // namespace
}  // namespace hst::replication_test
