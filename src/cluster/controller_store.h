#pragma once

#include "hst/controller_store.h"
#include "metadata/etcd_supervisor.h"
#include "metadata/metadata_database.h"
#include "migration/imported_entries.h"

namespace hst {

// The etcd that `cluster` configures. Otherwise, for one controller a file in its data_directory, and for
// several their own etcd.
std::unique_ptr<MetadataDatabase> open_controller_database(const ClusterConfig& cluster,
                                                           const ClusterNode& controller);
// Returns null unless the controllers run their own etcd. Throws Error.
std::unique_ptr<EtcdSupervisor> start_etcd_member(const ClusterConfig& cluster,
                                                  const ClusterNode& controller);
// Like import_directory_store(). It also throws if etcd lists a node that the cluster file lacks.
ImportedStore read_released_store(const ClusterConfig& cluster);

}  // namespace hst
