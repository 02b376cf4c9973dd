#pragma once

#include "cluster/etcd_client.h"
#include "hst/directory_store.h"

namespace hst {

// The keys are "members", "drained/NODE", "overrides/ACCOUNT" and "revoked/ENTRY".
class EtcdStore final : public DirectoryStore {
 public:
  // While etcd has no membership, the last one that it had applies, or else `default_members`.
  EtcdStore(EtcdConfig config, std::vector<ClusterNode> default_members, bool has_published_members = false)
      : client_(std::move(config)),
        default_members_(std::move(default_members)),
        has_published_members_(has_published_members) {}

  DirectoryState load_state() override;
  std::int64_t save_change(const DirectoryChange& change) override;
  void watch_state(const std::stop_token& stop, const StateCallback& callback) override;
  // Replaces the membership atomically, so that no node places accounts on a partial list.
  void save_members(const std::vector<ClusterNode>& members);

 private:
  DirectoryState decode_state(const EtcdSnapshot& snapshot);

  EtcdClient client_;
  std::vector<ClusterNode> default_members_;
  bool has_published_members_;
};

}  // namespace hst
