#include "cluster/controller_store.h"

#include <algorithm>

#include "controller/feed_records.h"
#include "controller/term_keeper.h"
#include "controller/view_saver.h"
#include "hst/cluster_credentials.h"
#include "metadata/etcd_database.h"
#include "metadata/sqlite_database.h"
#include "migration/directory_import.h"
#include "support/errors.h"

namespace hst {
namespace {

EtcdSupervisorConfig configure_etcd_member(const ClusterConfig& cluster, const ClusterNode& controller) {
  EtcdSupervisorConfig config{.name = controller.name,
                              .client_listen_address = controller.listen_address,
                              .peer_listen_address = controller.listen_address,
                              .data_directory = controller.log_directory / "etcd",
                              .authority_file = get_etcd_authority_path(cluster),
                              .identity_file = get_etcd_identity_path(cluster, controller.name)};
  config.peer_listen_address.port = controller.peer_address.port;
  for (const ClusterNode& member : cluster.controllers) {
    const std::string address = member.format_address(AddressKind::kControl);
    const std::string listen_address = member.format_address(AddressKind::kListen);
    // Both of a member's ports are those on which it listens.
    const std::string host = "https://" + address.substr(0, address.rfind(':'));
    config.members.push_back({member.name, host + listen_address.substr(listen_address.rfind(':')),
                              fmt::format("{}:{}", host, member.peer_address.port)});
  }
  return config;
}

}  // namespace

std::unique_ptr<MetadataDatabase> open_controller_database(const ClusterConfig& cluster,
                                                           const ClusterNode& controller) {
  if (cluster.runs_etcd_members())
    return open_etcd_database(make_etcd_client_config(configure_etcd_member(cluster, controller)));
  if (!cluster.etcd) return open_sqlite_database(controller.log_directory / "store.db");
  // Each controller prefers the member with its own index, which is usually on its machine.
  EtcdConfig config = *cluster.etcd;
  const std::size_t index = cluster.get_controller_index(controller.name) % config.endpoints.size();
  std::ranges::rotate(config.endpoints, config.endpoints.begin() + static_cast<std::ptrdiff_t>(index));
  return open_etcd_database(std::move(config));
}

std::unique_ptr<EtcdSupervisor> start_etcd_member(const ClusterConfig& cluster,
                                                  const ClusterNode& controller) {
  if (!cluster.runs_etcd_members()) return nullptr;
  return std::make_unique<EtcdSupervisor>(configure_etcd_member(cluster, controller));
}

ImportedStore read_released_store(const ClusterConfig& cluster) {
  ImportedStore store = import_directory_store(cluster);
  if (!store.published_nodes) return store;
  for (const ClusterNode& node :
       read_cluster_nodes(TomlValue::parse_text(*store.published_nodes, "etcd key members"), {})) {
    if (std::ranges::count(cluster.nodes, node.name, &ClusterNode::name) > 0) continue;
    throw_invalid_input(
        "the member {} is in etcd's key {}members, but not in {}; add its [[nodes]] table there", node.name,
        cluster.etcd.value().prefix, cluster.path.string());
  }
  return store;
}

std::vector<Incarnation> list_retained_own_logs(const ClusterNode& node) {
  controller::SavedView saved;
  controller::read_saved_view(*open_sqlite_database(node.log_directory / controller::kViewFileName), saved);
  FeedLogUpdate update = controller::decode_feed_update(saved.view.records, /*is_verified=*/false);
  std::vector<Incarnation> logs;
  for (const LogRecord& record : update.records) {
    const bool has_no_records =
        record.end_index > 0 && (record.end_position == 0 || update.floors[record.log] >= record.end_index);
    if (record.get_owner_name() == node.name && !has_no_records) logs.push_back(record.log);
  }
  return logs;
}

void create_controller_store(const ClusterConfig& cluster) {
  if (cluster.etcd || cluster.runs_etcd_members()) return;
  controller::create_store(*open_controller_database(cluster, cluster.require_controllers().front()));
}

}  // namespace hst
