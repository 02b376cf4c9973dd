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

// All paths are absolute. In the file they are relative to its directory.
struct ClusterConfig {
  std::filesystem::path path;
  std::filesystem::path credentials_directory;
  std::filesystem::path directory_file;  // Drain marks and overrides, unless `etcd` is set.
  std::optional<EtcdConfig> etcd;
  NodeSettings settings;
  TomlValue application_settings = TomlValue::parse_text("", "");  // The [application] table.
  std::vector<ClusterNode> nodes;

  // Throws Error for an unknown `name`.
  const ClusterNode& get_node(std::string_view name) const;
  std::vector<ClusterNode> get_nodes(NodeRole role) const;
};

ClusterConfig load_cluster_file(const std::filesystem::path& path);

// "ROLE-INDEX", with every address equal to `address`, and the log directory "logs/NAME".
ClusterNode make_cluster_node(NodeRole role, std::size_t index, const SocketAddress& address);
// Validates, writes and returns a cluster file. `settings_toml` is the body of its [node] table.
ClusterConfig write_cluster_file(const std::filesystem::path& path, const std::vector<ClusterNode>& nodes,
                                 std::string_view settings_toml,
                                 const std::filesystem::path& credentials_directory = "credentials");

// The [[nodes]] tables alone.
std::string format_cluster_nodes(const std::vector<ClusterNode>& nodes);
std::vector<ClusterNode> read_cluster_nodes(const TomlValue& root,
                                            const std::filesystem::path& base_directory);

}  // namespace hst
