#pragma once

#include "hst/cluster_file.h"

namespace hst {

// For a cluster that has never run, so that its first start need not wait for every node. It has no effect
// with etcd, which need not be running yet, or if the store exists. Throws Error.
void create_controller_store(const ClusterConfig& cluster);

// The logs that `node` has written and that may have unexpired records, according to the controller's records
// in its log_directory. The node may be running. Throws Error.
std::vector<Incarnation> list_retained_own_logs(const ClusterNode& node);

}  // namespace hst
