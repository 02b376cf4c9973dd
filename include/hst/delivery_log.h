// The durable record of what a server consumed. docs/internals/delivery-log.md describes the format and
// recovery.
#pragma once

#include <memory>
#include <string>

#include "hst/delivery_store.h"
#include "hst/types.h"

namespace hst {

class CommitWorker;
class LogFileSystem;
// The committed records that a node holds, as a server's feed service reads them.
class LogSource;

struct DeliveryLogConfig {
  // The journal's files start small and grow to this size: 4 KiB to 1 GiB. A chunk has at most about this
  // size.
  std::uint64_t segment_size = std::uint64_t{16} << 20;
  // The oldest chunk is removed while get_retained_size() exceeds `retention_size` bytes, or its last commit
  // is older than `retention_age`. Retention also runs while the log is idle.
  std::uint64_t retention_size = UINT64_MAX;
  Duration retention_age = Duration::max();
  // If set, retention moves chunks into this directory. It must be on the log's file system and belong to
  // this log alone. Replay of make_posix_file_system(directory, archive_directory) reads both. A custom
  // LogFileSystem decides this itself.
  std::string archive_directory;
  // A start reads only the newest chunks that add up to this size, which bounds its duration. For
  // find_delivery() the older ones count as expired; replay still returns them.
  std::uint64_t recovery_size = std::uint64_t{2} << 30;
  // Creates the worker that commits, from its LogWorker::Step. If it is empty or returns null, that is a
  // worker of the file system.
  std::function<std::unique_ptr<CommitWorker>(std::function<Duration()>)> commit_worker_factory;
};

struct LogStatistics {
  std::uint64_t sync_count = 0;
  Duration current_sync_duration{};  // How long the running commit has taken so far. Zero if there is none.
  std::uint64_t retained_size = 0;   // Of the journal, the chunks and the space for the index file, in bytes.
  std::uint64_t available_size = 0;  // The free bytes of the file system, measured once per second.
};

// Not thread-safe. Workers make all disk calls, so only the constructor, the destructor, flush_records() and
// close() wait. Storage failures throw Error with ErrorKind::kStorage and are fatal: every later commit
// throws too.
class DeliveryLog final : public DeliveryStore {
 public:
  // Creates and locks `directory`, recovers the earlier incarnations and makes a new one durable. Damage to
  // existing files is not an error: see get_recovery_warnings().
  explicit DeliveryLog(const std::string& directory, const DeliveryLogConfig& config = {});
  // `file_system` must outlive the log.
  explicit DeliveryLog(LogFileSystem& file_system, const DeliveryLogConfig& config = {});
  // Discards uncommitted records, as a crash does.
  ~DeliveryLog() override;

  // Submits the open batch, and waits until every record is durable. An Endpoint never needs it.
  void flush_records();
  // Commits, and records that the incarnation has ended, so that a copy of the directory can answer for it.
  // Optional. Nothing can be appended afterwards.
  void close();

  bool has_uncommitted_records() const;
  LogStatistics get_statistics() const;
  std::uint64_t get_retained_size() const { return get_statistics().retained_size; }
  // The durations of the commits since the previous call, or of the first 8,192 of them.
  std::vector<Duration> take_sync_durations();
  // For the operator: why an earlier incarnation is answered with kUnknown. Empty after an ordinary crash.
  const std::vector<std::string>& get_recovery_warnings() const;

  Incarnation get_incarnation() const override;
  void append_record(const DeliveryRecord& record) override;
  std::uint64_t submit_batch() override;
  std::uint64_t poll_committed_position() override;
  void set_commit_callback(std::function<void()> callback) override;
  DeliveryAnswer find_delivery(const OwnershipId& ownership, ObservedPositions positions) override;

 private:
  class Implementation;
  std::unique_ptr<LogFileSystem> owned_file_system_;
  std::unique_ptr<Implementation> implementation_;
};

// `payload` and `node_name` are valid during the callback.
struct ReplayedRecord : DeliveryRecord {
  Incarnation incarnation;
  std::chrono::time_point<std::chrono::system_clock, Duration> commit_time;
  std::string_view node_name;     // Of the node that delivered the bytes. Empty for a DeliveryLog.
  std::uint64_t generation = 0;   // Of the record's log. Zero without replication.
  std::uint64_t entry_index = 0;  // In the log, of the entry or batch that has the record.
};
using ReplayCallback = std::function<void(const ReplayedRecord&)>;

struct ReplaySummary {
  std::uint64_t record_count = 0;
  // The directory has a log that its node wrote. An erased one has none until that node has joined a log
  // group.
  bool has_own_log = false;
  bool is_prefix_removed = false;  // Retention has removed the oldest chunks.
  // One message for each corrupt or missing range. Replay continues after it. A torn tail is not damage.
  std::vector<std::string> damage;
  // One message for each log that may have committed records after the last one replayed: the directory is a
  // copy or was restored, or its writer ended before it learned whether the log's last entries committed.
  std::vector<std::string> uncertain_ends;
  // Circumstances in which later records can exist elsewhere, although nothing indicates that they do.
  std::vector<std::string> warnings;
  // Those of which it has found an entry or a running writer. The messages say nothing of any other log.
  std::vector<Incarnation> logs;
};

// Calls `callback` for every retained, committed record that the directory's node delivered itself, in append
// order. It changes nothing and takes no lock, so a node may be writing to `directory`.
ReplaySummary replay_delivery_log(const std::string& directory, const ReplayCallback& callback);
ReplaySummary replay_delivery_log(LogFileSystem& file_system, const ReplayCallback& callback);

// Calls `callback` once for every committed record of which any of the directories holds a copy, whichever
// node delivered it. Each log's records are consecutive and in append order.
ReplaySummary replay_cluster_logs(const std::vector<std::string>& directories,
                                  const ReplayCallback& callback);
ReplaySummary replay_cluster_logs(const std::vector<LogFileSystem*>& file_systems,
                                  const ReplayCallback& callback);

}  // namespace hst
