#pragma once

#include "hst/cluster_controller.h"

namespace hst {

// A ClusterController on a loop of its own. Each call returns when its operation has ended.
class BlockingClient {
 public:
  using Callback = ClusterController::Callback;
  using DirectoryCallback = ClusterController::DirectoryCallback;
  using NodeNames = ClusterController::NodeNames;

  // The arguments are those of ClusterController.
  BlockingClient(ClusterConfig cluster, Duration reply_timeout, const std::string& account)
      : cluster_(std::move(cluster)), controller_(loop_, cluster_, reply_timeout, account) {}
  ~BlockingClient() { controller_.close_connections(); }
  BlockingClient(const BlockingClient&) = delete;
  BlockingClient& operator=(const BlockingClient&) = delete;

  const ClusterConfig& get_cluster() const { return cluster_; }
  ClusterController& get_controller() { return controller_; }

  // For the commands that must work while no controller is active.
  void try_read_directory();
  // The next three throw Error unless the controller answers, and accepts the command.
  void require_directory();
  DirectoryResult run_command(const std::function<void(const DirectoryCallback&)>& start_command);
  DirectoryResult update_directory(const DirectoryChange& change);

  OperationResult run_operation(const std::function<void(const Callback&)>& start_operation);
  OperationResult query_nodes(const NodeNames& nodes, const ControlRequest::Body& request);
  OperationResult query_statuses();
  // Calls `find_problem` periodically until it returns an empty string. Throws Error with its last result
  // after `timeout`.
  void wait_until_solved(Duration timeout, const std::function<std::string()>& find_problem);

 protected:
  const ClusterConfig cluster_;
  EventLoop loop_;
  ClusterController controller_;
};

}  // namespace hst
