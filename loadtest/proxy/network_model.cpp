#include "loadtest/proxy/network_model.h"

#include <algorithm>

#include "loadtest/proxy/terminal_port.h"

namespace hst::proxy {
namespace {

constexpr std::size_t kIpv4AndUdpHeaderSize = 28;
constexpr std::size_t kIpv6AndUdpHeaderSize = 48;

bool contains_node(const scenario::NodesOrClass& parties, std::optional<NodeIndex> node) {
  const auto* nodes = std::get_if<scenario::NodeSet>(&parties);
  return nodes != nullptr && node && std::ranges::binary_search(*nodes, *node);
}

bool is_class(const scenario::NodesOrClass& parties, std::optional<scenario::ClassIndex> class_index) {
  const auto* selected_class = std::get_if<scenario::ClassIndex>(&parties);
  return selected_class != nullptr && *selected_class == class_index;
}

}  // namespace

NetworkModel::NetworkModel(const scenario::Scenario& scenario,
                           const std::vector<SocketAddress>& listen_addresses, std::uint64_t random_stream)
    : seed_(scenario.seed), random_(scenario.seed ^ (random_stream << 32)) {
  for (NodeIndex node = 0; node < listen_addresses.size(); ++node) nodes_[listen_addresses[node]] = node;
  const auto create_link = [&](std::optional<scenario::ClassIndex> class_index) {
    return LinkState{get_link_periods(scenario, class_index),
                     std::vector<std::array<Bottleneck, 2>>(listen_addresses.size())};
  };
  server_link_ = create_link(std::nullopt);
  for (std::size_t index = 0; index < scenario.classes.size(); ++index)
    class_links_.push_back(create_link(index));
  for (const scenario::Event& event : scenario.events) {
    if (const auto* cut = std::get_if<scenario::Cut>(&event.action)) {
      scenario::Cut& merged = cuts_.emplace_back(event.at, *cut).second;
      for (const std::size_t index : cut->from_services)
        std::get<scenario::NodeSet>(merged.from).push_back(scenario.get_node_count() + index);
      for (const std::size_t index : cut->to_services)
        std::get<scenario::NodeSet>(merged.to).push_back(scenario.get_node_count() + index);
    }
    if (const auto* clone = std::get_if<scenario::Clone>(&event.action)) {
      clones_.emplace_back(event.at, *clone);
      for (const NodeIndex node : clone->nodes)
        nodes_[scenario::get_clone_address(listen_addresses[node])] = node;
    }
  }
}

RouteToNode NetworkModel::route_to_node(const Sender& sender, NodeIndex node, std::size_t size,
                                        TimePoint now) {
  const Path path = find_path(sender, node, now);
  // The NAT is at the sender's end of the link, so a packet opens it even if the link then drops the packet.
  Mapping* mapping = aliases_.refresh_mapping(sender, node, *path.link, now);
  if (mapping == nullptr) return {};
  return {mapping->alias, transmit_datagram(path, kToNode, *mapping, size, now), is_cloned(node, now)};
}

RouteFromNode NetworkModel::route_from_node(NodeIndex node, Alias destination, std::size_t size,
                                            TimePoint now) {
  Mapping* mapping = aliases_.find_mapping(destination, now);
  if (mapping == nullptr) return {};
  const Path path = find_path(mapping->key.sender, node, now);
  if (!mapping->is_open_for(node, *path.link, now)) return {};
  return {mapping->key.sender, transmit_datagram(path, kFromNode, *mapping, size, now)};
}

std::optional<NodeIndex> NetworkModel::find_node(const SocketAddress& listen_address) const {
  const auto entry = nodes_.find(listen_address);
  if (entry == nodes_.end()) return std::nullopt;
  return entry->second;
}

Duration NetworkModel::get_scenario_time(TimePoint now) const {
  return start_time_ ? now - *start_time_ : Duration::min();
}

NetworkModel::Path NetworkModel::find_path(const Sender& sender, NodeIndex node, TimePoint now) {
  Path path{.node = node};
  // Of the senders that find_node() knows, only an edge uses a public address.
  if (sender.interface == Interface::kPublic && !find_node(sender.address)) {
    const TerminalProfile profile = get_terminal_profile(sender.address.port, class_links_.size());
    path.sender_class = profile.class_index;
    path.rtt_index = profile.rtt_index;
    path.state = &class_links_[profile.class_index];
  } else {
    path.sender_node = find_node(sender.address);
    path.rtt_index = node + path.sender_node.value_or(0);  // Symmetric in the two nodes.
    path.state = &server_link_;
  }
  path.link = &find_link(path.state->periods, get_scenario_time(now));
  return path;
}

bool NetworkModel::is_cloned(NodeIndex node, TimePoint now) const {
  const Duration time = get_scenario_time(now);
  return std::ranges::any_of(clones_, [&](const auto& entry) {
    const auto& [start_time, clone] = entry;
    return time >= start_time && time < start_time + clone.duration &&
           std::ranges::binary_search(clone.nodes, node);
  });
}

bool NetworkModel::is_cut(const Path& path, Direction direction, TimePoint now) const {
  const auto matches_path = [&](const scenario::NodesOrClass& senders, const scenario::NodesOrClass& nodes) {
    return contains_node(nodes, path.node) &&
           (contains_node(senders, path.sender_node) || is_class(senders, path.sender_class));
  };
  const Duration time = get_scenario_time(now);
  for (const auto& [start_time, cut] : cuts_) {
    if (time < start_time || time >= start_time + cut.duration) continue;
    if ((direction == kToNode || !cut.is_one_way) && matches_path(cut.from, cut.to)) return true;
    if ((direction == kFromNode || !cut.is_one_way) && matches_path(cut.to, cut.from)) return true;
  }
  return false;
}

DeliveryTimes NetworkModel::transmit_datagram(const Path& path, Direction direction, Mapping& mapping,
                                              std::size_t size, TimePoint now) {
  if (is_cut(path, direction, now)) return {};
  const LinkDirection link_direction{*path.link, get_base_rtt(*path.link, seed_, path.rtt_index),
                                     mapping.burst_processes[direction],
                                     path.state->bottlenecks[path.node][direction]};
  size += mapping.key.sender.address.is_ipv4() ? kIpv4AndUdpHeaderSize : kIpv6AndUdpHeaderSize;
  return transmit_packet(link_direction, size, now, random_);
}

}  // namespace hst::proxy
