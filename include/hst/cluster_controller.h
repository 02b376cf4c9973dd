// Operations on a whole cluster, for `hst ctl` and the scenario runner.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "hst/cluster_file.h"
#include "hst/control.h"
#include "hst/event_loop.h"

namespace hst {

class ControlClient;
class DirectoryReports;
class DirectoryStore;

inline constexpr Duration kDefaultReplyTimeout = std::chrono::seconds{2};

struct OperationResult {
  std::map<std::string, ControlReply::Body>
      replies;  // The latest of each node that has not failed, or only while it copied logs.
  std::map<std::string, std::string> failures;  // The reason of each unreachable or refusing node.
  Duration duration{};                          // Until the last reply.

  // For a drain, until the last connection had left. The rest of `duration` was spent on copying logs.
  Duration move_duration{};

  // The sum of the MoveProgress replies.
  MoveProgress sum_progress() const;
};

// Contacts nodes in parallel and keeps its connections. Operations may overlap. Each runs its callback once,
// later, on the loop, unless the controller is destroyed first. An unknown node name throws Error at once.
// A policy's rate is the total for all nodes.
class ClusterController {
 public:
  using NodeNames = std::vector<std::string>;
  using Callback = std::function<void(const OperationResult&)>;

  // A node that sends no first reply within `reply_timeout` is unreachable.
  ClusterController(EventLoop& loop, const ClusterConfig& cluster,
                    Duration reply_timeout = kDefaultReplyTimeout);
  ~ClusterController();
  ClusterController(const ClusterController&) = delete;
  ClusterController& operator=(const ClusterController&) = delete;

  const Directory& get_directory() const { return directory_; }
  // Throws Error if etcd was unavailable, so that get_directory() lacks the marks, overrides and accounts.
  void require_stored_directory() const;
  // Without etcd, this machine's directory file may be stale or absent. The first call then asks all nodes
  // for their revoked keys, and with `lists_directory` for everything else too. It does not wait.
  void request_directory_reports(bool lists_directory);
  // Runs the loop until those reports are decisive, and merges them into get_directory(). Call it outside the
  // loop's callbacks.
  void merge_directory_reports();
  // Runs the loop until the nodes have answered all changes, and then reads the drain marks again, from etcd
  // or from the nodes. Of two controllers that each set marks and then call this, at least one sees both.
  void reload_drain_marks();
  // The accounts that have an override in get_directory() or in any of the reports.
  std::set<std::string> list_overridden_accounts() const;
  // Replaces the replies of the nodes whose certificates are revoked by failures.
  void discard_revoked_replies(OperationResult& result) const;
  NodeNames get_node_names(std::optional<NodeRole> role = {}) const;
  // `callback` receives the partial result of an operation that moves connections.
  void set_progress_callback(Callback callback) { progress_callback_ = std::move(callback); }
  // For one controller per machine. Operations then contact and report only `nodes`, which get their share of
  // a rate by node count. Directory changes are still saved in full.
  void restrict_to_nodes(const NodeNames& nodes) { scope_.emplace(nodes.begin(), nodes.end()); }
  // The other nodes' part of a later operation does not wait for `nodes`. They do theirs when they continue.
  void set_paused_nodes(const NodeNames& nodes) { paused_nodes_ = {nodes.begin(), nodes.end()}; }
  // Throws Error unless each of `nodes` is a member and has `role`.
  void check_nodes(const NodeNames& nodes, std::optional<NodeRole> role = {}) const;

