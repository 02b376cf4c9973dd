// Operations on a whole cluster, for `hst ctl` and the scenario runner.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "apps/control/protocol.h"
#include "apps/directory/directory_store.h"
#include "hst/event_loop.h"

namespace hst {

class ControlClient;

inline constexpr Duration kDefaultReplyTimeout = std::chrono::seconds{2};

struct OperationResult {
  std::map<std::string, ControlReply::Body> replies;  // The latest of each node that has not failed.
  std::map<std::string, std::string> failures;        // The reason of each unreachable or refusing node.
  Duration duration{};                                // Until the last reply.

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

  const Placement& get_placement() const { return placement_; }
  NodeNames get_node_names(std::optional<NodeRole> role = {}) const;
  // `callback` receives the partial result of an operation that moves connections.
  void set_progress_callback(Callback callback) { progress_callback_ = std::move(callback); }

  // Sends the same request to each of `nodes`: status, locate, refuse_handoffs or pause_reader.
  void send_request(const NodeNames& nodes, const ControlRequest::Body& request, Callback callback);
  // Sets the drain marks and moves every connection away.
  void drain_nodes(const NodeNames& nodes, const MovePolicy& policy, Callback callback);
  // Clears the drain marks and moves the nodes' accounts back. The policy's targets default to `nodes`.
  void undrain_nodes(const NodeNames& nodes, const MovePolicy& policy, Callback callback);
  // Moves connections off `nodes`, and leaves the directory unchanged.
  void move_connections(const NodeNames& nodes, const MoveRequest& request, Callback callback);
  // Sets an override for each account, and moves its connections to that gateway.
  void move_accounts(const std::map<std::string, std::string>& gateway_by_account, const MovePolicy& policy,
                     Callback callback);
  // Moves every connection to its account's placement.
  void rebalance_connections(const RebalanceRequest& request, Callback callback);
  // Saves `change` and also sends it to every node, because a node may not share the store.
  void update_directory(const DirectoryChange& change, Callback callback);
  // Drops the connection to a node that is known to have exited. Its requests in progress fail.
  void disconnect_node(const std::string& name);

 private:
  EventLoop& loop_;
  std::unique_ptr<DirectoryStore> store_;
  Placement placement_;
  std::unique_ptr<ControlClient> client_;
  Callback progress_callback_;
};

}  // namespace hst
