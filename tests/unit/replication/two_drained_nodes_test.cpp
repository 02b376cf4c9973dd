// Of four nodes, two are drained and stop together.
#include "group_fixture.h"

namespace hst::replication_test {
namespace {

class TwoDrainedNodesTest : public testing::Test {
 protected:
  TwoDrainedNodesTest() {
    for (const std::size_t index : {2, 3}) cluster_.set_drain_mark(index, true);
    cluster_.run_for(5s);
  }

  GroupFixture group_{{.node_count = 4}};
  TestCluster& cluster_ = group_.cluster;
};

TEST_F(TwoDrainedNodesTest, RestartBeforeTheirRemovalBlocksNoLog) {
  cluster_.kill_node(3);
  ASSERT_TRUE(group_.stop_node(2, 10s));
  cluster_.run_for(1s);
  cluster_.restart_node(1);
  cluster_.run_for(1s);
  for (const std::size_t index : {2, 3}) cluster_.remove_from_directory(index);
  EXPECT_TRUE(group_.commit_order(10s));
}

TEST_F(TwoDrainedNodesTest, NoLogNeedsThemRightAfterAnotherNodeHasCrashed) {
  cluster_.kill_node(1);
  for (const std::size_t index : {2, 3}) {
    ASSERT_TRUE(group_.stop_node(index, 60s));
    cluster_.remove_from_directory(index);
  }
  cluster_.restart_node(1);
  EXPECT_TRUE(group_.commit_order(10s));
  EXPECT_TRUE(group_.wait_for_full_replication(1min)) << cluster_.describe_statuses();
}

}  // namespace
}  // namespace hst::replication_test