  // Sends the same request to each of `nodes`, and leaves the directory unchanged.
  void send_request(const NodeNames& nodes, const ControlRequest::Body& request, const Callback& callback);
  // Sets the drain marks and moves every connection away. Unless the nodes are to return with their logs
  // (`keeps_logs`), it also waits until other nodes have copies of those. That fails for a gateway with
  // replica_count = 1. See DrainRequest for `waits_for_resumes`.
  void drain_nodes(const NodeNames& nodes, const MovePolicy& policy, const Callback& callback,
                   bool keeps_logs = false, bool waits_for_resumes = true);
  // Clears the drain marks and moves the nodes' accounts back. The policy's targets default to `nodes`.
  void undrain_nodes(const NodeNames& nodes, const MovePolicy& policy, const Callback& callback);
  // Moves connections off `nodes`, and leaves the directory unchanged.
  void move_connections(const NodeNames& nodes, const MoveRequest& request, const Callback& callback);
  // Sets an override for `account`, and moves its connections from the other gateways.
  void move_account(const std::string& account, const std::string& gateway, Duration timeout,
                    const Callback& callback);
  // Moves every connection to its account's placement.
  void rebalance_connections(const RebalanceRequest& request, const Callback& callback);

  // Saves `change`, which blocks, and sends it to every node ahead of later requests, because a node may not
  // share the store. If the store fails, it logs an error and still sends the change. Returns `change` with
  // its revision.
  DirectoryChange update_directory(const DirectoryChange& change);
  // Sets the drain marks of the nodes that have the key of `identity` in their chain, and returns their
  // names. A node that no request has reached counts if `identity` has its name.
  NodeNames mark_certificate_users(const PeerIdentity& identity);
  // The reached nodes of earlier releases, which ignore the revocation of an authority.
  NodeNames list_outdated_nodes() const;
  // Whether the store or a reachable node failed to save a change. Final after close_connections().
  bool has_unsaved_change() const { return has_unsaved_change_; }
  // Drops the connection to a node that is known to have exited. Its requests in progress fail.
  void disconnect_node(const std::string& name);
  // Runs the loop until every request has ended, and then disconnects. Call it outside the loop's callbacks.
  void close_connections();

 private:
  struct DrainProgress {
    bool are_requests_sent = false;
    bool are_marks_saved = false;
  };
  using RequestFactory = std::function<ControlRequest::Body(const std::string& name)>;

  bool is_in_scope(const std::string& name) const { return !scope_ || scope_->contains(name); }
  NodeNames select_running_nodes(NodeNames nodes) const;
  std::size_t count_in_scope(const NodeNames& nodes) const;
  bool is_node_revoked(const std::string& name) const;
  // Sends `change` to each of `nodes` now and periodically, until `progress` says that the store has it.
  void repeat_unsaved_marks(const NodeNames& nodes, const DirectoryChange& change,
                            const std::shared_ptr<const DrainProgress>& progress);
  void send_change(const std::string& name, const DirectoryChange& change);
  // `start_callback` runs when each node that is not paused has sent a first reply or failed.
  void send_requests(const NodeNames& nodes, const RequestFactory& make_request, const Callback& callback,
                     const std::function<void()>& start_callback = {});
  template <typename Request>
  void send_paced_request(
      const NodeNames& nodes, const Request& request, const ControlRequest::Body& count_request,
      const Callback& callback, const std::function<void()>& start_callback = {},
      const std::function<void()>& send_callback = [] {});

  EventLoop& loop_;
  std::unique_ptr<DirectoryStore> store_;
  Directory directory_;
  bool has_stored_directory_;
  const bool uses_etcd_;
  std::unique_ptr<DirectoryReports> reports_;  // Null before request_directory_reports().
  std::size_t pending_report_count_ = 0;
  bool lists_directory_ = false;           // Until the reports are merged.
  std::shared_ptr<ControlClient> client_;  // Posted callbacks hold weak references, to detect destruction.
  std::optional<std::set<std::string>> scope_;
  std::set<std::string> paused_nodes_;
  Callback progress_callback_;
  bool has_unsaved_change_ = false;
};

// Writes the node list of `cluster` to its etcd, and the revocations of the running nodes that etcd lacks.
// Throws Error.
void publish_members(const ClusterConfig& cluster);

}  // namespace hst
