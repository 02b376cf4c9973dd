// The cluster of an example's cluster.toml, on free ports and in a temporary directory.
#pragma once

#include <map>

#include "hst/cluster_file.h"
#include "support/port_reservation.h"
#include "tests/support/program.h"

namespace hst {

// Every function throws Error if a command fails or a timeout expires. Destruction kills the processes.
class ExampleCluster {
 public:
  // Starts nothing. `node_program` is the executable that the cluster file names.
  ExampleCluster(const std::filesystem::path& example_directory, const std::filesystem::path& node_program);
  // Prints the end of each process's stderr if the test has failed.
  ~ExampleCluster();

  const TemporaryDirectory& get_directory() const { return directory_; }
  const ClusterConfig& get_config() const { return config_; }
  SocketAddress reserve_address() { return ports_.reserve_address(); }
  RunningProgram& get_process(const std::string& name) { return processes_.at(name); }
  // Replaces a part of the cluster file.
  void replace_setting(const std::string& old_text, const std::string& new_text);

  // Runs `hst ARGUMENTS --cluster FILE`, and returns its stdout.
  std::string run_command(std::vector<std::string> arguments, std::string_view input = {}) const;
  // Waits for the process's first output.
  void start_process(const std::string& name, const std::vector<std::string>& arguments,
                     const std::string& executable = HST_PROGRAM_PATH, std::string_view input = {});
  // Sends SIGKILL, and waits for the exit.
  void kill_process(const std::string& name);

  // Starts `hst proxy`, which drops the fraction `loss` of the datagrams on every link, the controller and
  // all nodes.
  void start_cluster(double loss);
  void start_nodes(const std::vector<ClusterNode>& nodes);
  // Sends SIGTERM, requires exit status 0, and starts the node again.
  void restart_node(const std::string& name);
  // Sends SIGKILL, and deletes the node's log directory.
  void destroy_node(const std::string& name);
  // Waits until every node is reachable and every log has all its copies.
  void wait_for_replication() const;
  // The gateway that owns the one connection of `account`.
  std::string find_owner(const std::string& account) const;

 private:
  void wait_for_output(const std::string& name);

  TemporaryDirectory directory_;
  PortReservation ports_;
  std::filesystem::path node_program_;
  ClusterConfig config_;
  std::map<std::string, RunningProgram> processes_;
  std::map<std::string, std::string> errors_;  // By name, the stderr of the processes that have ended.
};

// The number of nodes that a test destroys: HST_KILL_COUNT, or by default 3.
std::size_t get_kill_count();
// The number of times that `part` occurs in `text`.
std::size_t count_occurrences(std::string_view text, std::string_view part);

}  // namespace hst
