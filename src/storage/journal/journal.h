// A set of reused files with one sync for all of a node's logs: docs/internals/journal.md.
#pragma once

#include "hst/delivery_log.h"
#include "storage/journal/batch_queue.h"
#include "storage/journal/batch_writer.h"
#include "storage/mailbox.h"

namespace hst::storage {

// Throws Error if a setting is out of range.
void validate_storage_config(const DeliveryLogConfig& config);

struct JournalContext {
  std::string node_name;  // For readers of the directory.
  // Both run on any thread. This one follows each commit, and a failure.
  std::function<void()> progress_callback = [] {};
  std::function<void()> failure_callback = [] {};
};

// One thread calls it. The sync worker commits the batches. The maintenance worker creates and removes files
// and measures the free space, none of which may delay a commit. A crash, and the destructor too, keeps a
// prefix of the submissions, each whole.
class Journal {
 public:
  // Commits the start of a new process, and throws Error if that fails. The caller holds the directory's
  // lock, and `recovered` is from recover_journal().
  Journal(LogFileSystem& file_system, const DeliveryLogConfig& config, const RecoveredJournal& recovered,
          JournalContext context = {});

  Incarnation get_incarnation() const { return incarnation_; }
  // As of the start of this process, which is its last.
  const DiskHistory& get_disk_history() const { return history_; }
  std::uint64_t get_max_file_size() const { return max_file_size_; }

  // Adds one of journal/items.h to the next submission.
  void append_item(const core::WireMessage auto& item) { core::append_tagged_message(open_items_, item); }
  bool has_unsubmitted_items() const { return !open_items_.empty(); }
  // Returns the durable position from which on the items so far are durable: UINT64_MAX if a failure has
  // discarded them.
  std::uint64_t submit_items(Urgency urgency);
  // Submits the items, and waits until they are durable or the journal has failed.
  void flush_items();
  // The same, and later items are discarded. A copy of the directory is then known to be complete.
  void close();

  // Never decreases, and stops at a failure.
  std::uint64_t get_durable_position() const { return durable_position_; }
  std::optional<RunningCommit> find_running_commit() const;
  // The generations whose entries should be appended again, or released, so that their files can be reused.
  std::vector<GenerationId> take_rewrite_requests() { return rewrite_requests_.take_values(); }

  // The kernel reports a write-back error once, so a retried sync could succeed without storing anything. The
  // first failure therefore ends all writing.
  void record_failure(std::string message);
  bool has_failed() const { return has_failed_; }
  std::optional<std::string> get_failure() const {
    return has_failed_ ? std::optional(failure_) : std::nullopt;
  }
  void throw_if_failed() const;

  // Its retained_size is that of the journal's files.
  LogStatistics get_statistics() const;
  // Of the commits since the previous call.
  std::vector<Duration> take_sync_durations() { return sync_durations_.take_values(); }

 private:
  // They wake each other, so both stop before either is destroyed.
  struct Workers {
    ~Workers();
    std::unique_ptr<LogWorker> sync;
    std::unique_ptr<LogWorker> maintenance;
  };

  LogWorker::Step bind_step(Duration (Journal::*step)());
  std::unique_ptr<LogWorker> create_sync_worker(const DeliveryLogConfig& config);
  std::uint64_t push_batch(Urgency urgency);
  Duration run_sync_step();
  void finish_commit();
  Duration run_maintenance_step();

  LogFileSystem& file_system_;
  const JournalContext context_;
  const std::uint64_t max_file_size_;
  const Incarnation incarnation_;
  const DiskHistory history_;
  journal::FilePool pool_;
  journal::BatchQueue queue_;
  Bytes open_items_;
  std::uint64_t submitted_position_ = 0;
  bool is_closed_ = false;

  // The sync worker's own.
  journal::BatchWriter writer_;
  std::optional<Bytes> current_batch_;

  // From the workers to the caller.
  std::atomic<std::uint64_t> durable_position_ = 0;
  std::atomic<SystemTime> commit_start_time_ = SystemTime::max();
  std::atomic<std::uint64_t> commit_write_size_ = 0;  // Zero between commits.
  std::atomic<std::uint64_t> available_size_ = 0;
  Mailbox<Duration> sync_durations_;
  Mailbox<GenerationId> rewrite_requests_;
  std::mutex failure_mutex_;
  std::string failure_;  // Constant once `has_failed_` is set.
  std::atomic<bool> has_failed_ = false;

  Workers workers_;
};

}  // namespace hst::storage
