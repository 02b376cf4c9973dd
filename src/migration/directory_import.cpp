#include "migration/directory_import.h"

#include "metadata/etcd_connection.h"
#include "migration/directory_files.h"

namespace hst {
namespace {

constexpr int kEtcdPageSize = 2000;

// Returns the keys that start with `key_prefix`, without `cluster_prefix`.
std::map<std::string, std::string> read_etcd_values(EtcdConnection& connection,
                                                    const std::string& cluster_prefix,
                                                    std::string_view key_prefix) {
  std::map<std::string, std::string> values;
  for (std::string first_key;;) {
    nlohmann::json request = make_etcd_range(cluster_prefix + std::string{key_prefix}, first_key);
    request["limit"] = kEtcdPageSize;
    nlohmann::json response = connection.post_request("/v3/kv/range", request);
    for (const nlohmann::json& entry : response["kvs"]) {
      const std::string key = decode_etcd_bytes(entry, "key");
      values[key.substr(cluster_prefix.size())] = decode_etcd_bytes(entry, "value");
      first_key = key + '\0';
    }
    if (!response.value("more", false)) return values;
  }
}

ImportedStore import_etcd_keys(const EtcdConfig& config) {
  EtcdConnection connection{config};
  ImportedStore store;
  for (const std::string_view prefix :
       {kImportedDrainMarkPrefix, kImportedOverridePrefix, kImportedRevocationPrefix}) {
    for (const auto& [key, value] : read_etcd_values(connection, config.prefix, prefix))
      store.entries[escape_account(key)] = {prefix == kImportedOverridePrefix ? value : "true"};
  }
  const auto values = read_etcd_values(connection, config.prefix, "members");
  if (values.contains("members")) store.published_nodes = values.at("members");
  store.is_from_etcd = store.published_nodes || !store.entries.empty() ||
                       !read_etcd_values(connection, config.prefix, "last-transaction").empty();
  return store;
}

}  // namespace

ImportedStore import_directory_store(const ClusterConfig& cluster) {
  ImportedStore store = cluster.etcd ? import_etcd_keys(*cluster.etcd) : ImportedStore{};
  if (!store.is_from_etcd) store.entries = read_directory_file(cluster.directory_file).entries;
  return store;
}

ImportedEntries import_node_view(const ClusterConfig& cluster, const ClusterNode& node) {
  return read_node_view(node.log_directory, cluster.directory_file, cluster.etcd.has_value());
}

}  // namespace hst
