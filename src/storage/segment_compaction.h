#pragma once

#include <deque>
#include <stdexcept>

#include "storage/catalog.h"
#include "storage/compacted_segment.h"
#include "storage/entry_reader.h"
#include "storage/log_scanner.h"

namespace hst::storage {

// Unlike an Error of the file system, it recurs in every compaction of that segment.
struct DamagedSegmentError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Writes the compacted form of one finished segment to the file kFileName. Every function throws Error if the
// segment is damaged or the disk fails.
class SegmentCompaction {
 public:
  static constexpr const char* kFileName = "compacting";

  // `end_position` is that of the next segment's first batch.
  SegmentCompaction(LogFileSystem& file_system, const Catalog& catalog, const SegmentSummary& segment,
                    std::uint64_t end_position);

  // Writes and syncs about EntryReader::kMaxResultSize. Returns whether the file is complete.
  bool write_chunk();

  const SegmentHeader& get_header() const { return header_; }
  // The bytes that another compaction could shrink, once their generation is closed.
  const std::map<GenerationId, std::uint64_t>& get_open_sizes() const { return open_sizes_; }

 private:
  // Both return whether the source has no more.
  bool append_entries();
  bool append_record_batches();
  void append_checkpoint(const Batch& first_batch);
  void append_batch(BatchKind kind, ByteView body);
  void append_batch(const BatchHeader& header, ByteView body);
  void append_end();
  Location get_location() const { return {header_.number, written_size_ + chunk_.size()}; }
  [[noreturn]] void throw_damage_error() const;

  const std::uint64_t end_position_;
  const std::unique_ptr<LogFile> source_;
  SegmentHeader header_;
  // A segment without replication is read by its batches, and any other by its extents.
  std::optional<BatchReader> batch_reader_;
  std::uint64_t position_ = 0;
  EntryReader entry_reader_;
  Catalog::SegmentExtents extents_;  // Those that remain, in reverse order.

  std::unique_ptr<LogFile> output_;
  std::uint64_t written_size_ = 0;
  Bytes chunk_;
  SegmentTable table_;
  std::map<GenerationId, std::uint64_t> open_sizes_;
};

}  // namespace hst::storage
