// The cluster file: the nodes, their addresses and their settings. See docs/reference/configuration.md.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "hst/directory.h"
#include "hst/node_settings.h"

namespace hst {

struct EtcdConfig {
  std::vector<std::string> endpoints;  // Such as "https://etcd-0.example.com:2379".
  std::string prefix = "/hst/";
  std::filesystem::path authority_file;
  std::filesystem::path certificate_file;
  std::filesystem::path key_file;
};

// The IP addresses whose first `prefix_length` bits are those of `address`, in the IPv4-mapped form for IPv4.
struct Subnet {
  SocketAddress address;
  unsigned prefix_length = 128;

  bool contains(const SocketAddress& other) const;
};

// An [[edges]] table. Each address is "HOST:PORT", or empty if the edge has none.
struct ClusterEdge {
  std::string name;
  std::string address;  // Where terminals connect.
  std::string listen_address;
  std::string plain_listen_address;
  std::string metrics_address;
  std::string udp_address;  // From which it reaches the nodes. By default, a free port on every interface.
  // Both are empty for the certificate that "hst init" issues.
  std::filesystem::path certificate_file;
  std::filesystem::path key_file;
  std::filesystem::path client_authority_file;  // For plain_listen_address.
  std::filesystem::path client_crl_file;        // Optional.
  std::vector<Subnet> proxy_addresses;          // Their connections start with a PROXY header.
  std::vector<std::string> allowed_origins;
  Duration failover_timeout = std::chrono::seconds{1};
  std::size_t max_connections = 100'000;
};

// All paths are absolute. In the file they are relative to its directory.
struct ClusterConfig {
  std::filesystem::path path;
  std::filesystem::path credentials_directory;
  std::filesystem::path directory_file;  // Only the migration reads it.
  std::optional<EtcdConfig> etcd;        // The controllers' store, if it is an etcd that they do not run.
  NodeSettings settings;
  TomlValue application_settings = TomlValue::parse_text("", "");  // The [application] table.
  std::vector<ClusterNode> nodes;
  // Each has a name, a control_address, a listen_address, its data_directory as log_directory, and
  // its etcd_peer_port in peer_address.
  std::vector<ClusterNode> controllers;
  std::vector<ClusterEdge> edges;

  // Throws Error for an unknown `name`.
  const ClusterNode& get_node(std::string_view name) const;
  const ClusterEdge& get_edge(std::string_view name) const;
  std::vector<ClusterNode> get_nodes(NodeRole role) const;
  bool runs_etcd_members() const { return controllers.size() > 1 && !etcd; }
  // Both throw Error if the file has no such controller.
  const std::vector<ClusterNode>& require_controllers() const;
  std::size_t get_controller_index(std::string_view name) const;
};

ClusterConfig load_cluster_file(const std::filesystem::path& path);

// "ROLE-INDEX", with every address equal to `address`, and the log directory "logs/NAME".
ClusterNode make_cluster_node(NodeRole role, std::size_t index, const SocketAddress& address);
// "controller-INDEX", with the data_directory "logs/NAME".
ClusterNode make_cluster_controller(std::size_t index, const SocketAddress& address);
// Validates, writes and returns a cluster file. `settings_toml` is the body of its [node] table.
ClusterConfig write_cluster_file(const std::filesystem::path& path, const std::vector<ClusterNode>& nodes,
                                 std::string_view settings_toml,
                                 const std::filesystem::path& credentials_directory = "credentials",
                                 const std::vector<ClusterNode>& controllers = {});
// Validates and appends one [[controllers]] table, and returns the new configuration.
ClusterConfig add_cluster_controller(const std::filesystem::path& path, const ClusterNode& controller);
// The same for an [[edges]] table, of which it writes the addresses and failover_timeout.
ClusterConfig add_cluster_edge(const std::filesystem::path& path, const ClusterEdge& edge);

// Like resolve_addresses(), but a name that does not resolve gives a warning and an empty result.
std::vector<SocketAddress> try_resolve_addresses(const std::string& text);

// The [[nodes]] tables alone.
std::string format_cluster_nodes(const std::vector<ClusterNode>& nodes);
std::vector<ClusterNode> read_cluster_nodes(const TomlValue& root,
                                            const std::filesystem::path& base_directory);

}  // namespace hst
