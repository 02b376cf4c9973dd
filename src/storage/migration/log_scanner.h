// Reads a log directory and decides which incarnations it holds completely.
#pragma once

#include "storage/disk_history.h"
#include "storage/migration/segment_reader.h"

namespace hst::storage::segments {

struct IncarnationSummary {
  Incarnation incarnation;
  std::uint64_t first_position = 0;
  std::uint64_t end_position = 0;
  // The log has the batches [first_position, end_position), and the incarnation never synced a later one.
  bool is_complete = false;
};

struct LogSummary {
  std::vector<IncarnationSummary> incarnations;  // Oldest first.
  bool is_prefix_removed = false;
  std::vector<std::string> damage;
  // How many elements of `damage` only say that an archive lacks the last segments of a replaced disk.
  std::size_t replaced_disk_damage_count = 0;
  DiskHistory history;
  // Readable incarnations that may have continued elsewhere.
  std::vector<std::pair<Incarnation, std::string>> staleness_warnings;
  bool is_copy = false;  // The newest segment is not the file that was written.
};

// The active segment and at most one spare.
inline constexpr std::size_t kWritableSegmentCount = 2;

// A killed process leaves unsynced sectors in its active segment. This makes later reads of the segments
// `numbers` return only what the device holds.
void sync_last_segments(LogFileSystem& file_system, std::span<const std::uint64_t> numbers);

// Passes every valid batch.
LogSummary scan_log(LogFileSystem& file_system, std::span<const std::uint64_t> numbers,
                    const BatchCallback& callback);

}  // namespace hst::storage::segments
