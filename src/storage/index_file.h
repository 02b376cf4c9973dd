#pragma once

#include <absl/container/flat_hash_set.h>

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
  static constexpr std::size_t kBlockEntryCount = 1024;

  explicit IndexFile(LogFileSystem& file_system);

  void write_block(std::span<const Entry, kBlockEntryCount> entries);
  // Frees the blocks that have only entries before `position`.
  void remove_prefix(std::uint64_t position);
  // Every entry is before this position.
  std::uint64_t get_end_position() const { return blocks_.empty() ? 0 : blocks_.back().end_position; }
  // The file's size after `block_count` more blocks.
  std::uint64_t get_size_after(std::size_t block_count) const;

  // One search runs at a time, on another thread, for all keys that were requested before it started.
  void request_search(const OwnershipKey& key, std::uint64_t start_position);
  bool is_searching_for(const OwnershipKey& key) const { return search_.keys.contains(key); }
  std::optional<Search> take_finished_search();

 private:
  struct Block {
    std::uint64_t offset = 0;
    std::uint64_t checksum = 0;
    std::uint64_t end_position = 0;  // Of this and all earlier blocks.
  };

  bool read_block(const Block& block, MutableByteView buffer) const;
  void search_blocks(const std::vector<Block>& blocks);

  LogFileSystem& file_system_;
  const std::unique_ptr<LogFile> file_;
  std::deque<Block> blocks_;  // Oldest first.
  std::vector<std::uint64_t> free_offsets_;
  Search next_search_;
  Search search_;                  // The task writes the results, until `search_task_` is ready.
  std::future<void> search_task_;  // Last, so that its destructor joins the task first.
};

}  // namespace hst::storage
