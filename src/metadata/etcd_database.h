#pragma once

#include <memory>

#include "hst/cluster_file.h"
#include "metadata/metadata_database.h"

namespace hst {

// Connects on demand, to the first endpoint that answers, and uses the keys under `config.prefix` + "store/".
// It needs etcd's default request limits or higher ones.
std::unique_ptr<MetadataDatabase> open_etcd_database(EtcdConfig config);

}  // namespace hst
