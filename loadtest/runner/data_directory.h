#pragma once

#include "loadtest/history/log_reader.h"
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
  std::filesystem::path get_host_samples_file() const;
  std::filesystem::path get_sync_probe_file() const;
  // Whether a log has copies on other nodes, so that the loss of a disk must lose no record.
  bool is_replicated() const { return cluster_.settings.replica_count > 1; }
  // The same cluster with the addresses and log directories of the clones. Requires a clone event.
  const ClusterConfig& get_clone_cluster() const { return clone_cluster_; }
  // Where retention moves the chunks of the log in `log_directory`. It counts as part of that disk.
  std::filesystem::path get_retention_directory(const std::filesystem::path& log_directory) const;
  // Deletes the disk of a stopped node or clone. Without replication, it is archived instead.
  void destroy_disk(const ClusterNode& node, std::size_t event_index) const;
  // The disk of `node`, and those that destroy_disk() has archived.
  std::vector<history::LogDisk> list_disks(const ClusterNode& node) const;
  // The earlier state of a delivery log, for the restart event with this index.
  std::filesystem::path get_log_snapshot(const std::string& node_name, std::size_t event_index) const;

  // Makes the nodes' handoff statistics and the host's samples so far survive a power loss.
  void sync_node_results() const;

 private:
  void acquire_lock();
  void create_cluster(const RunConfig& config);

  std::filesystem::path path_;
  OwnedDescriptor lock_;
  ClusterConfig cluster_;
  ClusterConfig clone_cluster_;
  bool is_resumed_ = false;
};

}  // namespace hst::runner
