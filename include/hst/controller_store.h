#pragma once

#include "hst/cluster_file.h"

namespace hst {

// For a cluster that has never run, so that its first start need not wait for every node. It has no effect
// with etcd, which need not be running yet, or if the store exists. Throws Error.
void create_controller_store(const ClusterConfig& cluster);

}  // namespace hst
