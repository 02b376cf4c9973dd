#include "runtime/node_log.h"

#include <fmt/format.h>
#include <openssl/sha.h>

#include <algorithm>

#include "hst/log_origin.h"
#include "runtime/ring_worker.h"
#include "support/files.h"
#include "support/logging.h"
#include "support/units.h"

namespace hst::runtime {
namespace {

// Until it is committed, a record is also queued for each member and for the disk, so a backlog that is
// delivered at once takes several times its size. This sustains 1 Gbit/s with commits of 16 ms.
constexpr std::size_t kMaxUncommittedReplicatedSize = std::size_t{2} << 20;
// A drain starts at this much free space: a number of journal files, or a fraction of a small disk.
constexpr std::uint64_t kReservedFileCount = 16;
constexpr std::uint64_t kReservedCapacityPercent = 5;

}  // namespace

// The status secret is the one value that survives every rotation of credentials and differs between
// clusters.
std::string verify_log_owner(LogFileSystem& file_system, const ClusterNode& node,
                             const Secret& status_secret) {
  constexpr std::string_view kPrefix = "owner-";
  constexpr std::size_t kFingerprintSize = 8;
  std::array<std::uint8_t, SHA256_DIGEST_LENGTH> digest{};
  SHA256(status_secret.data(), status_secret.size(), digest.data());
  std::string expected_name =
      fmt::format("{}{:02x}", kPrefix, fmt::join(std::span(digest).first(kFingerprintSize), ""));
  if (std::error_code error; !is_directory(node.log_directory, error)) return expected_name;
  const std::vector<std::string> names = file_system.list_files();
  if (std::ranges::count(names, expected_name) > 0) {
    // Log groups name their members, so under another name this directory would never vote.
    const std::string stored_name = read_file(node.log_directory / expected_name);
    if (stored_name.empty() || stored_name == node.name) return expected_name;
    throw Error(
        ErrorKind::kStorage,
        fmt::format("log_directory {0} belongs to the node {1}, which cannot be renamed. Restore that name, "
                    "then add {2} with an empty directory, and drain and remove {1}",
                    file_system.get_path(), stored_name, node.name));
  }
  // Earlier releases wrote no such file. A longer name is the temporary file of an interrupted write.
  const bool has_other_owner = std::ranges::any_of(names, [&](const std::string& name) {
    return name.starts_with(kPrefix) && name.size() == expected_name.size();
  });
  const LogOrigin origin =
      has_other_owner ? LogOrigin::kForeign : determine_log_origin(file_system, status_secret);
  if (origin == LogOrigin::kForeign || origin == LogOrigin::kCopiesOnly) {
    throw Error(
        ErrorKind::kStorage,
        fmt::format("log_directory {0} {1} to another cluster or node: none of its logs was written with "
                    "{2}.status-secret. Give {2} its own directory or an empty one. If this is its own, "
                    "create the empty file {0}/{3}",
                    file_system.get_path(), origin == LogOrigin::kForeign ? "belongs" : "may belong",
                    node.name, expected_name));
  }
  if (origin == LogOrigin::kUnreplicated) {
    log_warning("adopting a log_directory that an earlier release wrote with one copy; it names no cluster",
                {{"path", file_system.get_path()}});
  }
  return expected_name;
}

decltype(DeliveryLogConfig::commit_worker_factory) make_commit_worker_factory(EventLoop& loop,
                                                                              LogFileSystem& file_system) {
  return [&](LogWorker::Step step) -> std::unique_ptr<CommitWorker> {
    try {
      return create_ring_worker(loop, file_system, std::move(step));
    } catch (const Error& error) {
      log_info("commits use a thread", {{"reason", error.what()}});
      return nullptr;
    }
  };
}

namespace {

ReplicatedLogConfig make_log_config(EventLoop& loop, const NodeSettings& settings, const std::string& name,
                                    const DirectoryState& directory, DirectoryWatcher& watcher,
                                    LogFileSystem& file_system) {
  const DeliveryLogConfig storage{.segment_size = settings.log_segment_size,
                                  .retention_size = settings.log_retention_size,
                                  .retention_age = settings.log_retention,
                                  .commit_worker_factory = make_commit_worker_factory(loop, file_system)};
  ReplicatedLogConfig config{.node_name = name,
                             .nodes = list_log_nodes(directory),
                             .replica_count = settings.replica_count,
                             .seal_timeout = settings.endpoint.liveness_timeout,
                             .repair_delay = settings.repair_delay,
                             .storage = storage,
                             .event_callback = [](Incarnation log, const std::string& text) {
                               log_info("replication",
                                        {{"log", fmt::format("{:016x}", log.get_value())}, {"detail", text}});
                             }};
  config.log_records = watcher.get_log_records();
  config.span_records = watcher.get_span_records();
  config.resume_timeout = settings.resume_timeout.value_or(2 * settings.endpoint.liveness_timeout);
  // Twice the time for which a client with the cluster's settings asks, in case it was paused.
  const Duration query_duration = std::max(settings.endpoint.final_offset_timeout, config.resume_timeout);
  config.answer_retention =
      std::max(config.answer_retention, 2 * (settings.endpoint.liveness_timeout + query_duration));
  return config;
}

}  // namespace

NodeLog::NodeLog(EventLoop& loop, const NodeSettings& settings, const ClusterNode& node,
                 const Secret& status_secret, const DirectoryState& directory, DirectoryWatcher& watcher,
                 std::unique_ptr<LogFileSystem> file_system)
    : file_system_(std::move(file_system)),
      owner_file_name_(verify_log_owner(*file_system_, node, status_secret)),
      log_(*file_system_, make_log_config(loop, settings, node.name, directory, watcher, *file_system_)) {
  if (!file_system_->find_inode(owner_file_name_) || read_file(node.log_directory / owner_file_name_).empty())
    write_file_atomically(node.log_directory / owner_file_name_, node.name);
  for (const std::string& warning : log_.get_recovery_warnings())
    log_warning("log recovery", {{"detail", warning}});
  std::error_code error;  // The capacity is then the largest value.
  reserved_size_ = std::min(kReservedFileCount * settings.log_segment_size,
                            space(node.log_directory, error).capacity / 100 * kReservedCapacityPercent);
}

void NodeLog::configure_server(ServerConfig& config) {
  config.replicated_log = &log_;
  config.endpoint.max_uncommitted_bytes = kMaxUncommittedReplicatedSize;
}

LogStatistics NodeLog::poll_statistics() {
  for (const Duration duration : log_.take_sync_durations()) sync_duration_.add_sample(duration);
  return log_.get_statistics();
}

void NodeLog::collect_metrics(MetricWriter& writer) {
  const LogStatistics statistics = poll_statistics();
  writer.write_histogram("hst_log_sync_duration_seconds", "Time of one group commit.", sync_duration_);
  writer.write_value("hst_log_current_sync_seconds", "How long the running commit has taken so far.",
                     to_seconds(statistics.current_sync_duration));
  writer.write_value("hst_log_size_bytes", "Size of the retained delivery log.", statistics.retained_size);
}

}  // namespace hst::runtime
