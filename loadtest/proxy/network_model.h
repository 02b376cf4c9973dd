// A scenario's links, cuts and NATs: where each datagram goes, and when. No I/O.
#pragma once

#include <absl/container/btree_map.h>

#include "loadtest/proxy/alias_table.h"
#include "loadtest/scenario/scenario.h"

namespace hst::proxy {

struct RouteToNode {
  Alias source = 0;
  DeliveryTimes delivery_times;
  bool is_for_clone = false;
};

struct RouteFromNode {
  Sender destination;
  DeliveryTimes delivery_times;
};

class NetworkModel {
 public:
  // `listen_addresses` has every node of the cluster, by NodeIndex, and then its controllers. Processes that
  // share `scenario.seed` pass different values of `random_stream`.
  NetworkModel(const scenario::Scenario& scenario, const std::vector<SocketAddress>& listen_addresses,
               std::uint64_t random_stream);

  // Attributes the datagrams from a further address to `node`.
  void add_sender_address(const SocketAddress& address, NodeIndex node) { nodes_[address] = node; }
  // Sets scenario time 0. Without it, no event applies.
  void set_start_time(TimePoint start_time) { start_time_ = start_time; }
  // `size` is the size of the UDP payload.
  RouteToNode route_to_node(const Sender& sender, NodeIndex node, std::size_t size, TimePoint now);
  RouteFromNode route_from_node(NodeIndex node, Alias destination, std::size_t size, TimePoint now);
  std::optional<NodeIndex> find_node(const SocketAddress& listen_address) const;

 private:
  enum Direction : std::uint8_t { kToNode, kFromNode };

  struct LinkState {
    std::vector<scenario::LinkPeriod> periods;
    std::vector<std::array<Bottleneck, 2>> bottlenecks;  // By NodeIndex and Direction.
  };

  // The link between one sender and one node at one time.
  struct Path {
    NodeIndex node = 0;
    std::optional<scenario::ClassIndex> sender_class;
    std::optional<NodeIndex> sender_node;
    std::uint32_t rtt_index = 0;
    LinkState* state = nullptr;
    const scenario::Link* link = nullptr;
  };

  Duration get_scenario_time(TimePoint now) const;
  Path find_path(const Sender& sender, NodeIndex node, TimePoint now);
  bool is_cloned(NodeIndex node, TimePoint now) const;
  bool is_cut(const Path& path, Direction direction, TimePoint now) const;
  DeliveryTimes transmit_datagram(const Path& path, Direction direction, Mapping& mapping, std::size_t size,
                                  TimePoint now);

  std::uint64_t seed_;
  RandomGenerator random_;
  std::optional<TimePoint> start_time_;
  absl::btree_map<SocketAddress, NodeIndex> nodes_;
  LinkState server_link_;
  std::vector<LinkState> class_links_;
  std::vector<std::pair<Duration, scenario::Cut>> cuts_;  // With their start times.
  std::vector<std::pair<Duration, scenario::Clone>> clones_;
  AliasTable aliases_;
};

}  // namespace hst::proxy
