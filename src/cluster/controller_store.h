#pragma once

#include "hst/cluster_file.h"
#include "metadata/metadata_database.h"

namespace hst {

// etcd if `cluster` configures it, and otherwise a file in the data_directory of `controller`.
std::unique_ptr<MetadataDatabase> open_controller_database(const ClusterConfig& cluster,
                                                           const ClusterNode& controller);
// For a cluster that has never run, so that its first start need not wait for every node. It has no effect
// with etcd, which need not be running yet, or if the store exists. Throws Error.
void create_controller_store(const ClusterConfig& cluster);

}  // namespace hst
