// Which unreachable nodes a consumer must wait for.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include "feed/cluster_view.h"
#include "log_group/member_selection.h"

namespace hst::feed {
namespace {

using namespace std::chrono_literals;

// Each node has received the histories of its partners, unless the case says otherwise.
struct CompletenessCase {
  const char* name;
  int node_count = 12;
  int domain_count = 1;
  std::size_t replica_count = 3;
  std::set<int> unreachable;
  std::set<int> drained;
  std::set<int> marked;  // After they had become unreachable.
  std::set<int> never_started;
  std::set<int> erased;  // While the unreachable nodes were down.
  bool has_older_nodes = false;
  bool has_node_reports = true;
  bool keeps_logs = false;
  std::size_t expected_count = 0;
};

// Returns the names that each node has confirmed, of the unreachable ones.
std::map<std::string, std::vector<std::string>> list_confirmations(const CompletenessCase& test_case,
                                                                   const std::vector<LogNode>& nodes) {
  std::map<std::string, std::vector<std::string>> confirmations;
  for (const int index : test_case.unreachable) {
    if (test_case.never_started.contains(index)) continue;
    const std::string& name = nodes[index].name;
    for (const std::string& owner : replication::list_possible_owners(nodes, name))
      confirmations[owner].push_back(name);
    for (const LogNode& node : replication::rank_candidates(nodes, name))
      confirmations[node.name].push_back(name);
  }
  for (const int index : test_case.erased) confirmations.erase(nodes[index].name);
  return confirmations;
}

std::vector<std::string> list_required_nodes(const CompletenessCase& test_case) {
  std::vector<FeedNode> nodes;
  std::vector<LogNode> log_nodes;
  Inventory inventory{.round = 1, .extension = Inventory::Extension{}};
  for (int index = 0; index < test_case.node_count; ++index) {
    nodes.push_back({.name = fmt::format("node-{}", index),
                     .failure_domain = std::to_string(index % test_case.domain_count),
                     .has_drain_mark = test_case.drained.contains(index) || test_case.marked.contains(index),
                     .keeps_logs = test_case.keeps_logs});
    if (test_case.drained.contains(index)) inventory.extension->draining_peers.push_back(nodes.back().name);
    // The histories were exchanged before the drain marks.
    log_nodes.push_back({.name = nodes.back().name, .failure_domain = nodes.back().failure_domain});
  }
  if (test_case.has_older_nodes) inventory.extension.reset();
  TimePoint now;
  ClusterView view({}, test_case.replica_count);
  view.set_nodes(nodes, now);
  for (const TimePoint end_time = now + 5s; now < end_time;) {
    view.advance_time(now += 100ms);
    view.record_reply(nodes.back().name, now);  // Otherwise the consumer is cut off.
  }
  view.start_round(++inventory.round);
  auto confirmations = list_confirmations(test_case, log_nodes);
  for (int index = 0; index < test_case.node_count; ++index) {
    if (test_case.unreachable.contains(index)) continue;
    if (inventory.extension && test_case.has_node_reports)
      inventory.extension->extension = NodeReport{.confirmed_names = confirmations[nodes[index].name]};
    view.record_reply(nodes[index].name, now);
    view.handle_inventory(nodes[index].name, inventory);
  }
  return view.list_required_nodes();
}

void expect_required_counts(std::span<const CompletenessCase> test_cases) {
  for (const CompletenessCase& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    EXPECT_EQ(list_required_nodes(test_case).size(), test_case.expected_count);
  }
}

TEST(CompletenessTest, RequiresTheNodesThatCouldHaveCommittedAlone) {
  const CompletenessCase test_cases[] = {
      {.name = "one is down", .unreachable = {0}},
      {.name = "two are down", .unreachable = {0, 5}, .expected_count = 2},
      {.name = "two are drained", .unreachable = {0, 5}, .drained = {0, 5}},
      {.name = "a drained node can be a member", .unreachable = {0, 5}, .drained = {0}, .expected_count = 2},
      {.name = "drain marks on dead nodes", .unreachable = {0, 5}, .marked = {0, 5}, .expected_count = 2},
      {.name = "one is down, one is erased", .unreachable = {0}, .erased = {5}, .expected_count = 1},
      {.name = "drains that copy nothing",
       .unreachable = {0, 5},
       .drained = {0, 5},
       .keeps_logs = true,
       .expected_count = 2},
      {.name = "a drained node is erased",
       .unreachable = {0},
       .drained = {5},
       .erased = {5},
       .expected_count = 1},
      {.name = "a drained owner is down, and another is erased",
       .unreachable = {0},
       .drained = {0, 5},
       .erased = {5}},
      {.name = "a drained node that new logs need is erased",
       .node_count = 3,
       .unreachable = {0},
       .drained = {1},
       .erased = {1},
       .expected_count = 1},
      {.name = "a drained domain that new logs need is erased",
       .node_count = 5,
       .domain_count = 3,
       .unreachable = {0, 3},
       .drained = {2},
       .erased = {2},
       .expected_count = 2},
      {.name = "one is down among older nodes",
       .unreachable = {0},
       .has_older_nodes = true,
       .expected_count = 1},
      {.name = "one is unknown, one is erased",
       .unreachable = {0},
       .never_started = {0},
       .erased = {5},
       .expected_count = 1},
      {.name = "one is unknown",
       .node_count = 3,
       .unreachable = {0},
       .never_started = {0},
       .expected_count = 1},
      {.name = "a domain is down", .domain_count = 3, .unreachable = {0, 3, 6, 9}},
      {.name = "a domain of older nodes is down",
       .domain_count = 3,
       .unreachable = {0, 3, 6, 9},
       .has_older_nodes = true,
       .expected_count = 4},
      {.name = "one is down without node reports",
       .unreachable = {0},
       .has_node_reports = false,
       .expected_count = 1},
      {.name = "a domain is down without node reports",
       .domain_count = 3,
       .unreachable = {0, 3, 6, 9},
       .has_node_reports = false,
       .expected_count = 4},
      {.name = "two domains are affected", .domain_count = 3, .unreachable = {0, 1}, .expected_count = 2},
      {.name = "a domain of 96 nodes is down",
       .node_count = 96,
       .domain_count = 24,
       .unreachable = {0, 24, 48, 72}},
      {.name = "a third of 60 nodes is down",
       .node_count = 60,
       .domain_count = 3,
       .unreachable = {0, 3, 6, 9, 12, 15, 18, 21, 24, 27, 30, 33, 36, 39, 42, 45, 48, 51, 54, 57}},
      {.name = "one node of 640 is down", .node_count = 640, .domain_count = 160, .unreachable = {301}},
  };
  expect_required_counts(test_cases);
}

// With more than 17 nodes, an owner's candidates omit the nodes that have drain marks or are distant.
TEST(CompletenessTest, RequiresTheNodesThatCouldHaveFormedAnEarlierGroup) {
  const CompletenessCase test_cases[] = {
      {.name = "three are drained with their logs",
       .node_count = 20,
       .domain_count = 20,
       .unreachable = {0, 1, 2},
       .drained = {0, 1, 2},
       .keeps_logs = true,
       .expected_count = 3},
      {.name = "three are drained",
       .node_count = 20,
       .domain_count = 20,
       .unreachable = {0, 1, 2},
       .drained = {0, 1, 2}},
      {.name = "three are drained, and another is down",
       .node_count = 20,
       .domain_count = 20,
       .unreachable = {0, 1, 2, 3},
       .drained = {0, 1, 2}},
      {.name = "a domain is drained with its logs",
       .node_count = 21,
       .domain_count = 7,
       .unreachable = {0, 7, 14},
       .drained = {0, 7, 14},
       .keeps_logs = true},
      {.name = "drain marks on dead nodes",
       .node_count = 20,
       .domain_count = 20,
       .unreachable = {0, 1},
       .marked = {0, 1},
       .expected_count = 2},
      {.name = "growth has separated two nodes",
       .node_count = 640,
       .domain_count = 160,
       .unreachable = {0, 301},
       .expected_count = 2},
  };
  expect_required_counts(test_cases);
}

// A group that has all members but one in a failure domain has only two voters.
TEST(CompletenessTest, RequiresTheNodesThatCouldHaveBeenTheOnlyVoters) {
  const CompletenessCase test_cases[] = {
      {.name = "five copies, and a domain of four nodes",
       .node_count = 8,
       .domain_count = 2,
       .replica_count = 5,
       .unreachable = {0, 1},
       .expected_count = 2},
      {.name = "four copies, and a domain of three nodes",
       .node_count = 5,
       .domain_count = 2,
       .replica_count = 4,
       .unreachable = {0, 1},
       .expected_count = 2},
      {.name = "five copies, and a domain of four nodes is down",
       .node_count = 8,
       .domain_count = 2,
       .replica_count = 5,
       .unreachable = {0, 2, 4, 6}},
      {.name = "five copies, and domains of three nodes",
       .node_count = 9,
       .domain_count = 3,
       .replica_count = 5,
       .unreachable = {0, 1}},
      {.name = "five copies, and a domain for each node",
       .node_count = 5,
       .domain_count = 5,
       .replica_count = 5,
       .unreachable = {0, 1}},
      {.name = "five copies in one domain", .replica_count = 5, .unreachable = {0, 1}},
  };
  expect_required_counts(test_cases);
}

TEST(CompletenessTest, DrainMarkOnADeadNodeDoesNotEndTheWaitOfAnErasedDisk) {
  for (int index = 1; index < 20; ++index) {
    SCOPED_TRACE(index);
    CompletenessCase test_case{.node_count = 20, .domain_count = 20, .unreachable = {0}, .erased = {index}};
    const std::vector<std::string> expected_names = list_required_nodes(test_case);
    test_case.marked = {0};
    EXPECT_EQ(list_required_nodes(test_case), expected_names);
  }
}

TEST(CompletenessTest, RequiresEveryMemberThatANodeLists) {
  ClusterView view({}, /*replica_count=*/3);
  view.set_nodes({{"a"}}, {});
  view.handle_inventory(
      "a",
      {.round = 1, .extension = Inventory::Extension{.extension = NodeReport{.member_names = {"a", "b"}}}});
  EXPECT_THAT(view.list_unknown_members(), testing::ElementsAre("b"));
  EXPECT_FALSE(view.knows_all_logs());
  view.set_nodes({{"a"}, {"b"}}, {});
  EXPECT_THAT(view.list_unknown_members(), testing::IsEmpty());
}

}  // namespace
}  // namespace hst::feed
