// Each start of a node leaves a log on its members' disks.
#include "measured_cluster.h"

namespace hst::replication_test {
namespace {

constexpr std::size_t kNodeCount = 4;
// The repair rounds after each start visit every log, so 500 starts would take minutes.
constexpr std::size_t kEarlierStartCount = 100;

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

std::uint64_t count_blocks_of_orders(std::size_t start_count) {
  MeasuredCluster fixture(kNodeCount);
  restart_other_nodes(fixture, start_count);
  // The median excludes the periodic rounds of the repair, which visit every log.
  std::vector<std::uint64_t> counts;
  for (int count = 0; count < 101; ++count) {
    EXPECT_TRUE(fixture.commit_order());
    counts.push_back(fixture.take_work().max_block_count);
  }
  std::ranges::sort(counts);
  return counts[counts.size() / 2];
}

TEST(EarlierStartsTest, CommitCostsTheSame) {
  EXPECT_LE(count_blocks_of_orders(kEarlierStartCount), count_blocks_of_orders(0) * 5 / 4);
}

}  // namespace
}  // namespace hst::replication_test
