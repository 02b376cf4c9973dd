// The part of etcd's v3 JSON gateway that the directory needs. Keys are relative to EtcdConfig::prefix.
#pragma once

#include <functional>
#include <map>
#include <stop_token>

#include "hst/cluster_file.h"

namespace hst {

struct EtcdSnapshot {
  std::int64_t revision = 0;
  std::map<std::string, std::string> values;
};

// Every method blocks and throws on failure. After a failure, the next endpoint is used.
class EtcdClient {
 public:
  explicit EtcdClient(EtcdConfig config);

  EtcdSnapshot read_snapshot();
  // An empty value deletes its key. Each 127 keys are one transaction, which takes effect at most once, and
  // never after a later transaction. Returns the revision of the last one, or 0 if `values` is empty.
  std::int64_t write_values(const std::map<std::string, std::string>& values);
  // Applies every later change to `snapshot` and reports it. Returns if the stream ends or is idle, or `stop`
  // is requested; the watch can then be resumed. After an exception, the caller must read a new snapshot.
  void watch_changes(EtcdSnapshot& snapshot, const std::stop_token& stop,
                     const std::function<void()>& change_callback);

 private:
  std::string post_request(const std::string& path, const std::string& body);
  // Returns its revision, or 0 if another writer came first. The keys of `values` include the prefix.
  std::int64_t try_transaction(std::map<std::string, std::string> values);
  const std::string& get_endpoint() const {
    return config_.endpoints[endpoint_index_ % config_.endpoints.size()];
  }

  EtcdConfig config_;
  std::size_t endpoint_index_;
};

}  // namespace hst
