#include "loadtest/runner/host_plan.h"

#include <gmock/gmock.h>

#include "loadtest/report/report.h"
#include "loadtest/runner/node_events.h"
#include "tests/support/assertions.h"
#include "tests/support/temporary_directory.h"

namespace hst::runner {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;

scenario::Scenario load_scenario_text(const std::string& text) {
  return scenario::load_scenario(TemporaryDirectory().write_file("test.toml", "duration = '60s'\n" + text));
}

std::vector<Host> load_hosts_text(const std::string& text) {
  return load_hosts_file(TemporaryDirectory().write_file("hosts.toml", text));
}

HostPlan make_plan(const scenario::Scenario& scenario, const std::vector<Host>& hosts,
                   std::size_t host_index) {
  return plan_host(scenario, hosts, host_index, make_consecutive_allocator(hosts));
}

TEST(HostPlanTest, AssignsEachNodeAndShardOfTheFullVenueToOneHost) {
  const auto scenario = load_scenario_text(R"(admission_count = 40
gateway_count = 600
terminals = [{ name = "a", count = 400000, order_rate = 2000000, link = { loss = 0.3 } }])");
  const auto hosts = load_hosts_text(R"(hosts = [{ address = "127.0.1.[1-120]", role = "servers" },
                                                 { address = "127.0.2.[1-80]", role = "terminals" }])");
  std::vector<int> node_counts(640);
  std::vector<int> shard_counts(320);  // At this load and loss, core_count limits each host to 4.
  const HostPlan first_plan = make_plan(scenario, hosts, 0);
  for (std::size_t index = 0; index < hosts.size(); ++index) {
    const HostPlan plan = make_plan(scenario, hosts, index);
    EXPECT_TRUE(plan.cluster_nodes == first_plan.cluster_nodes);
    EXPECT_EQ(plan.terminal_shard_count, shard_counts.size());
    EXPECT_EQ(plan.local_nodes.size(), index < 40 ? 6 : index < 120 ? 5 : 0);
    EXPECT_EQ(plan.terminal_shards.size(), index < 120 ? 0 : 4);
    for (const NodeSet& proxy_shard : plan.proxy_shards) {
      for (const NodeIndex node : proxy_shard) ++node_counts.at(node);
    }
    for (const std::size_t shard : plan.terminal_shards) ++shard_counts.at(shard);
  }
  EXPECT_THAT(node_counts, testing::Each(1));
  EXPECT_THAT(shard_counts, testing::Each(1));
}

TEST(HostPlanTest, LowersThePriorityOnlyOfNodesThatOutnumberTheCores) {
  const auto hosts = load_hosts_text("hosts = [{ address = '127.0.0.1', core_count = 8 }]");
  const std::string text = "terminals = [{ name = 'a', count = 1 }]\ngateway_count = ";
  EXPECT_EQ(make_plan(load_scenario_text(text + "12"), hosts, 0).node_nice_increment, 0);
  EXPECT_EQ(make_plan(load_scenario_text(text + "600"), hosts, 0).node_nice_increment, 19);
}

TEST(HostPlanTest, HundredsOfNodesShareNoCoreWithAProxy) {
  const auto hosts = load_hosts_text("hosts = [{ address = '127.0.0.1', core_count = 8 }]");
  const std::string text =
      "terminals = [{ name = 'a', count = 40000, link = { loss = 0.3 } }]\ngateway_count = ";
  EXPECT_FALSE(make_plan(load_scenario_text(text + "60"), hosts, 0).core_partition);
  const HostPlan plan = make_plan(load_scenario_text(text + "600"), hosts, 0);
  EXPECT_EQ(plan.core_partition.value().shard_core_count, 3);
  EXPECT_EQ(plan.core_partition.value().node_core_count, 5);
  EXPECT_EQ(plan.proxy_shards.size(), 3);
  EXPECT_FALSE(plan.has_core_per_shard);
}

TEST(HostPlanTest, SaturatedHostHasOneProxyOrTerminalProcessPerCore) {
  const auto scenario = load_scenario_text(R"(gateway_count = 8
terminals = [{ name = "a", count = 40000, link = { loss = 0.3 } }])");
  for (const int core_count : {8, 32}) {
    const HostPlan plan = make_plan(scenario,
                                    load_hosts_text("hosts = [{ address = '127.0.0.1', core_count = " +
                                                    std::to_string(core_count) + " }]"),
                                    0);
    EXPECT_EQ(plan.proxy_shards.size(), core_count == 8 ? 4 : 9);
    EXPECT_EQ(plan.terminal_shard_count, core_count / 2);
    EXPECT_EQ(plan.node_nice_increment, core_count == 8 ? 5 : 0);
    EXPECT_EQ(plan.has_core_per_shard, core_count == 8);
  }
}

