// Of four nodes, two are drained and stop together. Only one of them votes in the log of node 0.
#include <gtest/gtest-spi.h>

#include "group_fixture.h"

namespace hst::replication_test {
namespace {

class TwoDrainedNodesExpectedFailureTest : public testing::Test {
 protected:
  TwoDrainedNodesExpectedFailureTest() {
    for (const std::size_t index : {2, 3}) cluster_.set_drain_mark(index, true);
    cluster_.run_for(5s);
    if (!group_.is_member(voter_index_)) std::swap(voter_index_, spare_index_);
  }

  GroupFixture group_{{.node_count = 4}};
  TestCluster& cluster_ = group_.cluster;
  std::size_t voter_index_ = 2;
  std::size_t spare_index_ = 3;
};

// The owner selects the spare node before it notices that node's exit.
TEST_F(TwoDrainedNodesExpectedFailureTest, RestartBeforeTheirRemovalBlocksNoLog) {
  cluster_.kill_node(spare_index_);
  ASSERT_TRUE(group_.stop_node(voter_index_, 10s));
  cluster_.run_for(1s);
  cluster_.restart_node(1);
  cluster_.run_for(1s);
  for (const std::size_t index : {2, 3}) cluster_.remove_from_directory(index);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(group_.commit_order(10s)), "commit_order");
}

TEST_F(TwoDrainedNodesExpectedFailureTest, OneIsUnsafeToRemoveRightAfterAnotherNodeHasCrashed) {
  cluster_.kill_node(1);
  for (const std::size_t index : {voter_index_, spare_index_}) {
    cluster_.get_log(index).start_close();
    cluster_.run_for(1ms);
  }
  bool is_unsafe = false;
  ASSERT_TRUE(cluster_.run_until(
      [&] {
        bool is_running = false;
        for (const std::size_t index : {2, 3}) {
          if (!cluster_.get_process(index).is_running()) continue;
          is_running = true;
          if (!cluster_.get_log(index).is_closed()) continue;
          is_unsafe = is_unsafe || cluster_.get_log(index).is_removal_unsafe();
          cluster_.kill_node(index);
        }
        return !is_running;
      },
      60s));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_unsafe), "is_unsafe");
}

}  // namespace
}  // namespace hst::replication_test
