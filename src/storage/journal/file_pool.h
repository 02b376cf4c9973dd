#pragma once

#include <atomic>
#include <list>
#include <mutex>

#include "storage/journal/file_format.h"
#include "storage/journal/recovery.h"

namespace hst::storage::journal {

struct PooledFile {
  FileHeader header;  // Only `number` and `size` are set if `file` is null.
  std::string name;
  std::unique_ptr<LogFile> file;  // Null if an earlier process has written it. It is then never reused.
  std::uint64_t use = 0;          // The last one.
  bool is_needed = false;
  std::uint64_t last_needed_use = 0;  // The active use when it was last needed, the spare, or new.
};

// The journal's files. The writer reuses one as soon as it holds no entry, so a steady load creates none. A
// new file is filled once, so that a commit's sync has no file metadata to store.
// One worker calls run_step(). The other functions are thread-safe, and do not wait for the disk.
class FilePool {
 public:
  // Removes the files that are no longer needed, which frees the space for a start on a full disk.
  FilePool(LogFileSystem& file_system, Incarnation incarnation, const RecoveredJournal& recovered,
           std::uint64_t max_file_size);

  // The file for `use`. It is valid until a later call of set_needed_uses() lacks that use. If it is null,
  // the worker must be woken, and the caller awaits a new file.
  const PooledFile* take_file(std::uint64_t use, std::uint64_t min_size);
  // `uses` follow from durable batches, and include the active use. The worker should then be woken.
  void set_needed_uses(const std::set<std::uint64_t>& uses);
  // How much of the active file is used, from 0 to 1. A new file stays ahead of it.
  void set_used_fraction(double fraction) { used_fraction_.store(fraction, std::memory_order_relaxed); }

  // The size of the file of each use.
  std::map<std::uint64_t, std::uint64_t> list_use_sizes() const;
  std::uint64_t get_total_size() const { return total_size_; }
  std::uint64_t get_next_file_size() const;

  enum class StepResult : std::uint8_t { kIdle, kSyncNeeded, kAhead, kWaitEnded };
  // Throws if a needed file has lost its name, or an awaited one cannot be written. Until then, a full disk
  // may have space again.
  StepResult run_step();

 private:
  struct Job {
    PooledFile file;
    bool is_last_attempt = false;
    std::uint64_t written_size = 0;
    std::uint64_t synced_size = 0;
  };

  PooledFile* find_free_file(std::uint64_t min_size);
  bool is_surplus(const PooledFile& file);
  void remove_surplus_files();
  void update_job();
  StepResult advance_job(Job& job);
  StepResult finish_job();

  LogFileSystem& file_system_;
  const Incarnation incarnation_;
  const std::uint64_t block_size_;
  const std::uint64_t max_file_size_;
  std::atomic<double> used_fraction_ = 0;
  std::atomic<std::uint64_t> total_size_ = 0;
  std::atomic<std::uint64_t> awaited_size_ = 0;  // Changed only under `mutex_`.

  // The worker's own.
  std::uint64_t next_number_ = 1;
  std::optional<Job> job_;
  SystemTime failure_time_ = SystemTime::min();

  mutable std::mutex mutex_;
  std::list<PooledFile> files_;
  std::uint64_t active_use_ = 0;  // Zero before the first take_file().
  std::uint64_t spare_size_;      // The pool keeps a free file of this size.
};

// A write to a file that has lost its name succeeds, and no later process finds it.
void verify_file_name(const LogFileSystem& file_system, const std::string& name, std::uint64_t inode);

}  // namespace hst::storage::journal
