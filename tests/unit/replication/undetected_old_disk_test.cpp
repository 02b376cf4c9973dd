// An open defect: journal/bugs/two-old-disks.md, "What stays undetectable". The test fails once it is fixed.
#include <gtest/gtest-spi.h>

#include "group_fixture.h"

namespace hst::replication_test {
namespace {

TEST(ExpectedFailureTest, TwoOldDisksWithoutALaterReportGiveNoLowOffset) {
  GroupFixture group;
  TestCluster& cluster = group.cluster;
  cluster.run_for(3s);
  cluster.set_node_isolated(2, true);
  const std::array snapshots{cluster.get_disk(0).take_snapshot(), cluster.get_disk(1).take_snapshot()};
  ASSERT_TRUE(group.commit_order(1s));
  for (const std::size_t index : {0, 1}) cluster.kill_node(index);
  cluster.fail_links(2);
  cluster.set_node_isolated(2, false);
  for (const std::size_t index : {0, 1}) group.restart_with_old_disk(index, snapshots[index]);

  // The client reports no position, as if it had missed the acknowledgement of offset 200.
  DeliveryAnswer answer = kPending;
  for (int count = 0; count < 500 && answer == kPending; ++count) {
    answer = cluster.get_log(2).answer_query(group.ownership, {}, QueryKind::kFence, {});
    cluster.run_for(10ms);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(answer, make_delivered(100)), "make_delivered(100)");
}

}  // namespace
}  // namespace hst::replication_test
