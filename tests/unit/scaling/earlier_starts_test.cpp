// Each start of a node leaves a log on its members' disks.
#include "measured_cluster.h"

namespace hst::replication_test {
namespace {

constexpr std::size_t kNodeCount = 4;
constexpr std::size_t kEarlierStartCount = 500;

// Node 0, which owns the fixture's connection, keeps running.
void restart_other_nodes(MeasuredCluster& fixture, std::size_t start_count) {
  for (std::size_t count = 0; count < start_count; ++count) {
    fixture.cluster.restart_node(1 + count % (kNodeCount - 1));
    fixture.cluster.run_for(1s);
  }
  fixture.cluster.run_for(2min);  // The sealed logs leave the memory.
  ASSERT_TRUE(fixture.wait_for_full_replication(1min));
  fixture.settle();
}

struct Costs {
  std::uint64_t order_block_count = 0;
  Work idle_work;
  Work drain_work;
};

Costs measure_costs(std::size_t start_count) {
  MeasuredCluster fixture(kNodeCount);
  restart_other_nodes(fixture, start_count);
  Costs costs;
  for (int count = 0; count < 100; ++count) EXPECT_TRUE(fixture.commit_order());
  costs.order_block_count = fixture.take_work().max_block_count;
  fixture.cluster.run_for(1min);
  costs.idle_work = fixture.take_work();
  fixture.cluster.get_log(1).set_node_state(LogNodeState::kDraining);
  fixture.cluster.run_for(5s);
  EXPECT_TRUE(fixture.cluster.get_log(1).is_drained());
  costs.drain_work = fixture.take_work();
  return costs;
}

TEST(EarlierStartsTest, OrdersIdleTimeAndAChangeOfMembersCostTheSame) {
  const Costs expected = measure_costs(0);
  const Costs actual = measure_costs(kEarlierStartCount);
  EXPECT_LE(actual.order_block_count, expected.order_block_count * 5 / 4);
  for (const auto work : {&Costs::idle_work, &Costs::drain_work}) {
    SCOPED_TRACE(work == &Costs::idle_work ? "idle" : "drain");
    EXPECT_LE((actual.*work).max_block_count, (expected.*work).max_block_count * 5 / 4);
    EXPECT_LE((actual.*work).message_count, (expected.*work).message_count * 5 / 4);
  }
}

}  // namespace
}  // namespace hst::replication_test
