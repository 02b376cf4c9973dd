// Which unreachable nodes a consumer must wait for.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include "feed/cluster_view.h"

namespace hst::feed {
namespace {

using namespace std::chrono_literals;

// Each node has written one log, which ended at 2 h. The disks date from 1 h.
struct CompletenessCase {
  const char* name;
  int node_count = 12;
  int domain_count = 1;
  std::set<int> unreachable;
  std::set<int> drained;
  std::set<int> marked;  // After they had become unreachable.
  std::set<int> never_started;
  std::set<int> erased;  // At 3 h.
  bool has_older_nodes = false;
  bool keeps_logs = false;
  Duration erased_clock_offset{};
  Duration seal_time = 2h;
  std::optional<Duration> contact_time;  // When the others last heard the unreachable nodes. It is 5 h now.
  std::size_t expected_count = 0;
};

void add_node_history(const CompletenessCase& test_case, int index, Inventory& inventory) {
  const bool is_erased = test_case.erased.contains(index);
  const SystemTime origin{is_erased ? test_case.erased_clock_offset : Duration{}};
  inventory.extension->history_start_time = origin + (is_erased ? 3h : 1h);
  inventory.extension->end_times.assign(inventory.changed_logs.size(), origin + test_case.seal_time);
  NodeReport report{.time = origin + 5h, .history_logs = {Incarnation(is_erased ? 1000 : index + 1)}};
  for (const int peer : test_case.unreachable) {
    if (test_case.contact_time)
      report.contacts.push_back({fmt::format("node-{}", peer), 5h - *test_case.contact_time});
  }
  inventory.extension->extension = report;
}

std::vector<std::string> list_required_nodes(const CompletenessCase& test_case, bool has_node_reports) {
  std::vector<FeedNode> nodes;
  Inventory inventory{.round = 1, .extension = Inventory::Extension{}};
  for (int index = 0; index < test_case.node_count; ++index) {
    nodes.push_back({.name = fmt::format("node-{}", index),
                     .failure_domain = std::to_string(index % test_case.domain_count),
                     .has_drain_mark = test_case.drained.contains(index) || test_case.marked.contains(index),
                     .keeps_logs = test_case.keeps_logs});
    if (test_case.drained.contains(index)) inventory.extension->draining_peers.push_back(nodes.back().name);
    if (test_case.never_started.contains(index)) continue;
    if (!has_node_reports && !test_case.unreachable.contains(index)) continue;
    inventory.changed_logs.push_back(
        {.log = Incarnation(index + 1), .holder_names = {nodes.back().name}, .end_index = 1});
  }
  if (test_case.has_older_nodes) inventory.extension.reset();
  TimePoint now;
  ClusterView view({}, /*replica_count=*/3);
  view.set_nodes(nodes, now);
  for (const TimePoint end_time = now + 5s; now < end_time;) view.advance_time(now += 100ms);
  view.start_round(++inventory.round);
  for (int index = 0; index < test_case.node_count; ++index) {
    if (test_case.unreachable.contains(index)) continue;
    if (inventory.extension) add_node_history(test_case, index, inventory);
    if (inventory.extension && !has_node_reports) inventory.extension->extension.reset();
    view.record_reply(nodes[index].name, now);
    view.handle_inventory(nodes[index].name, inventory);
  }
  return view.list_required_nodes();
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
      {.name = "the erased node's clock is behind",
       .unreachable = {0},
       .erased = {5},
       .erased_clock_offset = -90min,
       .expected_count = 1},
      {.name = "the seal follows the erasure",
       .unreachable = {0},
       .erased = {5},
       .seal_time = 4h,
       .contact_time = 2h,
       .expected_count = 1},
      {.name = "a contact follows the erasure",
       .unreachable = {0},
       .erased = {5},
       .seal_time = 4h,
       .contact_time = 4h},
      {.name = "a drained node is erased",
       .unreachable = {0},
       .drained = {5},
       .erased = {5},
       .seal_time = 4h,
       .contact_time = 2h},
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
      {.name = "two domains are affected", .domain_count = 3, .unreachable = {0, 1}, .expected_count = 2},
      {.name = "two distant nodes of 640 are down",
       .node_count = 640,
       .domain_count = 160,
       .unreachable = {0, 301}},
  };
  for (const CompletenessCase& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    EXPECT_EQ(list_required_nodes(test_case, /*has_node_reports=*/true).size(), test_case.expected_count);
    // Nodes of the previous release report neither their clocks nor their contacts.
    if (test_case.contact_time || test_case.erased_clock_offset != Duration{}) continue;
    EXPECT_EQ(list_required_nodes(test_case, /*has_node_reports=*/false).size(), test_case.expected_count);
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
