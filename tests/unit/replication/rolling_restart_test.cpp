// Rolling restarts that outlast answer_retention, so that sealed logs expire while they move.
#include "group_fixture.h"

namespace hst::replication_test {
namespace {

void run_rolling_restart(std::uint64_t seed) {
  GroupFixture group({.node_count = 5, .seed = seed, .answer_retention = 8s});
  TestCluster& cluster = group.cluster;
  const auto run_random_time = [&](std::uint64_t limit_ms) {
    cluster.run_for(1ms * cluster.generate_random(limit_ms));
  };
  for (std::size_t step = 0; step < 20; ++step) {
    const std::size_t index = step % cluster.get_node_count();
    group.workload.end_ownership(group.workload.open_connection(index), EndRecord::Retention::kEndOffset);
    run_random_time(300);
    cluster.get_log(index).set_node_state(LogNodeState::kDraining);
    run_random_time(200);
    ASSERT_TRUE(group.stop_node(index, 10s));
    run_random_time(100);
    cluster.restart_node(index);
    ASSERT_TRUE(group.wait_for_full_replication(5s))
        << "seed=" << seed << " step=" << step << cluster.describe_statuses();
  }
}

TEST(RollingRestartTest, SealedLogThatHasExpiredElsewhereDelaysNoStep) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) run_rolling_restart(seed);
}

}  // namespace
}  // namespace hst::replication_test
