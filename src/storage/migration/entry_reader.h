#pragma once

#include <deque>

#include "storage/migration/segment_items.h"

namespace hst::storage::segments {

// Reads the entries of extents, waiting for the disk.
class EntryReader {
 public:
  // It amortizes a request's round trip, and takes the caller's thread well under a millisecond to process.
  static constexpr std::size_t kMaxResultSize = 256 << 10;

  // With `requires_resume_data`, an entry that compaction has shortened counts as unreadable.
  explicit EntryReader(LogFileSystem& file_system, bool requires_resume_data = false)
      : file_system_(file_system), requires_resume_data_(requires_resume_data) {}

  // The first entries of `extent`, until they reach kMaxResultSize. Empty if the first one is unreadable.
  std::vector<Entry> read_entries(const Extent& extent);

 private:
  // Where a read of the extent at `extent_location` can continue from `index` on.
  struct Hint {
    Location extent_location;
    std::uint64_t index = 0;
    Location location;
  };

  std::vector<Entry> read_compacted_entries(const LogFile& file, const SegmentHeader& header,
                                            const Extent& extent) const;
  Location find_start_location(const Extent& extent) const;

  LogFileSystem& file_system_;
  const bool requires_resume_data_;
  std::deque<Hint> hints_;  // Newest first.
};

}  // namespace hst::storage::segments
