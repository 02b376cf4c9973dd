#pragma once

#include "metadata/memory_database.h"
#include "sim/controller/programs.h"
#include "sim/simulator/simulation.h"

namespace hst::sim {

// Controllers with one store, nodes that only follow the directory, and an operator.
class ControlPlane {
 public:
  struct Config {
    std::size_t controller_count = 1;
    std::size_t node_count = 3;
    std::size_t domain_count = 3;  // Node i is in domain i % domain_count.
    bool is_store_initialized = true;
    Duration store_delay = 1ms;
    Duration disk_delay = 1ms;
    // Runs after a node, given by its index, has applied an update.
    std::function<void(std::size_t, const ClientProgram&)> apply_callback;
    controller::CursorSummary operator_cursor;
  };

  // Starts every process. Requires a simulation without hosts.
  ControlPlane(Simulation& simulation, Config config);
  // Ends all processes, which refer to the disks.
  ~ControlPlane();
  ControlPlane(const ControlPlane&) = delete;
  ControlPlane& operator=(const ControlPlane&) = delete;

  std::span<Host* const> get_nodes() const {
    return std::span{simulation_.get_servers()}.first(config_.node_count);
  }
  std::span<Host* const> get_controllers() const {
    return std::span{simulation_.get_servers()}.subspan(config_.node_count);
  }
  Host& get_operator() { return *operator_; }
  // Null if none is.
  Host* find_active_controller() const;
  // Assign a copy for an old disk, or {} for an empty one.
  MemoryDatabase& get_store() { return store_; }
  MemoryDatabase& get_disk(std::size_t node) { return disks_.at(node); }
  // For the controllers that start from now on.
  void set_store_delay(Duration delay) { config_.store_delay = delay; }
  // The nodes of the controllers' cluster file.
  const std::vector<ClusterNode>& get_members() const { return members_; }
  // Null while the node is down, or waits for its fresh read.
  const DirectoryState* find_directory(std::size_t node) const;
  // The records in the store.
  controller::View read_store() const;
  // Whether every node serves with the store's records, and has saved them.
  bool have_nodes_converged();

  // `callback` runs for each result.
  void send_command(controller::Command command, Duration timeout,
                    controller::ControllerClient::ResultCallback callback);
  // Runs the simulation until the last result.
  controller::CommandResult run_command(controller::Command command, Duration timeout = 2s);

 private:
  void list_hosts();
  std::unique_ptr<Program> start_program(Process& process, EndpointConfig endpoint);

  Simulation& simulation_;
  Config config_;
  MemoryDatabase store_;
  std::vector<MemoryDatabase> disks_;
  std::vector<ClusterNode> members_;
  std::vector<controller::ControllerAddress> addresses_;
  Host* operator_ = nullptr;
};

}  // namespace hst::sim
