// One incarnation's sequence of batches in a directory, on which DeliveryLog and GroupStorage build.
#pragma once

#include "storage/batch_queue.h"
#include "storage/compactor.h"
#include "storage/log_recovery.h"
#include "storage/log_source.h"
#include "storage/scrubber.h"

namespace hst::storage {

// One thread calls it. The sync worker commits the batches. The maintenance worker prepares segments, applies
// retention and measures the free space, none of which may delay a commit. The compaction worker rewrites and
// verifies old segments.
class PhysicalLog {
 public:
  // Locks and recovers the directory, and commits the start of a new incarnation. That is replicated if, and
  // only if, `cache` is set.
  PhysicalLog(LogFileSystem& file_system, const DeliveryLogConfig& config, const EntryCache* cache);

  Incarnation get_incarnation() const { return incarnation_; }
  std::uint64_t get_max_segment_size() const { return max_segment_size_; }
  const std::vector<std::string>& get_recovery_warnings() const { return recovered_.warnings; }
  const DiskHistory& get_disk_history() const { return recovered_.history; }
  std::vector<RecoveredGeneration> take_recovered_generations() {
    return std::exchange(recovered_.generations, {});
  }

  // Empties `buffer`. Returns the durable position from which on its content is durable.
  std::uint64_t submit_batch(BatchKind kind, BatchBuffer& buffer, Urgency urgency);
  // Waits until all submitted batches are durable, or the log has failed.
  void flush_batches();
  std::uint64_t get_durable_position() const { return durable_position_; }
  std::optional<RunningCommit> find_running_commit() const;
  std::uint64_t get_queued_size() const { return queue_.get_size(); }
  void set_progress_callback(std::function<void()> callback);
  // Calls that callback. Any thread may call it.
  void report_progress();

  // The kernel reports a write-back error once, so a retried sync could succeed without storing anything. The
  // first failure therefore ends all writing.
  void record_failure(std::string message);
  std::optional<std::string> get_failure() const {
    return has_failed_ ? std::optional(failure_) : std::nullopt;
  }
  bool has_failed() const { return has_failed_; }
  void throw_if_failed() const;

  // The indexes of the incarnations without replication, after removing what has expired from them.
  std::map<Incarnation, DeliveryIndex>& update_indexes();
  DeliveryAnswer find_delivery(const OwnershipId& ownership, DeliveryStore::ObservedPositions positions);
  // Counts `size` bytes against retention_size. Returns whether retention has freed them.
  bool reserve_index_space(std::uint64_t size);
  // Whether the log exceeds retention_size.
  bool has_excess_segments() const { return retention_.has_excess_segments(); }
  void set_snapshot_size(GenerationId id, std::uint64_t size) { retention_.set_snapshot_size(id, size); }
  // The open generations that keep retention from removing a segment, once for each segment, and those that
  // have entries in a deleted segment.
  std::vector<GenerationId> take_rewrite_requests() { return rewrite_requests_.take_values(); }

  LogStatistics get_statistics() const;
  std::vector<Duration> take_sync_durations() { return sync_durations_.take_values(); }
  SystemTime get_expiry_time() const { return retention_.get_expiry_time(); }
  std::uint64_t get_last_aged_number() const { return retention_.get_last_aged_number(); }
  std::uint64_t get_last_twice_aged_number() const { return retention_.get_last_twice_aged_number(); }
  Catalog& get_catalog() { return catalog_; }
  LogSource& get_source() { return source_; }

 private:
  // They wake each other, so all stop before any is destroyed.
  struct Workers {
    ~Workers();
    std::unique_ptr<LogWorker> sync;
    std::unique_ptr<LogWorker> maintenance;
    std::unique_ptr<LogWorker> compaction;
  };

  LogWorker::Step bind_step(Duration (PhysicalLog::*step)());
  std::unique_ptr<LogWorker> create_sync_worker(const DeliveryLogConfig& config);
  void start_incarnation();
  void free_space_for_start();
  Duration run_sync_step();
  void finish_commit();
  Duration run_maintenance_step();
  Duration run_compaction_step();
  void apply_retention();
  bool advance_shrinking();

  LogFileSystem& file_system_;
  const std::uint64_t max_segment_size_;
  const BatchKind data_kind_;
  const std::unique_ptr<LogFile> directory_lock_;
  const Incarnation incarnation_;
  Catalog catalog_;
  RecoveredLog recovered_;
  Retention retention_;
  SegmentPreparer preparer_;
  BatchQueue queue_;

  // The sync worker's own.
  SegmentWriter writer_;
  std::optional<PendingBatch> current_batch_;
  // The maintenance worker's own.
  std::uint64_t blocked_segment_number_ = 0;
  std::vector<SegmentSummary> shrinkable_segments_;  // They wait until `expiry_position_` is durable.
  std::atomic<std::uint64_t> expiry_position_ = 0;   // The sync worker reads it.
  std::optional<SystemTime> first_scrub_time_;
  // The compaction worker's own.
  Compactor compactor_;
  std::optional<Scrubber> scrubber_;

  // From the workers to the caller.
  std::atomic<std::uint64_t> durable_position_ = 0;
  std::atomic<SystemTime> commit_start_time_ = SystemTime::max();
  std::atomic<std::uint64_t> commit_write_size_ = 0;  // Zero between commits.
  std::atomic<std::uint64_t> available_size_ = 0;
  Mailbox<Duration> sync_durations_;
  Mailbox<SegmentSummary> expired_segments_;
  Mailbox<GenerationId> rewrite_requests_;
  std::mutex progress_mutex_;
  std::function<void()> progress_callback_;
  std::string failure_;  // Constant once `has_failed_` is set.
  std::atomic<bool> has_failed_ = false;

  LogSource source_;
  Workers workers_;
};

}  // namespace hst::storage
