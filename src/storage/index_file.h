#pragma once

#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <deque>
#include <optional>

#include "hst/log_file_system.h"

namespace hst::storage {

using OwnershipKey = std::pair<ConnectionId, Epoch>;

// The index entries that were evicted from memory. Only the process that wrote the file reads it, so it is
// never synced. Checksums in memory detect a block that the disk has lost.
class IndexFile {
 public:
  struct Entry {
    ConnectionId connection;
    Epoch epoch;
    StreamOffset end_offset;
    std::uint64_t position = 0;
  };
  struct Search {
    absl::flat_hash_set<OwnershipKey> keys;
    std::uint64_t start_position = UINT64_MAX;  // Blocks that end before it are skipped.
    std::vector<Entry> entries;                 // Any number for each key.
    std::uint64_t damage_end_position = 0;      // Unreadable entries are before this position.
  };
  static constexpr const char* kFileName = "index";
  static constexpr std::size_t kBlockEntryCount = 1024;

  explicit IndexFile(LogFileSystem& file_system);

  // A worker makes all disk calls. One write runs at a time; `entries` fill whole blocks.
  void start_write(std::vector<Entry> entries);
  bool is_writing() const { return write_state_ != JobState::kIdle; }
  // Of the running write, or zero.
  Duration get_write_duration() const;
  void wait_for_write() {
    if (write_state_ == JobState::kRunning) worker_->wait_until_idle();
  }
  // The entries that later searches find. On a full disk they are fewer than were passed.
  std::optional<std::vector<Entry>> take_written_entries();
  // Frees the blocks that have only entries before `position`.
  void remove_prefix(std::uint64_t position);
  // Every entry is before this position.
  std::uint64_t get_end_position() const { return blocks_.empty() ? 0 : blocks_.back().end_position; }
  // The file's size after `block_count` more blocks.
  std::uint64_t get_size_after(std::size_t block_count) const;

  // One search runs at a time, for all keys that were requested before it started.
  void request_search(const OwnershipKey& key, std::uint64_t start_position);
  bool is_searching_for(const OwnershipKey& key) const { return search_.keys.contains(key); }
  std::optional<Search> take_finished_search();

 private:
  struct Block {
    std::uint64_t offset = 0;
    std::uint64_t checksum = 0;
    std::uint64_t end_position = 0;  // Of this and all earlier blocks.
  };

  // The worker owns a job's data while the job is running.
  enum class JobState : std::uint8_t { kIdle, kRunning, kFinished };

  Duration run_jobs();
  void run_write_job();
  void write_blocks();
  bool read_block(const Block& block, MutableByteView buffer) const;
  void search_blocks();

  const LogFileSystem& file_system_;
  const std::unique_ptr<LogFile> file_;
  std::deque<Block> blocks_;  // Oldest first.
  std::vector<std::uint64_t> free_offsets_;
  std::uint64_t allocated_size_ = 0;

  std::atomic<JobState> write_state_ = JobState::kIdle;
  SystemTime write_start_time_;
  std::vector<Entry> write_entries_;
  std::vector<Block> write_blocks_;

  Search next_search_;
  std::atomic<JobState> search_state_ = JobState::kIdle;
  Search search_;  // Both threads read its keys.
  std::vector<Block> search_blocks_;

  const std::unique_ptr<LogWorker> worker_;  // Last, so that it stops first.
};

}  // namespace hst::storage
