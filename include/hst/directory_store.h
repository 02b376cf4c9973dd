#pragma once

#include <functional>
#include <memory>
#include <stop_token>

#include "hst/cluster_file.h"

namespace hst {

// Where the directory is kept. Every method blocks, and all but watch_state throw Error.
class DirectoryStore {
 public:
  using StateCallback = std::function<void(DirectoryState)>;

  virtual ~DirectoryStore() = default;
  virtual DirectoryState load_state() = 0;
  // Returns the value for DirectoryChange::revision.
  virtual std::int64_t save_change(const DirectoryChange& change) = 0;
  // Reports the current state and each later one until `stop` is requested. Logs failures and retries.
  virtual void watch_state(const std::stop_token& stop, const StateCallback& callback) = 0;

 protected:
  // Returns whether `stop` was requested within `timeout`.
  static bool wait_for_stop(const std::stop_token& stop, Duration timeout);
};

// etcd if `cluster` configures it; otherwise the cluster file and the directory file.
std::unique_ptr<DirectoryStore> open_directory_store(const ClusterConfig& cluster);

}  // namespace hst