TEST(HostPlanTest, DescriptorLimitOverridesCoreCount) {
  const auto scenario = load_scenario_text("terminals = [{ name = 'a', count = 100000 }]");
  const HostPlan plan =
      make_plan(scenario, load_hosts_text("hosts = [{ address = '127.0.0.1', core_count = 1 }]"), 0);
  EXPECT_LT(100000 / plan.terminal_shard_count, 20000);
}

TEST(HostPlanTest, UsesAProxyOnlyForLinksThatNeedOne) {
  struct TestCase {
    const char* event;
    bool expected_terminal_proxy;
    bool expected_server_proxy;
  };
  const TestCase test_cases[] = {
      {"action='kill', nodes='gateway-0'", false, false},
      {"action='set_link', link={rtt='1ms'}", false, true},
      {"action='set_link', class='a', link={nat='restricted'}", true, false},
      {"action='cut', from='gateway-0', to='gateway-1', duration='1s'", false, true},
      {"action='cut', from='gateway-0', to='a', duration='1s'", true, false},
  };
  for (const TestCase& test_case : test_cases) {
    SCOPED_TRACE(test_case.event);
    const auto scenario = load_scenario_text("terminals = [{name='a', count=1}]\nevents = [{at='1s', " +
                                             std::string{test_case.event} + "}]");
    const HostPlan plan = make_plan(scenario, load_hosts_text("hosts = [{ address = '127.0.0.1' }]"), 0);
    const ClusterNode& node = plan.cluster_nodes.at(0);
    EXPECT_EQ(node.public_address != node.listen_address, test_case.expected_terminal_proxy);
    EXPECT_EQ(node.peer_address != node.listen_address, test_case.expected_server_proxy);
    EXPECT_EQ(!plan.proxy_shards.empty(),
              test_case.expected_terminal_proxy || test_case.expected_server_proxy);
  }
}

TEST(HostPlanTest, RejectsInvalidHostsFiles) {
  const std::pair<const char*, const char*> test_cases[] = {
      {"hosts = [{ address = '127.0.0.1', rol = 'both' }]", "hosts.toml:1: hosts[0].rol"},
      {"hosts = [{ address = '127.0.0.1', role = 'servers' }]", "must run terminals"},
      {"hosts = [{ address = '127.0.0.1', first_port = 65534 }]", "above 65535"},
      {"hosts = [{ address = '127.0.0.1' }, { address = '127.0.0.1' }]", "127.0.0.1:7000"},
      {"hosts = [{ address = ['127.0.1.1', '192.0.2.1'] }]", "loopback"},
  };
  const auto scenario = load_scenario_text("terminals = [{ name = 'a', count = 1 }]");
  for (const auto& test_case : test_cases) {
    EXPECT_THAT(get_error_message([&] { make_plan(scenario, load_hosts_text(test_case.first), 0); }),
                HasSubstr(test_case.second));
  }
}

TEST(NodeEventsTest, DerivesPastStateAndSnapshotTimes) {
  const auto scenario = load_scenario_text(R"(terminals = [{ name = "a", count = 1 }]
events = [{ at = "1s", action = "drain", nodes = "gateway-1" },
          { at = "4s", action = "kill", nodes = "gateway-0" },
          { at = "10s", action = "restart", nodes = "gateway-0", disk = "stale" },
          { at = "20s", action = "restart", nodes = "gateway-0", disk = "stale" },
          { at = "30s", action = "undrain", nodes = "gateway-1" }])");
  EXPECT_EQ(get_snapshot_time(scenario, 2, 1), 2s);
  EXPECT_EQ(get_snapshot_time(scenario, 3, 1), 15s);
  const PastEvents early = replay_past_events(scenario, 5s);
  EXPECT_THAT(early.killed_nodes, ElementsAre(1));
  EXPECT_THAT(early.drain_marks, ElementsAre(Pair(2, true)));
  const PastEvents late = replay_past_events(scenario, 31s);
  EXPECT_THAT(late.killed_nodes, ElementsAre());
  EXPECT_THAT(late.drain_marks, ElementsAre(Pair(2, false)));
}

TEST(ScenarioFilesTest, EveryShippedScenarioIsValid) {
  for (const auto& entry : std::filesystem::recursive_directory_iterator(HST_SCENARIO_DIRECTORY)) {
    if (entry.path().extension() != ".toml") continue;
    EXPECT_EQ(get_error_message([&] { scenario::load_scenario(entry, report::list_report_fields); }),
              "no error");
  }
}

}  // namespace
}  // namespace hst::runner
