#pragma once

#include "cluster/member_address_filter.h"
#include "hst/cluster_controller.h"
#include "hst/directory_store.h"

namespace hst {

// The directory store for `hst ctl` and the feed, which keep no copy of it and must not trust a revoked node.
// If the store is unavailable at the start, the first state is the cluster file's membership with the revoked
// keys that the nodes report. Without a majority of the nodes there is no state.
// The members in etcd pass a MemberAddressFilter.
class OperatorStore final : public DirectoryStore {
 public:
  explicit OperatorStore(const ClusterConfig& cluster, Duration reply_timeout = kDefaultReplyTimeout)
      : cluster_(cluster), reply_timeout_(reply_timeout), store_(open_directory_store(cluster)) {}

  DirectoryState load_state() override;
  std::int64_t save_change(const DirectoryChange& change) override { return store_->save_change(change); }
  void watch_state(const std::stop_token& stop, const StateCallback& callback) override;

 private:
  DirectoryState filter_addresses(DirectoryState state);

  const ClusterConfig cluster_;
  const Duration reply_timeout_;
  const std::unique_ptr<DirectoryStore> store_;
  MemberAddressFilter address_filter_{cluster_.nodes};
};

}  // namespace hst
