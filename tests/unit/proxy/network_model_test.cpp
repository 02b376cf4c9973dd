#include "loadtest/proxy/network_model.h"

#include <gtest/gtest.h>

#include "loadtest/proxy/terminal_port.h"

namespace hst::proxy {
namespace {

using namespace std::chrono_literals;
using scenario::ClassIndex;
using scenario::Nat;
using scenario::NodeSet;

constexpr TimePoint kStart{1h};
constexpr std::size_t kClassCount = 3;

SocketAddress get_listen_address(NodeIndex node) {
  return parse_address("127.0.0.1:700" + std::to_string(node));
}

Sender make_terminal(TerminalProfile profile) {
  return {parse_address("127.0.0.1:" + std::to_string(get_terminal_port(profile, kClassCount, 0)))};
}

NetworkModel create_model(const scenario::Link& link, std::vector<scenario::Event> events = {}) {
  scenario::Scenario scenario{.server_link = {.rtt = {300us, 300us}}, .events = std::move(events)};
  scenario.classes.resize(kClassCount);
  scenario.classes[0].link = link;
  NetworkModel model(scenario, {get_listen_address(0), get_listen_address(1), get_listen_address(2)}, 0);
  model.set_start_time(kStart);
  return model;
}

// The delays of one datagram to a node and of one back. An empty value is a drop.
using Delays = std::pair<std::optional<Duration>, std::optional<Duration>>;

Delays exchange_datagrams(NetworkModel& model, const Sender& sender, NodeIndex node, TimePoint now,
                          std::size_t size = 100) {
  const auto get_delay = [&](const DeliveryTimes& times) {
    return times.empty() ? std::nullopt : std::optional(times[0] - now);
  };
  const RouteToNode request = model.route_to_node(sender, node, size, now);
  const RouteFromNode reply = model.route_from_node(node, request.source, size, now);
  EXPECT_EQ(reply.destination, sender);
  return {get_delay(request.delivery_times), get_delay(reply.delivery_times)};
}

TEST(TerminalPortTest, PortEncodesTheProfile) {
  for (const std::size_t class_count : {1, 3, 7, 256}) {
    const TerminalProfile profile{class_count - 1, kRttIndexCount - 1};
    for (int attempt = 0; attempt < 1000; ++attempt) {
      ASSERT_EQ(get_terminal_profile(get_terminal_port(profile, class_count, attempt), class_count), profile);
    }
  }
}

TEST(NetworkModelTest, SelectsTheRttBySender) {
  const scenario::Link link{.rtt = {2ms, 200ms}};
  NetworkModel model = create_model(link);
  for (std::uint32_t index = 0; index < kRttIndexCount; ++index) {
    const Duration delay = get_base_rtt(link, 1, index) / 2;
    EXPECT_EQ(exchange_datagrams(model, make_terminal({0, index}), 1, kStart), Delays(delay, delay));
  }
  EXPECT_EQ(exchange_datagrams(model, make_terminal({1}), 1, kStart), Delays(0ms, 0ms));
  EXPECT_EQ(exchange_datagrams(model, {get_listen_address(0), Interface::kPeer}, 1, kStart),
            Delays(150us, 150us));
}

TEST(NetworkModelTest, MtuIncludesTheHeaders) {
  NetworkModel model = create_model({.mtu = 1280});
  EXPECT_EQ(exchange_datagrams(model, make_terminal({}), 0, kStart, 1252), Delays(0ms, 0ms));
  EXPECT_EQ(exchange_datagrams(model, make_terminal({}), 0, kStart, 1253), Delays());
}

TEST(NetworkModelTest, SetLinkAppliesForItsDuration) {
  NetworkModel model = create_model({.rtt = {2ms, 2ms}}, {{1s, scenario::SetLink{0, {.loss = 1}, 2s}}});
  EXPECT_EQ(exchange_datagrams(model, make_terminal({}), 0, kStart + 999ms), Delays(1ms, 1ms));
  EXPECT_EQ(exchange_datagrams(model, make_terminal({}), 0, kStart + 1s), Delays());
  EXPECT_EQ(exchange_datagrams(model, make_terminal({1}), 0, kStart + 1s), Delays(0ms, 0ms));
  EXPECT_EQ(exchange_datagrams(model, make_terminal({}), 0, kStart + 3s), Delays(1ms, 1ms));
}

TEST(NetworkModelTest, CutDropsOnlyItsDirections) {
  const Sender node0{get_listen_address(0), Interface::kPeer};
  const Sender node1{get_listen_address(1), Interface::kPeer};
  const scenario::Cut one_way{NodeSet{0}, NodeSet{1}, 1s, true};
  const struct {
    const char* name;
    scenario::Cut cut;
    Sender sender;
    NodeIndex node;
    Delays expected;
  } test_cases[] = {
      {"both ways", {NodeSet{0}, NodeSet{1}, 1s}, node1, 0, {}},
      {"one way, opened by from", one_way, node0, 1, {std::nullopt, 150us}},
      {"one way, opened by to", one_way, node1, 0, {150us, std::nullopt}},
      {"other node", one_way, node0, 2, {150us, 150us}},
      {"class to node", {ClassIndex{1}, NodeSet{0}, 1s, true}, make_terminal({1}), 0, {std::nullopt, 0ms}},
      {"node to class", {NodeSet{0}, ClassIndex{1}, 1s, true}, make_terminal({1}), 0, {0ms, std::nullopt}},
      {"other class", {ClassIndex{1}, NodeSet{0}, 1s}, make_terminal({2}), 0, {0ms, 0ms}},
  };
  for (const auto& [name, cut, sender, node, expected] : test_cases) {
    SCOPED_TRACE(name);
    NetworkModel model = create_model({}, {{1s, cut}});
    const Delays uncut = exchange_datagrams(model, sender, node, kStart);
    EXPECT_TRUE(uncut.first && uncut.second);
    EXPECT_EQ(exchange_datagrams(model, sender, node, kStart + 1s), expected);
    EXPECT_EQ(exchange_datagrams(model, sender, node, kStart + 2s), uncut);
  }
}

TEST(NetworkModelTest, NatKindsDifferInMappingAndFiltering) {
  for (const Nat nat : {Nat::kNone, Nat::kRestricted, Nat::kSymmetric}) {
    SCOPED_TRACE(static_cast<int>(nat));
    NetworkModel model = create_model({.nat = nat, .nat_timeout = 10s});
    const auto send_to = [&](NodeIndex node, Duration time) {
      return model.route_to_node(make_terminal({}), node, 100, kStart + time).source;
    };
    const Alias alias = send_to(0, 0s);
    const auto is_reachable_from = [&](NodeIndex node, Duration time) {
      return !model.route_from_node(node, alias, 100, kStart + time).delivery_times.empty();
    };
    EXPECT_EQ(is_reachable_from(1, 0s), nat == Nat::kNone);
    EXPECT_EQ(send_to(1, 1s) == alias, nat != Nat::kSymmetric);
    EXPECT_EQ(is_reachable_from(1, 1s), nat != Nat::kSymmetric);
    EXPECT_TRUE(is_reachable_from(0, 9s));
    EXPECT_EQ(is_reachable_from(0, 10s), nat == Nat::kNone);
    EXPECT_EQ(send_to(0, 11s) == alias, nat == Nat::kNone);
  }
}

TEST(AliasTableTest, ExpiredMappingsAreRemoved) {
  AliasTable table;
  const scenario::Link link{.nat = Nat::kRestricted, .nat_timeout = 100ms};
  for (std::uint16_t index = 0; index < 50'000; ++index) {
    const Sender sender{{.port = static_cast<std::uint16_t>(index % 120)}};
    ASSERT_NE(table.refresh_mapping(sender, 0, link, kStart + index * 1ms), nullptr);
    ASSERT_LT(table.get_mapping_count(), 300);
  }
}

}  // namespace
}  // namespace hst::proxy
