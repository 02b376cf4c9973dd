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
class DirectoryWatcher;
namespace controller {
struct Command;
struct StatusAnswer;
}  // namespace controller

inline constexpr Duration kDefaultReplyTimeout = std::chrono::seconds{2};

struct OperationResult {
  std::map<std::string, ControlReply::Body>
      replies;  // The latest of each node that has not failed, or only while it copied logs.
  std::map<std::string, std::string> failures;  // The reason of each unreachable or refusing node.
  Duration duration{};                          // Until the last reply.

  // For a drain, until the last connection had left. The rest of `duration` was spent on copying logs.
  Duration move_duration{};
  std::string directory_error;  // Why the controller has not recorded the operation's change, if it has not.

  // The sum of the MoveProgress replies.
  MoveProgress sum_progress() const;
};

struct DirectoryResult {
  std::string error;  // Empty if the change has committed.
  std::uint64_t override_count = 0;
  std::uint64_t revocation_count = 0;
  std::vector<std::string> unconfirmed_nodes;  // The members that may not have the change yet.
  std::vector<std::string> affected_nodes;     // They may have sessions of the accounts in its overrides.
  std::vector<std::string> revoked_nodes;      // The members that are known to have a revoked certificate.
};

// Contacts nodes in parallel and keeps its connections. Operations may overlap. Each runs its callback once,
// later, on the loop, unless this object is destroyed first. An unknown node name throws Error at once.
// A policy's rate is the total for all nodes.
class ClusterController {
 public:
  using NodeNames = std::vector<std::string>;
  using Callback = std::function<void(const OperationResult&)>;
  using DirectoryCallback = std::function<void(const DirectoryResult&)>;

  // A node or controller that sends no first reply within `reply_timeout` is unreachable. get_directory()
  // will have the override and the revocation of `account`, and of no other.
  ClusterController(EventLoop& loop, const ClusterConfig& cluster,
                    Duration reply_timeout = kDefaultReplyTimeout, const std::string& account = {});
  ~ClusterController();
  ClusterController(const ClusterController&) = delete;
  ClusterController& operator=(const ClusterController&) = delete;

  // Until the controller answers, it has only the cluster file's nodes. Later changes of the members apply
  // only in read_directory().
  const Directory& get_directory() const { return directory_; }
  // Runs the loop until the controller has answered. Returns why it has not, or an empty string. Throws Error
  // if the controller rejects the operator. Call it outside the loop's callbacks.
  std::string read_directory();
  // Of the active one. Empty while none is connected.
  std::string get_controller_name() const;
  bool is_removed_node(const std::string& name) const;
  NodeNames get_node_names(std::optional<NodeRole> role = {}) const;
  // `callback` receives the partial result of an operation that moves connections.
  void set_progress_callback(Callback callback) { progress_callback_ = std::move(callback); }
  // For one such object per machine. Operations then contact and report only `nodes`, which get their share
  // of a rate by node count. Directory changes are still saved in full.
  void restrict_to_nodes(const NodeNames& nodes) { scope_.emplace(nodes.begin(), nodes.end()); }
  // The other nodes' part of a later operation does not wait for `nodes`. They do theirs when they continue.
  void set_paused_nodes(const NodeNames& nodes) { paused_nodes_ = {nodes.begin(), nodes.end()}; }
  // Throws Error unless each of `nodes` is a member and has `role`.
  void check_nodes(const NodeNames& nodes, std::optional<NodeRole> role = {}) const;

  // Sends the same request to each of `nodes`, and leaves the directory unchanged.
  void send_request(const NodeNames& nodes, const ControlRequest::Body& request, const Callback& callback);
  // Gets a new NodeStatus of every member with one request to the controller. It contacts only the nodes that
  // do not answer through that, so it also works without one.
  void query_statuses(const Callback& callback);
  // Sets the drain marks and moves every connection away. Unless the nodes are to return with their logs
  // (`keeps_logs`), it also waits until other nodes have copies of those. That fails for a gateway with
  // replica_count = 1.
  void drain_nodes(const NodeNames& nodes, const MovePolicy& policy, const Callback& callback,
                   bool keeps_logs = false);
  // Clears the drain marks and moves the nodes' accounts back. The policy's targets default to `nodes`.
  void undrain_nodes(const NodeNames& nodes, const MovePolicy& policy, const Callback& callback);
  // Moves connections off `nodes`, and leaves the directory unchanged.
  void move_connections(const NodeNames& nodes, const MoveRequest& request, const Callback& callback);
  // Sets an override for `account`, and moves its connections from the other gateways.
  void move_account(const std::string& account, const std::string& gateway, Duration timeout,
                    const Callback& callback);
  // Moves every connection to its account's placement.
  void rebalance_connections(const RebalanceRequest& request, const Callback& callback);

