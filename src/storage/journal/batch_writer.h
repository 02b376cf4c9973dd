#pragma once

#include "storage/journal/file_pool.h"

namespace hst::storage::journal {

// Commits one process's batches, one at a time, and applies them to its table. One worker calls it.
class BatchWriter {
 public:
  // `history` must outlive the writer.
  BatchWriter(LogFileSystem& file_system, FilePool& pool, const RecoveredJournal& recovered,
              const DiskHistory& history, std::string node_name);

  // Before the first commit, if the calling worker is a CommitWorker.
  void set_commit_worker(CommitWorker& worker) { commit_worker_ = &worker; }

  // After kSyncNeeded, the worker's step returns zero.
  enum class StepResult : std::uint8_t { kSyncNeeded, kFileNeeded, kCommitted };
  // Call it with the same items until they are committed. It may change them.
  StepResult advance_commit(Bytes& items);

  // Whether the last commit has started a use.
  bool has_new_use() const { return has_new_use_; }
  // Those whose entries are a small part of the old files that they keep from reuse.
  std::vector<GenerationId> list_sparse_generations() const;

 private:
  enum class Phase : std::uint8_t { kIdle, kAwaitingFile, kEndingUse, kWritingItems };
  enum class WriteState : std::uint8_t { kNew, kAsynchronous, kBlocking, kUnsynced };

  std::uint64_t get_required_size(ByteView items) const;
  bool may_block() { return commit_worker_ == nullptr || commit_worker_->request_blocking_step(); }
  void prepend_use_begin(Bytes& items) const;
  void publish_needed_uses();
  void begin_use();
  // Returns whether `items` are durable.
  bool advance_write(ByteView items);
  bool check_asynchronous_write();
  void finish_commit(ByteView items);

  LogFileSystem& file_system_;
  FilePool& pool_;
  const DiskHistory& history_;
  const std::string node_name_;
  const std::uint64_t block_size_;
  CommitWorker* commit_worker_ = nullptr;
  GenerationTable table_;
  Phase phase_ = Phase::kIdle;
  WriteState write_state_ = WriteState::kNew;
  const PooledFile* active_file_ = nullptr;
  const PooledFile* next_file_ = nullptr;  // During a rotation.
  std::uint64_t min_file_size_ = 0;        // Likewise.
  Bytes use_end_;                          // Likewise.
  BatchAddress address_;                   // Of the next write.
  std::uint64_t position_ = 0;
  bool has_new_use_ = false;
  Bytes blocks_;  // Of the running write.
};

}  // namespace hst::storage::journal
