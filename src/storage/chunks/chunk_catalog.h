#pragma once

#include <absl/container/btree_set.h>

#include <map>

#include "base/range_set.h"
#include "storage/chunks/chunk_info.h"

namespace hst::storage {

using IndexSet = core::RangeSet<std::uint64_t>;

// A set of chunks, by log. Those of one log may overlap, after a conversion or a state transfer.
class ChunkCatalog {
 public:
  // Both return whether the set has changed.
  bool add_chunk(const ChunkInfo& chunk);
  bool remove_chunk(const ChunkInfo& chunk);

  bool contains(const ChunkInfo& chunk) const;
  // Of all files, in bytes.
  std::uint64_t get_total_size() const { return total_size_; }
  std::vector<Incarnation> list_logs() const;
  // Those that have an entry in `range`, in ascending order of their end.
  std::vector<ChunkInfo> list_chunks(Incarnation log, IndexRange range = {0, UINT64_MAX}) const;
  // The union of the ranges of the log's chunks. Its cost does not grow with their number.
  IndexSet get_indexes(Incarnation log) const;
  // One that contains `index`.
  std::optional<ChunkInfo> find_chunk(Incarnation log, std::uint64_t index) const;
  // The one that follows `chunk` in the order of log and end. ChunkInfo{} precedes all.
  std::optional<ChunkInfo> find_next_chunk(const ChunkInfo& chunk) const;

 private:
  struct ChunkOrder {
    bool operator()(const ChunkInfo& left, const ChunkInfo& right) const {
      return std::tie(left.range.end, left.range.begin, left.hash) <
             std::tie(right.range.end, right.range.begin, right.hash);
    }
  };
  struct LogChunks {
    absl::btree_set<ChunkInfo, ChunkOrder> chunks;
    IndexSet indexes;
    std::uint64_t max_entry_count = 0;  // No chunk has more, which bounds a search.
  };

  std::map<Incarnation, LogChunks> logs_;
  std::uint64_t total_size_ = 0;
};

// The chunks among the names of a directory's files.
struct ChunkFiles {
  ChunkCatalog intact;   // No check has failed. They may not have been checked yet.
  ChunkCatalog damaged;  // Their names have kDamagedChunkSuffix. Their other blocks are readable.
  std::map<Incarnation, std::uint64_t> floors;
};
ChunkFiles parse_chunk_files(const std::vector<std::string>& names);

}  // namespace hst::storage