  // The callbacks of the next six run when the connected nodes have applied the change, or after the reply
  // timeout. For a revocation, all members must have saved it.
  void update_directory(const DirectoryChange& change, const DirectoryCallback& callback);
  void clear_overrides(const DirectoryCallback& callback);
  // Does what the controller does to a gateway that cannot hand off. It has no effect on a draining one.
  void eject_gateway(const std::string& name, const DirectoryCallback& callback);
  // Replaces the members. A node that is neither drained nor in `lost_nodes` cannot be removed.
  void publish_nodes(const std::vector<ClusterNode>& nodes, const NodeNames& lost_nodes,
                     const DirectoryCallback& callback);
  // Removes `lost_nodes` without a drain, and keeps the other members of the controller's last update.
  void remove_lost_nodes(const NodeNames& lost_nodes, const DirectoryCallback& callback);
  // Makes a controller that waits for nodes do without `lost_nodes`. One of `status_secrets` must be its own.
  // With `trusts_views`, it accepts the waiting nodes' views although its record secret rejects them.
  void rebuild_store(const NodeNames& lost_nodes, const std::vector<Secret>& status_secrets,
                     bool trusts_views, const DirectoryCallback& callback);
  // Drops the connection to a node that is known to have exited. Its requests in progress fail.
  void disconnect_node(const std::string& name);
  // Runs the loop until every request has ended, and then disconnects. Call it outside the loop's callbacks.
  void close_connections();

 private:
  using RequestFactory = std::function<ControlRequest::Body(const std::string& name)>;

  struct StatusQuery {
    OperationResult result;
    std::set<std::string> awaited_nodes;
    TimePoint start_time;
    Callback callback;
    TimerId timer;
  };

  void handle_status_answer(const controller::StatusAnswer& answer);
  void set_query_timer(std::uint64_t id, Duration timeout);
  bool is_in_scope(const std::string& name) const { return !scope_ || scope_->contains(name); }
  NodeNames select_running_nodes(NodeNames nodes) const;
  std::size_t count_in_scope(const NodeNames& nodes) const;
  bool is_node_revoked(const std::string& name) const;
  void send_command(controller::Command command, const DirectoryCallback& callback);
  // Commits `change` and then calls `next_step`. If that fails, it reports the error to `callback` instead.
  void run_after_change(const DirectoryChange& change, const Callback& callback,
                        const std::function<void(const DirectoryResult&, const Callback&)>& next_step);
  // The controller refuses drain marks that leave no valid log group.
  void commit_drain_change(const DirectoryChange& change, const DirectoryCallback& callback);
  void start_drain(const NodeNames& nodes, const DrainRequest& request, bool keeps_logs,
                   const Callback& callback);
  // `start_callback` runs when each node that is not paused has sent a first reply or failed.
  void send_requests(const NodeNames& nodes, const RequestFactory& make_request, const Callback& callback,
                     const std::function<void()>& start_callback = {});
  template <typename Request>
  void send_paced_request(const NodeNames& nodes, const Request& request,
                          const ControlRequest::Body& count_request, const Callback& callback,
                          const std::function<void()>& start_callback = {});

  EventLoop& loop_;
  const Duration reply_timeout_;
  const bool has_log_groups_;
  Directory directory_;
  std::unique_ptr<DirectoryWatcher> watcher_;
  std::size_t pending_command_count_ = 0;
  std::shared_ptr<ControlClient> client_;  // Posted callbacks hold weak references, to detect destruction.
  std::optional<std::set<std::string>> scope_;
  std::set<std::string> paused_nodes_;
  Callback progress_callback_;
  std::map<std::uint64_t, StatusQuery> status_queries_;
  std::uint64_t last_query_id_ = 0;
};

}  // namespace hst
