#pragma once

#include "cluster/directory_watcher.h"
#include "hst/replicated_log.h"
#include "hst/runtime.h"

namespace hst::runtime {

// Throws Error if a node with another `status_secret` or name has written the log_directory of `node`.
// Returns the name of the file that marks its directories.
std::string verify_log_owner(LogFileSystem& file_system, const ClusterNode& node,
                             const Secret& status_secret);

// Its workers use io_uring. If the kernel refuses that, it returns null, so that commits use a thread.
decltype(DeliveryLogConfig::commit_worker_factory) make_commit_worker_factory(EventLoop& loop,
                                                                              LogFileSystem& file_system);

// The log in a node's log_directory. With a replica_count of 1, its group has one member.
class NodeLog {
 public:
  // Recovers the log, which waits for the disk. Throws Error, also if a node with another `status_secret` has
  // written the directory.
  NodeLog(EventLoop& loop, const NodeSettings& settings, const ClusterNode& node, const Secret& status_secret,
          const DirectoryState& directory, DirectoryWatcher& watcher,
          std::unique_ptr<LogFileSystem> file_system);

  void configure_server(ServerConfig& config);
  // Call it periodically, because the log keeps a bounded number of sync durations.
  LogStatistics poll_statistics();
  // The free space below which the node should drain, before a commit fails.
  std::uint64_t get_reserved_size() const { return reserved_size_; }
  void collect_metrics(MetricWriter& writer);
  std::optional<std::string> get_disk_failure() const { return log_.get_disk_failure(); }
  bool needs_restart() const { return log_.needs_restart(); }
  bool is_removal_unsafe() const { return log_.is_removal_unsafe(); }
  // Waits for the disk.
  void close_log() { log_.close_storage(); }

 private:
  std::unique_ptr<LogFileSystem> file_system_;
  const std::string owner_file_name_;
  ReplicatedLog log_;
  std::uint64_t reserved_size_ = 0;
  DurationHistogram sync_duration_;
};

}  // namespace hst::runtime
