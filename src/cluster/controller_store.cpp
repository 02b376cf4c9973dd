#include "cluster/controller_store.h"

#include <algorithm>

#include "controller/term_keeper.h"
#include "metadata/etcd_database.h"
#include "metadata/sqlite_database.h"

namespace hst {

std::unique_ptr<MetadataDatabase> open_controller_database(const ClusterConfig& cluster,
                                                           const ClusterNode& controller) {
  if (!cluster.etcd) return open_sqlite_database(controller.log_directory / "store.db");
  // Each controller prefers the member with its own index, which is usually on its machine.
  EtcdConfig config = *cluster.etcd;
  const std::size_t index = cluster.get_controller_index(controller.name) % config.endpoints.size();
  std::ranges::rotate(config.endpoints, config.endpoints.begin() + static_cast<std::ptrdiff_t>(index));
  return open_etcd_database(std::move(config));
}

void create_controller_store(const ClusterConfig& cluster) {
  if (cluster.etcd) return;
  controller::create_store(*open_controller_database(cluster, cluster.require_controllers().front()));
}

}  // namespace hst
