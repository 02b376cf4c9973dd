// Link hst_cluster.
#pragma once

#include "cluster/controller_store.h"
#include "hst/cluster_credentials.h"

namespace hst {

// Like `hst init`, it writes the cluster file, the credentials and the store of one controller.
inline ClusterConfig initialize_test_cluster(const std::filesystem::path& path,
                                             const std::vector<ClusterNode>& nodes,
                                             std::string_view settings_toml,
                                             const SocketAddress& controller_address) {
  ClusterConfig cluster = write_cluster_file(path, nodes, settings_toml, "credentials",
                                             {make_cluster_controller(0, controller_address)});
  create_missing_credentials(cluster);
  create_controller_store(cluster);
  return cluster;
}

// The arguments of `hst` that run the first controller.
inline std::vector<std::string> make_controller_arguments(const ClusterConfig& cluster) {
  return {"controller", "--cluster", cluster.path, "--name", cluster.require_controllers().front().name};
}

}  // namespace hst
