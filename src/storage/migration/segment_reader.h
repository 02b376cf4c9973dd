#pragma once

#include "storage/migration/segment_format.h"

namespace hst::storage::segments {

struct Batch {
  BatchHeader header;
  std::uint64_t offset = 0;
  ByteView body;
};

// Calls `visitor` with each record of `batch`, if that is of kind kRecords.
void visit_records(const Batch& batch, const auto& visitor) {
  if (batch.header.kind != BatchKind::kRecords) return;
  ByteView body = batch.body;
  while (const auto record = decode_batch_record(body)) visitor(*record);
}

struct Segment {
  SegmentHeader header;
  FileStatus status;
  std::vector<Batch> batches;  // The valid ones. Damage between two of them is a gap in their positions.
  // What follows the last valid batch is neither filler nor a torn write, so it may have been acknowledged.
  bool is_tail_corrupt = false;
  bool has_gap = false;                       // Bytes that are no valid batch precede one that is.
  std::optional<SystemTime> last_write_time;  // Of the last batch with a valid header, which may be torn.
};

// Empty if neither copy is valid. Throws if the version is unsupported.
std::optional<SegmentHeader> read_segment_header(const LogFile& file, std::uint64_t number);
// The result refers to `buffer`.
std::optional<Segment> read_segment(const LogFile& file, std::uint64_t number, Bytes& buffer);

using BatchCallback = std::function<void(const SegmentHeader&, const Batch&)>;

// Reads consecutive batches without reading the whole segment.
class BatchReader {
 public:
  BatchReader(const LogFile& file, const SegmentHeader& header, std::uint64_t offset)
      : file_(file), header_(header), offset_(offset) {}

  // Empty at the first sector that starts no valid batch. The result is valid until the next call.
  std::optional<Batch> read_batch();

 private:
  bool fill_window(std::uint64_t size);

  const LogFile& file_;
  SegmentHeader header_;
  std::uint64_t offset_;
  Bytes buffer_;
  ByteView window_;  // The part of `buffer_` from `offset_` on.
};

}  // namespace hst::storage::segments
