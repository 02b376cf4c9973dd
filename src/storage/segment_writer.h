#pragma once

#include "storage/catalog.h"
#include "storage/log_scanner.h"
#include "storage/segment_preparer.h"

namespace hst::storage {

struct PendingBatch {
  BatchKind kind = BatchKind::kRecords;
  BatchBuffer buffer;
};

// Commits one incarnation's batches, one at a time, and applies them to the catalog. One worker calls it.
class SegmentWriter {
 public:
  // A segment is finished when it is full, or its first data is `max_segment_age` old.
  SegmentWriter(LogFileSystem& file_system, SegmentPreparer& preparer, Catalog& catalog,
                Duration max_segment_age)
      : file_system_(file_system),
        preparer_(preparer),
        catalog_(catalog),
        max_segment_age_(max_segment_age),
        block_size_(file_system.get_block_size()) {}

  // Before the first commit, if the calling worker is a CommitWorker.
  void set_commit_worker(CommitWorker& worker) { commit_worker_ = &worker; }

  // After kSyncNeeded, the worker's step returns zero.
  enum class StepResult : std::uint8_t { kSyncNeeded, kSpareNeeded, kCommitted };
  // Call it with the same batch until that is committed.
  StepResult advance_commit(PendingBatch& batch);

  // The segment that the last commit finished, if any.
  std::optional<SegmentSummary> take_finished_segment() { return std::exchange(finished_segment_, {}); }
  std::uint64_t get_segment_size() const { return active_.header.size; }
  // The time until the next batch, even an empty one, finishes the active segment.
  Duration get_time_to_rotation() const;

 private:
  enum class State : std::uint8_t {
    kIdle,
    kAwaitingSpare,
    kMarkerWritten,
    kBatchWritten,
    kDurableWriteStarted,
    kDurableWriteIncomplete
  };

  std::uint64_t get_required_size(const PendingBatch& batch) const;
  bool fits_active_segment(const PendingBatch& batch) const;
  bool try_start_durable_write(PendingBatch& batch);
  StepResult finish_durable_write(PendingBatch& batch);
  void add_checkpoint(PendingBatch& batch);
  StepResult start_rotation(PendingBatch& batch);
  StepResult start_segment(PendingBatch& batch);
  void encode_batch(PendingBatch& batch);
  StepResult write_batch(PendingBatch& batch, State next_state);
  void sync_batch();
  void verify_segment_name() const;
  void publish_batch(const PendingBatch& batch);

  LogFileSystem& file_system_;
  SegmentPreparer& preparer_;
  Catalog& catalog_;
  const Duration max_segment_age_;
  const std::uint64_t block_size_;
  CommitWorker* commit_worker_ = nullptr;
  State state_ = State::kIdle;
  SegmentFile active_;
  SegmentFile next_;  // During a rotation.
  std::uint64_t write_offset_ = 0;
  std::uint64_t position_ = 0;
  std::uint64_t checkpoint_size_ = 0;  // Of the last checkpoint.
  BatchHeader written_header_;
  ByteView written_blocks_;  // In the buffer of the batch in progress.
  bool has_data_ = false;    // Whether the batch in progress has content that should expire.
  std::optional<SystemTime> first_data_time_;  // In the active segment.
  std::optional<SegmentSummary> finished_segment_;
};

}  // namespace hst::storage
