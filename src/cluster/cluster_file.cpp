#include "hst/cluster_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <map>
#include <set>

#include "support/errors.h"
#include "support/files.h"
#include "support/logging.h"
#include "support/units.h"

namespace hst {
namespace {

using Path = std::filesystem::path;

constexpr std::size_t kMaxNodeNameSize = 63;

// All but metrics_address default to the value of `address`.
constexpr std::pair<AddressKind, const char*> kOptionalAddressKeys[] = {
    {AddressKind::kListen, "listen_address"},
    {AddressKind::kPublic, "public_address"},
    {AddressKind::kPeer, "peer_address"},
    {AddressKind::kMetrics, "metrics_address"}};

Path get_default_log_directory(const std::string& name) { return Path{"logs"} / name; }

Path read_path(const TomlValue& table, std::string_view key, const Path& base_directory,
               const Path& default_path = {}) {
  const auto value = table.find(key);
  if (value && value->as_string().empty()) value->fail("must not be empty");
  const Path path = value ? Path{value->as_string()} : default_path;
  return path.empty() ? path : (base_directory / path).lexically_normal();
}

// A name is also a file name, a certificate subject and a part of node ranges.
std::string read_node_name(const TomlValue& value) {
  std::string name = value.as_string();
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || character == '-' || character == '_' || character == '.';
  };
  if (name.size() > kMaxNodeNameSize || !absl::ascii_isalnum(name[0]) ||
      !std::ranges::all_of(name, is_allowed)) {
    value.fail(fmt::format(
        "expected a letter or digit and up to {} more letters, digits, '-', '_' or '.', found {:?}",
        kMaxNodeNameSize - 1, name));
  }
  return name;
}

void read_address(const TomlValue& value, AddressKind kind, ClusterNode& node) {
  std::vector<SocketAddress> addresses = value.parse_with(try_resolve_addresses);
  if (!addresses.empty() && addresses.front().port == 0) value.fail("the port must not be 0");
  const bool is_destination = kind != AddressKind::kListen && kind != AddressKind::kMetrics;
  if (is_destination && std::ranges::any_of(addresses, &SocketAddress::is_wildcard))
    value.fail("a wildcard address is not reachable; it is valid only as listen_address");
  if (!has_host_name(value.as_string())) return node.set_address(kind, addresses.front());
  node.set_named_address(kind, {value.as_string(), std::move(addresses)});
}

void copy_control_address(AddressKind kind, ClusterNode& node) {
  const auto entry = node.named_addresses.find(AddressKind::kControl);
  if (entry == node.named_addresses.end()) return node.set_address(kind, node.control_address);
  node.set_named_address(kind, entry->second);
}

ClusterNode read_node(const TomlValue& table, const Path& base_directory) {
  ClusterNode node{.name = read_node_name(table.get("name")),
                   .role = static_cast<NodeRole>(table.get("role").as_choice({"admission", "gateway"}))};
  if (const auto value = table.find("weight")) node.weight = value->as_number(1e-6, 1e6);
  read_address(table.get("address"), AddressKind::kControl, node);
  for (const auto& [kind, key] : kOptionalAddressKeys) {
    if (const auto value = table.find(key)) {
      read_address(*value, kind, node);
    } else if (kind != AddressKind::kMetrics) {
      copy_control_address(kind, node);
    }
  }
  if (const auto value = table.find("socket_type"))
    node.socket_type = static_cast<SocketType>(value->as_choice({"udp", "xdp"}));
  if (const auto value = table.find("controller_link_address"))
    node.controller_link_address = value->parse_with(parse_address);
  const auto failure_domain = table.find("failure_domain");
  node.failure_domain = failure_domain ? failure_domain->as_string() : "";
  node.log_directory =
      read_path(table, "log_directory", base_directory, get_default_log_directory(node.name));
  return node;
}

// Far from the ports of nodes, which are usually consecutive. The controller's host name need not resolve.
std::uint16_t get_default_etcd_peer_port(const ClusterNode& controller) {
  constexpr int kPortOffset = 1000;
  const std::string address = controller.format_address(AddressKind::kControl);
  const int port = std::stoi(address.substr(address.rfind(':') + 1));
  return static_cast<std::uint16_t>(port + (port + kPortOffset <= UINT16_MAX ? kPortOffset : -kPortOffset));
}

void read_controller(const TomlValue& table, ClusterConfig& cluster) {
  ClusterNode controller{.name = read_node_name(table.get("name"))};
  read_address(table.get("address"), AddressKind::kControl, controller);
  copy_control_address(AddressKind::kListen, controller);
  if (const auto value = table.find("listen_address")) {
    controller.named_addresses.erase(AddressKind::kListen);
    read_address(*value, AddressKind::kListen, controller);
  }
  if (const auto value = table.find("metrics_address"))
    read_address(*value, AddressKind::kMetrics, controller);
  controller.log_directory = read_path(table, "data_directory", cluster.path.parent_path(),
                                       get_default_log_directory(controller.name));
  const std::string address = controller.format_address(AddressKind::kControl);
  for (const std::vector<ClusterNode>* others : {&cluster.nodes, &cluster.controllers}) {
    for (const ClusterNode& other : *others) {
      if (other.name == controller.name)
        table.get("name").fail(fmt::format("duplicate name {:?}", other.name));
      for (const AddressKind kind : {AddressKind::kControl, AddressKind::kPublic, AddressKind::kPeer}) {
        if (other.format_address(kind) == address)
          table.fail(fmt::format("{} is already an address of {}", address, other.name));
      }
    }
  }
  const auto peer_port = table.find("etcd_peer_port");
  controller.peer_address.port = peer_port ? static_cast<std::uint16_t>(peer_port->as_integer(1, UINT16_MAX))
                                           : get_default_etcd_peer_port(controller);
  cluster.controllers.push_back(std::move(controller));
}

constexpr std::pair<const char*, std::string ClusterEdge::*> kEdgeAddressKeys[] = {
    {"address", &ClusterEdge::address},
    {"listen_address", &ClusterEdge::listen_address},
    {"plain_listen_address", &ClusterEdge::plain_listen_address},
    {"metrics_address", &ClusterEdge::metrics_address},
    {"udp_address", &ClusterEdge::udp_address}};

Subnet parse_subnet(const std::string& text) try {
  const std::string host = text.substr(0, text.find('/'));
  const bool is_ipv6 = host.find(':') != std::string::npos;
  const unsigned max_length = is_ipv6 ? 128 : 32;
  unsigned length = max_length;
  if (host != text && (!absl::SimpleAtoi(text.substr(host.size() + 1), &length) || length > max_length))
    throw_invalid_input("invalid prefix length");
  return {parse_address(is_ipv6 ? "[" + host + "]:0" : host + ":0"), 128 - max_length + length};
} catch (const Error&) {
  throw_invalid_input(R"(expected an IP address or a subnet, such as "10.0.0.7" or "2001:db8::/32")");
}

void read_edge(const TomlValue& table, ClusterConfig& cluster) {
  const Path base_directory = cluster.path.parent_path();
  ClusterEdge edge{.name = read_node_name(table.get("name")),
                   .listen_address = table.get("address").as_string(),
                   .certificate_file = read_path(table, "certificate_file", base_directory),
                   .key_file = read_path(table, "key_file", base_directory),
                   .client_authority_file = read_path(table, "client_authority_file", base_directory),
                   .client_crl_file = read_path(table, "client_crl_file", base_directory)};
  for (const auto& [key, member] : kEdgeAddressKeys) {
    const auto value = table.find(key);
    if (!value) continue;
    value->parse_with(has_host_name);
    edge.*member = value->as_string();
  }
  if (const auto value = table.find("proxy_addresses")) {
    for (const TomlValue& subnet : value->as_list())
      edge.proxy_addresses.push_back(subnet.parse_with(parse_subnet));
  }
  if (const auto value = table.find("allowed_origins")) {
    for (const TomlValue& origin : value->as_list()) {
      const std::string& text = edge.allowed_origins.emplace_back(absl::AsciiStrToLower(origin.as_string()));
      if (text != "*" && (text.find("://") == std::string::npos || std::ranges::count(text, '/') != 2))
        origin.fail(R"(expected "*", or an origin without a path such as "https://trade.example.com")");
    }
  }
  if (const auto value = table.find("failover_timeout"))
    edge.failover_timeout = value->as_duration(std::chrono::milliseconds{10}, std::chrono::minutes{1});
  if (const auto value = table.find("max_connections"))
    edge.max_connections = value->as_integer(1, 1'000'000);
  if (edge.certificate_file.empty() && !edge.key_file.empty())
    table.fail("key_file requires certificate_file");
  if (edge.plain_listen_address.empty() != edge.client_authority_file.empty())
    table.fail("plain_listen_address and client_authority_file must be set together");
  if (edge.client_authority_file.empty() && !edge.client_crl_file.empty())
    table.fail("client_crl_file requires client_authority_file");
  if (std::ranges::count(cluster.edges, edge.name, &ClusterEdge::name) +
          std::ranges::count(cluster.nodes, edge.name, &ClusterNode::name) +
          std::ranges::count(cluster.controllers, edge.name, &ClusterNode::name) >
      0)
    table.get("name").fail(fmt::format("duplicate name {:?}", edge.name));
  cluster.edges.push_back(std::move(edge));
}

EtcdConfig read_etcd_config(const TomlValue& table, const Path& base_directory) {
  EtcdConfig config{.authority_file = read_path(table, "authority_file", base_directory),
                    .certificate_file = read_path(table, "certificate_file", base_directory),
                    .key_file = read_path(table, "key_file", base_directory)};
  for (const TomlValue& value : table.get("endpoints").as_list()) {
    std::string url = value.as_string();
    if (!url.starts_with("https://") && !url.starts_with("http://")) {
      value.fail(fmt::format(R"(expected a URL such as "https://etcd-0.example.com:2379", found {:?})", url));
    }
    if (url.starts_with("http://") && !(config.authority_file.empty() && config.certificate_file.empty()))
      value.fail("authority_file and certificate_file require an https:// URL");
    if (url.ends_with('/')) url.pop_back();
    config.endpoints.push_back(std::move(url));
  }
  if (config.endpoints.empty()) table.get("endpoints").fail("must not be empty");
  if (config.certificate_file.empty() != config.key_file.empty()) {
    table.fail("certificate_file and key_file must be set together");
  }
  if (const auto value = table.find("prefix")) config.prefix = value->as_string();
  if (!config.prefix.ends_with('/')) config.prefix += '/';
  return config;
}

ClusterConfig read_cluster(const TomlValue& root, const Path& path) {
  ClusterConfig cluster{.path = std::filesystem::absolute(path).lexically_normal()};
  const Path base_directory = cluster.path.parent_path();
  cluster.credentials_directory = read_path(root, "credentials_directory", base_directory, "credentials");
  cluster.directory_file = read_path(root, "directory_file", base_directory, "directory.toml");
  if (const auto table = root.find("etcd")) cluster.etcd = read_etcd_config(*table, base_directory);
  if (const auto table = root.find("node")) cluster.settings = read_node_settings(*table, base_directory);
  const auto application = root.find("application");
  cluster.application_settings = application
                                     ? application->delegate_keys()
                                     : TomlValue::parse_text("[application]", path).get("application");
  cluster.nodes = read_cluster_nodes(root, base_directory);
  if (const auto tables = root.find("controllers")) {
    for (const TomlValue& table : tables->as_array()) read_controller(table, cluster);
  }
  if (const auto tables = root.find("edges")) {
    for (const TomlValue& table : tables->as_array()) read_edge(table, cluster);
  }
  root.reject_unknown_keys();
  return cluster;
}

std::string format_controller(const ClusterNode& controller) {
  const std::string address = controller.format_address(AddressKind::kControl);
  std::string text = fmt::format("\n[[controllers]]\nname = {}\naddress = {}\n", quote_toml(controller.name),
                                 quote_toml(address));
  if (const std::string listen_address = controller.format_address(AddressKind::kListen);
      listen_address != address)
    text += fmt::format("listen_address = {}\n", quote_toml(listen_address));
  if (controller.metrics_address) {
    text +=
        fmt::format("metrics_address = {}\n", quote_toml(controller.format_address(AddressKind::kMetrics)));
  }
  if (controller.log_directory != get_default_log_directory(controller.name))
    text += fmt::format("data_directory = {}\n", quote_toml(controller.log_directory.string()));
  if (const std::uint16_t port = controller.peer_address.port;
      port != 0 && port != get_default_etcd_peer_port(controller))
    text += fmt::format("etcd_peer_port = {}\n", port);
  return text;
}

ClusterConfig save_cluster_text(const Path& path, const std::string& text, unsigned mode = kPublicFileMode) {
  ClusterConfig cluster = read_cluster(TomlValue::parse_text(text, path), path);
  write_file_atomically(path, text, mode);
  return cluster;
}

ClusterConfig append_cluster_text(const Path& path, const std::string& text) {
  return save_cluster_text(path, read_file(path) + text, static_cast<unsigned>(status(path).permissions()));
}

std::string format_node(const ClusterNode& node) {
  const std::string control_address = node.format_address(AddressKind::kControl);
  std::string text = fmt::format("\n[[nodes]]\nname = {}\nrole = \"{}\"\naddress = {}\n",
                                 quote_toml(node.name), to_string(node.role), quote_toml(control_address));
  for (const auto& [kind, key] : kOptionalAddressKeys) {
    const std::string address = node.format_address(kind);
    const bool is_default =
        kind == AddressKind::kMetrics ? !node.metrics_address : address == control_address;
    if (!is_default) text += fmt::format("{} = {}\n", key, quote_toml(address));
  }
  if (!node.failure_domain.empty())
    text += fmt::format("failure_domain = {}\n", quote_toml(node.failure_domain));
  if (node.controller_link_address)
    text += fmt::format("controller_link_address = \"{}\"\n", to_string(*node.controller_link_address));
  if (node.socket_type == SocketType::kXdp) text += "socket_type = \"xdp\"\n";
  if (node.weight != 1) text += fmt::format("weight = {}\n", node.weight);
  if (node.log_directory != get_default_log_directory(node.name)) {
    text += fmt::format("log_directory = {}\n", quote_toml(node.log_directory.string()));
  }
  return text;
}

}  // namespace

bool Subnet::contains(const SocketAddress& other) const {
  for (unsigned index = 0; index < prefix_length; ++index) {
    if ((address.ip[index / 8] ^ other.ip[index / 8]) & (0x80 >> index % 8)) return false;
  }
  return true;
}

// A name that does not resolve makes one node unreachable for a time, and not the file invalid.
std::vector<SocketAddress> try_resolve_addresses(const std::string& text) try {
  return resolve_addresses(text);
} catch (const Error& error) {
  if (error.get_kind() != ErrorKind::kSystem) throw;
  log_warning("a node's address is unknown", {{"error", error.what()}});
  return {};
}

const std::vector<ClusterNode>& ClusterConfig::require_controllers() const {
  if (!controllers.empty()) return controllers;
  throw_invalid_input(
      "{} has no [[controllers]] table; run \"hst init --directory {}\" to add controller-0, copy the "
      "cluster "
      "file and the credentials to every machine, and start \"hst controller\" with the nodes",
      path.string(), path.parent_path().string());
}

std::size_t ClusterConfig::get_controller_index(std::string_view name) const {
  std::vector<std::string> names;
  for (const ClusterNode& controller : require_controllers()) {
    if (controller.name == name) return names.size();
    names.push_back(controller.name);
  }
  throw_invalid_input("unknown controller {:?} in {}{}", name, path.string(), suggest_name(name, names));
}

const ClusterNode& ClusterConfig::get_node(std::string_view name) const {
  const auto match = std::ranges::find(nodes, name, &ClusterNode::name);
  if (match != nodes.end()) return *match;
  std::vector<std::string> names;
  for (const ClusterNode& node : nodes) names.push_back(node.name);
  throw_invalid_input("unknown node {:?} in {}{}", name, path.string(), suggest_name(name, names));
}

const ClusterEdge& ClusterConfig::get_edge(std::string_view name) const {
  std::vector<std::string> names;
  for (const ClusterEdge& edge : edges) {
    if (edge.name == name) return edge;
    names.push_back(edge.name);
  }
  throw_invalid_input("no [[edges]] table of {} has the name {:?}{}", path.string(), name,
                      suggest_name(name, names));
}

std::vector<ClusterNode> ClusterConfig::get_nodes(NodeRole role) const {
  std::vector<ClusterNode> matches;
  std::ranges::copy_if(nodes, std::back_inserter(matches),
                       [role](const ClusterNode& node) { return node.role == role; });
  return matches;
}

ClusterConfig load_cluster_file(const Path& path) { return read_cluster(TomlValue::load_file(path), path); }

ClusterNode make_cluster_node(NodeRole role, std::size_t index, const SocketAddress& address) {
  const std::string name = fmt::format("{}-{}", to_string(role), index);
  return {.name = name,
          .role = role,
          .listen_address = address,
          .public_address = address,
          .peer_address = address,
          .control_address = address,
          .log_directory = get_default_log_directory(name)};
}

ClusterNode make_cluster_controller(std::size_t index, const SocketAddress& address) {
  const std::string name = fmt::format("controller-{}", index);
  return {.name = name,
          .listen_address = address,
          .control_address = address,
          .log_directory = get_default_log_directory(name)};
}

ClusterConfig write_cluster_file(const Path& path, const std::vector<ClusterNode>& nodes,
                                 std::string_view settings_toml, const Path& credentials_directory,
                                 const std::vector<ClusterNode>& controllers) {
  std::string text =
      fmt::format("credentials_directory = {}\n\n[node]\n{}{}", quote_toml(credentials_directory.string()),
                  settings_toml, format_cluster_nodes(nodes));
  for (const ClusterNode& controller : controllers) text += format_controller(controller);
  return save_cluster_text(path, text);
}

ClusterConfig add_cluster_controller(const Path& path, const ClusterNode& controller) {
  return append_cluster_text(path, format_controller(controller));
}

ClusterConfig add_cluster_edge(const Path& path, const ClusterEdge& edge) {
  std::string text = fmt::format("\n[[edges]]\nname = {}\n", quote_toml(edge.name));
  for (const auto& [key, member] : kEdgeAddressKeys) {
    if (!(edge.*member).empty()) text += fmt::format("{} = {}\n", key, quote_toml(edge.*member));
  }
  if (edge.failover_timeout != ClusterEdge{}.failover_timeout)
    text += fmt::format("failover_timeout = \"{}\"\n", format_duration(edge.failover_timeout));
  return append_cluster_text(path, text);
}

std::string format_cluster_nodes(const std::vector<ClusterNode>& nodes) {
  std::string text;
  for (const ClusterNode& node : nodes) text += format_node(node);
  return text;
}

std::vector<ClusterNode> read_cluster_nodes(const TomlValue& root, const Path& base_directory) {
  std::vector<ClusterNode> nodes;
  std::set<std::string> names;
  std::map<std::string, std::string> name_by_address;
  for (const TomlValue& table : root.get("nodes").as_array()) {
    const ClusterNode& node = nodes.emplace_back(read_node(table, base_directory));
    if (!names.insert(node.name).second)
      table.get("name").fail(fmt::format("duplicate node name {:?}", node.name));
    for (const AddressKind kind : {AddressKind::kControl, AddressKind::kPublic, AddressKind::kPeer}) {
      const std::string address = node.format_address(kind);
      const std::string& owner = name_by_address.try_emplace(address, node.name).first->second;
      if (owner != node.name) table.fail(fmt::format("{} is already an address of {}", address, owner));
    }
  }
  if (std::ranges::count(nodes, NodeRole::kGateway, &ClusterNode::role) == 0) {
    root.get("nodes").fail(R"(at least one node must have the role "gateway")");
  }
  return nodes;
}

}  // namespace hst
