#include "hst/cluster_file.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <map>
#include <set>

#include "support/errors.h"
#include "support/files.h"

namespace hst {
namespace {

using Path = std::filesystem::path;

constexpr std::size_t kMaxNodeNameSize = 63;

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

SocketAddress read_bind_address(const TomlValue& value) {
  const SocketAddress address = value.parse_with(resolve_address);
  if (address.port == 0) value.fail("the port must not be 0");
  return address;
}

SocketAddress read_destination_address(const TomlValue& value) {
  static const std::array kWildcards{parse_address("0.0.0.0:1").ip, parse_address("[::]:1").ip};
  const SocketAddress address = read_bind_address(value);
  if (std::ranges::count(kWildcards, address.ip) > 0) {
    value.fail("a wildcard address is not reachable; it is valid only as listen_address");
  }
  return address;
}

ClusterNode read_node(const TomlValue& table, const Path& base_directory) {
  ClusterNode node{.name = read_node_name(table.get("name")),
                   .role = static_cast<NodeRole>(table.get("role").as_choice({"admission", "gateway"}))};
  if (const auto value = table.find("weight")) node.weight = value->as_number(1e-6, 1e6);
  node.control_address = read_destination_address(table.get("address"));
  node.listen_address = node.public_address = node.peer_address = node.control_address;
  if (const auto value = table.find("listen_address")) node.listen_address = read_bind_address(*value);
  if (const auto value = table.find("public_address")) node.public_address = read_destination_address(*value);
  if (const auto value = table.find("peer_address")) node.peer_address = read_destination_address(*value);
  if (const auto value = table.find("metrics_address")) node.metrics_address = read_bind_address(*value);
  const auto failure_domain = table.find("failure_domain");
  node.failure_domain = failure_domain ? failure_domain->as_string() : "";
  node.log_directory =
      read_path(table, "log_directory", base_directory, get_default_log_directory(node.name));
  return node;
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
  root.reject_unknown_keys();
  return cluster;
}

std::string format_node(const ClusterNode& node) {
  std::string text =
      fmt::format("\n[[nodes]]\nname = {}\nrole = \"{}\"\naddress = \"{}\"\n", quote_toml(node.name),
                  to_string(node.role), to_string(node.control_address));
  for (const auto& [key, address] :
       {std::pair{"listen_address", node.listen_address}, std::pair{"public_address", node.public_address},
        std::pair{"peer_address", node.peer_address}}) {
    if (address != node.control_address) text += fmt::format("{} = \"{}\"\n", key, to_string(address));
  }
  if (node.metrics_address)
    text += fmt::format("metrics_address = \"{}\"\n", to_string(*node.metrics_address));
  if (!node.failure_domain.empty())
    text += fmt::format("failure_domain = {}\n", quote_toml(node.failure_domain));
  if (node.weight != 1) text += fmt::format("weight = {}\n", node.weight);
  if (node.log_directory != get_default_log_directory(node.name)) {
    text += fmt::format("log_directory = {}\n", quote_toml(node.log_directory.string()));
  }
  return text;
}

}  // namespace

const ClusterNode& ClusterConfig::get_node(std::string_view name) const {
  const auto match = std::ranges::find(nodes, name, &ClusterNode::name);
  if (match != nodes.end()) return *match;
  std::vector<std::string> names;
  for (const ClusterNode& node : nodes) names.push_back(node.name);
  throw_invalid_input("unknown node {:?} in {}{}", name, path.string(), suggest_name(name, names));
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

ClusterConfig write_cluster_file(const Path& path, const std::vector<ClusterNode>& nodes,
                                 std::string_view settings_toml, const Path& credentials_directory) {
  const std::string text =
      fmt::format("credentials_directory = {}\n\n[node]\n{}{}", quote_toml(credentials_directory.string()),
                  settings_toml, format_cluster_nodes(nodes));
  ClusterConfig cluster = read_cluster(TomlValue::parse_text(text, path), path);
  write_file_atomically(path, text);
  return cluster;
}

std::string format_cluster_nodes(const std::vector<ClusterNode>& nodes) {
  std::string text;
  for (const ClusterNode& node : nodes) text += format_node(node);
  return text;
}

std::vector<ClusterNode> read_cluster_nodes(const TomlValue& root, const Path& base_directory) {
  std::vector<ClusterNode> nodes;
  std::set<std::string> names;
  std::map<SocketAddress, std::string> name_by_address;
  for (const TomlValue& table : root.get("nodes").as_array()) {
    const ClusterNode& node = nodes.emplace_back(read_node(table, base_directory));
    if (!names.insert(node.name).second)
      table.get("name").fail(fmt::format("duplicate node name {:?}", node.name));
    for (const SocketAddress& address : {node.control_address, node.public_address, node.peer_address}) {
      const std::string& owner = name_by_address.try_emplace(address, node.name).first->second;
      if (owner != node.name)
        table.fail(fmt::format("{} is already an address of {}", to_string(address), owner));
    }
  }
  if (std::ranges::count(nodes, NodeRole::kGateway, &ClusterNode::role) == 0) {
    root.get("nodes").fail(R"(at least one node must have the role "gateway")");
  }
  return nodes;
}

}  // namespace hst
