// Reads the directory of a cluster that had no controller. It blocks, and changes no file and no key.
#pragma once

#include "hst/cluster_file.h"
#include "migration/imported_entries.h"

namespace hst {

// Throws Error if the directory file is invalid, or if etcd does not answer.
ImportedStore import_directory_store(const ClusterConfig& cluster);

// The entries with which `node` would have started on this machine. It reads nothing from etcd, and logs and
// skips a damaged file.
ImportedEntries import_node_view(const ClusterConfig& cluster, const ClusterNode& node);

}  // namespace hst
