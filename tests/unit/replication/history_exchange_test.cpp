// What a new disk learns about the logs that its predecessor held.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "hst/delivery_log.h"
#include "storage/log_source.h"
#include "tests/unit/replication/test_cluster.h"

namespace hst::replication_test {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::UnorderedElementsAre;

std::vector<std::string> list_confirmed_names(TestCluster& cluster, std::size_t index) {
  return cluster.get_log(index).get_source().get_peer_history().confirmed_names;
}

void replace_disk(TestCluster& cluster, std::size_t index) {
  cluster.kill_node(index);
  cluster.get_disk(index).erase_files();
  cluster.restart_node(index);
}

TEST(HistoryExchangeTest, ConfirmationsOutlastARestartButNotTheDisk) {
  TestCluster cluster({.node_count = 5});
  cluster.run_for(1s);
  cluster.kill_node(1);
  cluster.restart_node(0);
  cluster.run_for(5s);
  EXPECT_THAT(list_confirmed_names(cluster, 0), UnorderedElementsAre("1", "2", "3", "4"));
  replace_disk(cluster, 0);
  cluster.run_for(5s);
  EXPECT_THAT(list_confirmed_names(cluster, 0), UnorderedElementsAre("2", "3", "4"));
  cluster.restart_node(1);
  cluster.run_for(10s);
  EXPECT_THAT(list_confirmed_names(cluster, 0), UnorderedElementsAre("1", "2", "3", "4"));
}

// A log of the silent node may have fewer holders than the new settings give it.
TEST(HistoryExchangeTest, ConfirmationsEndWhenASettingRequiresMoreHolders) {
  for (const bool raises_replica_count : {false, true}) {
    SCOPED_TRACE(testing::Message() << "raises_replica_count=" << raises_replica_count);
    TestCluster cluster({.node_count = 5, .failure_domains = "aaaaa"});
    cluster.run_for(5s);
    cluster.kill_node(1);
    cluster.kill_node(0);
    if (raises_replica_count) {
      cluster.set_replica_count(5);
    } else {
      cluster.set_failure_domain(0, "b");
    }
    cluster.restart_node(0);
    cluster.run_for(5s);
    EXPECT_THAT(list_confirmed_names(cluster, 0), UnorderedElementsAre("2", "3", "4"));
    cluster.restart_node(1);
    cluster.run_for(10s);
    EXPECT_THAT(list_confirmed_names(cluster, 0), UnorderedElementsAre("1", "2", "3", "4"));
  }
}

TEST(HistoryExchangeTest, ReplayOfANewDiskIsUncertainUntilItKnowsItsEarlierLogs) {
  TestCluster cluster({});
  const auto list_uncertain_ends = [&] {
    return replay_delivery_log(cluster.get_disk(0), [](const auto&) {}).uncertain_ends;
  };
  cluster.kill_node(2);
  cluster.restart_node(0);
  cluster.run_for(5s);
  const Incarnation log = cluster.get_process(0).incarnation;
  cluster.kill_node(1);
  replace_disk(cluster, 0);
  cluster.restart_node(2);
  cluster.run_for(10s);
  EXPECT_THAT(list_uncertain_ends(), ElementsAre(HasSubstr("has not heard from 1")));

  cluster.restart_node(1);
  ASSERT_TRUE(cluster.run_until([&] { return list_confirmed_names(cluster, 0).size() == 2; }));
  EXPECT_THAT(cluster.get_log(0).get_source().list_logs(),
              Contains(testing::Field(&storage::LogDescription::log, log)));
  EXPECT_THAT(list_uncertain_ends(), testing::Not(Contains(HasSubstr("has not heard"))));
}

// The feed counts as complete without the first failure domain once the other nodes have confirmed its nodes.
TEST(HistoryExchangeTest, AddedDomainsKnowEachEarlierLogOnceTheyHaveConfirmedItsHolders) {
  for (const std::size_t initial_count : {1, 3}) {
    SCOPED_TRACE(testing::Message() << "initial_count=" << initial_count);
    const std::size_t node_count = initial_count + 2;
    TestCluster cluster({.node_count = node_count,
                         .answer_retention = 1s,
                         .failure_domains = std::string(initial_count, 'a') + "bc"});
    std::vector<LogNode> added_nodes;
    for (std::size_t index = node_count; index-- > initial_count;) {
      cluster.kill_node(index);
      added_nodes.push_back(cluster.remove_from_directory(index));
    }
    std::set<Incarnation> logs;
    for (int run = 0; run < 8; ++run) {
      cluster.restart_node(0);
      cluster.run_for(5s);
      logs.insert(cluster.get_process(0).incarnation);
      cluster.get_log(0).append_record({ConnectionId{1}, Epoch{1}, StreamOffset{0}, StreamOffset{1}});
      cluster.get_log(0).submit_batch();
      cluster.run_for(1s);
    }
    for (const LogNode& node : added_nodes) cluster.add_to_directory(node);
    for (std::size_t index = initial_count; index < node_count; ++index) {
      cluster.set_sync_delay(index, 100ms);
      replace_disk(cluster, index);
    }

    const auto has_all_confirmations = [&] {
      return list_confirmed_names(cluster, initial_count).size() == node_count - 1 &&
             list_confirmed_names(cluster, initial_count + 1).size() == node_count - 1;
    };
    // The timeout is below the interval at which a request is repeated.
    ASSERT_TRUE(cluster.run_until(has_all_confirmations, 3s));
    for (std::size_t index = initial_count; index < node_count; ++index) {
      for (const storage::LogDescription& log : cluster.get_log(index).get_source().list_logs())
        logs.erase(log.log);
    }
    EXPECT_THAT(logs, testing::IsEmpty());
  }
}

TEST(HistoryExchangeTest, MembersKeepThePositionOfASeal) {
  TestCluster cluster({});
  cluster.run_for(5s);
  const Incarnation log = cluster.get_process(0).incarnation;
  cluster.get_log(0).append_record({ConnectionId{1}, Epoch{1}, StreamOffset{0}, StreamOffset{1}});
  const std::uint64_t position = cluster.get_log(0).submit_batch();
  for (const std::size_t index : {0, 1}) {
    cluster.run_for(5s);
    cluster.restart_node(index);
  }
  const std::vector<storage::LogDescription> logs = cluster.get_log(1).get_source().list_logs();
  const auto description = std::ranges::find(logs, log, &storage::LogDescription::log);
  ASSERT_NE(description, logs.end());
  EXPECT_EQ(description->end_position, position);
}

// Nodes 1 and 2 may have written a log alone.
TEST(HistoryExchangeTest, ConfirmationOfASilentNodeEndsWithTheRemovalOfAnother) {
  TestCluster cluster({.node_count = 5});
  cluster.run_for(5s);
  cluster.kill_node(1);
  cluster.kill_node(2);
  cluster.remove_from_directory(2);
  cluster.run_for(5s);
  EXPECT_THAT(list_confirmed_names(cluster, 0), UnorderedElementsAre("3", "4"));
  cluster.restart_node(1);
  cluster.run_for(10s);
  EXPECT_THAT(list_confirmed_names(cluster, 0), UnorderedElementsAre("1", "3", "4"));
}

// Each of these shows an open defect, and fails once that is fixed.
TEST(HistoryExchangeExpectedFailureTest, NodeWithALowerReplicaCountGivesNoConfirmation) {
  TestCluster cluster({.node_count = 6});
  cluster.run_for(5s);
  cluster.kill_node(0);
  cluster.set_replica_count(5);
  cluster.restart_node(0);
  cluster.run_for(5s);
  const bool has_confirmations = !list_confirmed_names(cluster, 0).empty();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_confirmations), "has_confirmations");
}

TEST(HistoryExchangeExpectedFailureTest, NewDiskOfAMarkedNodeAsksItsEarlierPartners) {
  TestCluster cluster({.node_count = 30});
  cluster.run_for(5s);
  const std::vector<std::string> earlier_names = list_confirmed_names(cluster, 0);
  cluster.set_drain_mark(0, /*is_draining=*/true);
  replace_disk(cluster, 0);
  cluster.run_for(10s);
  const std::vector<std::string> confirmed_names = list_confirmed_names(cluster, 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(confirmed_names, testing::IsSupersetOf(earlier_names)),
                          "confirmed_names");
}

}  // namespace
}  // namespace hst::replication_test
