#include "hst/directory_store.h"

#include <condition_variable>
#include <mutex>

#include "cluster/etcd_store.h"
#include "cluster/file_store.h"

namespace hst {

bool DirectoryStore::wait_for_stop(const std::stop_token& stop, Duration timeout) {
  std::mutex mutex;
  std::unique_lock lock{mutex};
  return std::condition_variable_any{}.wait_for(lock, stop, timeout, [&] { return stop.stop_requested(); });
}

std::unique_ptr<DirectoryStore> open_directory_store(const ClusterConfig& cluster) {
  if (cluster.etcd) return std::make_unique<EtcdStore>(*cluster.etcd, cluster.nodes);
  return std::make_unique<FileStore>(cluster.path, cluster.directory_file);
}

}  // namespace hst
