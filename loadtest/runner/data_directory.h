#pragma once

#include "loadtest/runner/run_config.h"
#include "support/files.h"

namespace hst::runner {

// Everything that one host's processes need and write, except the results. It is locked while this object
// exists. The files of an earlier run are replaced, unless it is the same run, which then resumes.
class DataDirectory {
 public:
  // Throws Error rather than replace a file that no run created.
  explicit DataDirectory(const RunConfig& config);

  bool is_resumed() const { return is_resumed_; }
  const ClusterConfig& get_cluster() const { return cluster_; }
  // A copy, so that every process reads the same scenario even if the original is edited.
  std::filesystem::path get_scenario_file() const;
  std::filesystem::path get_process_log(const std::string& process_name) const;
  std::filesystem::path get_node_results_file(const std::string& node_name) const;
  std::filesystem::path get_trace_file(const std::string& node_name) const;
  // Each subdirectory is a delivery log with records that retention or a disk fault took from the node.
  std::filesystem::path get_log_archive_root(const std::string& node_name) const;
  // The directories that together hold every record that `node` has logged.
  std::vector<std::filesystem::path> list_delivery_logs(const ClusterNode& node) const;
  // The earlier state of a delivery log, for the restart event with this index.
  std::filesystem::path get_log_snapshot(const std::string& node_name, std::size_t event_index) const;

  // Makes the nodes' handoff statistics so far survive a power loss.
  void sync_node_results() const;

 private:
  void acquire_lock();
  void create_cluster(const RunConfig& config);

  std::filesystem::path path_;
  OwnedDescriptor lock_;
  ClusterConfig cluster_;
  bool is_resumed_ = false;
};

}  // namespace hst::runner
