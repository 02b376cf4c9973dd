// The options with which `hst init` and `hst up` create a cluster file.
#pragma once

#include <functional>

#include "hst/cluster_file.h"
#include "support/command.h"
#include "support/port_reservation.h"

namespace hst {

struct ClusterOptions {
  using NodeFactory = std::function<ClusterNode(NodeRole role, std::size_t index)>;

  std::filesystem::path directory;
  std::optional<std::uint64_t> admission_count;
  std::optional<std::uint64_t> edge_count;
  std::optional<std::uint64_t> gateway_count;
  std::string application;
  std::filesystem::path program;
  std::optional<std::uint64_t> replica_count;
  std::optional<Duration> liveness_timeout;

  // Options that are bound to these fields, followed by `other_options`.
  std::vector<CommandOption> bind_options(const std::vector<CommandOption>& other_options);
  std::filesystem::path get_cluster_path() const { return directory / "cluster.toml"; }
  // Throws Error if an option contradicts an existing file. That file gains a controller if it has none, and
  // is otherwise unchanged.
  ClusterConfig load_or_create_cluster(const NodeFactory& make_node, PortReservation& ports) const;
};

// Creates the missing credentials and, for a cluster that had none, the controller's store, if that is below
// the cluster file.
void initialize_cluster(const ClusterConfig& cluster, Duration certificate_validity);

// A node whose metrics are on loopback, at the TCP port with the number of its UDP port.
ClusterNode make_node_with_metrics(NodeRole role, std::size_t index, const SocketAddress& address);

}  // namespace hst
