#pragma once

#include "cluster/control_client.h"
#include "cluster/directory_reports.h"
#include "cluster/directory_watcher.h"
#include "cluster/revocation_votes.h"
#include "cluster/start_history.h"

namespace hst {

// Copies the revocations that a node has lost or missed from other nodes, at its start and then periodically.
// A consumer, whose `node_name` is empty, copies only those of keys. A node without etcd also copies the
// unrevokes and overrides of the commands that it has missed. If it has lost its saved view, it copies the
// drain marks, the other overrides and what commands have lifted, once.
class RevocationPoller {
 public:
  // `directory` and `credentials`, which are the current ones, must outlive this object. `start_callback`
  // runs after each result in `directory`, until its argument says that the node may serve clients.
  RevocationPoller(EventLoop& loop, const ClusterConfig& cluster, std::string node_name,
                   DirectoryWatcher& directory, const std::shared_ptr<const Credentials>& credentials,
                   std::function<void(bool is_ready)> start_callback);
  ~RevocationPoller() { loop_.cancel_timer(timer_); }

  // For ServerConfig::revocation_list_callback.
  void amend_list(const RevocationsRequest& request, RevocationList& list) const;
  // Whether the node has waited too long for a list that is likely to exist, and may revoke a peer.
  bool refuses_peers() const { return refuses_peers_; }
  // Why a node that is not ready waits.
  std::string_view describe_wait() const;
  // Call it for each change of an operator, which other nodes may receive later.
  void handle_change(const DirectoryChange& change);

 private:
  std::vector<const ClusterNode*> select_peers() const;
  void start_round();
  void handle_reply(const std::string& name, const ControlReply::Body& reply);
  bool has_own_list() const { return is_complete_ && !node_name_.empty(); }
  // Whether most voters have `entries`, so that the missing replies cannot change the result.
  bool has_majority(const std::vector<std::string>& entries) const;
  bool is_conclusive() const;
  // Why an empty list may be wrong even if no member has another, or an empty string.
  std::string_view find_empty_list_problem() const;
  // Whether this is likely the cluster's first start, or a peer serves and so has found that it was.
  bool may_be_new() const;
  bool waits_for_earlier_release() const;
  // Whether most nodes run, and none of them has or withholds a list.
  bool is_new_cluster() const;
  std::size_t count_running_peers(bool is_earlier) const;
  void add_missing_placement(DirectoryChange& change) const;
  void copy_revocations();
  void update_readiness();
  void apply_votes();
  void finish_round();

  EventLoop& loop_;
  const std::string node_name_;
  DirectoryWatcher& directory_;
  const std::shared_ptr<const Credentials>& credentials_;
  const std::function<void(bool)> start_callback_;
  ControlClient client_;
  TimerId timer_;
  Duration retry_interval_;
  const StartHistory history_;
  // Whether an upgrade from an earlier release can leave a node without any file, or etcd has the list.
  const bool may_ignore_earlier_release_;
  const bool copies_overrides_;
  bool is_complete_;
  bool is_ready_ = false;
  bool refuses_peers_ = false;
  const TimePoint creation_time_ = read_clock();
  // Whether a peer has served clients without a list to supply, so that sampling may never find one.
  bool has_peer_without_list_ = false;
  bool has_serving_peer_ = false;
  const bool copies_placement_;
  std::map<std::string, TimePoint> unrevoke_times_;
  // Of the current round.
  TimePoint start_time_;
  std::vector<std::string> peer_names_;
  bool asks_all_members_ = false;
  std::size_t reply_count_ = 0;  // Failures included.
  DirectoryReports reports_;
  RevocationVotes votes_;
};

}  // namespace hst
