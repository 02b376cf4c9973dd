#pragma once

#include "storage/format.h"

namespace hst::storage {

struct Batch {
  BatchHeader header;
  std::uint64_t offset = 0;
  ByteView body;
};

struct Segment {
  SegmentHeader header;
  FileStatus status;
  std::vector<Batch> batches;  // The valid ones. Damage between two of them is a gap in their positions.
  // What follows the last valid batch is neither filler nor a torn write, so it may have been acknowledged.
  bool is_tail_corrupt = false;
  std::optional<SystemTime> last_write_time;  // Of the last batch with a valid header, which may be torn.
};

// The result refers to `buffer`. Empty if neither header copy is valid. Throws if the version is unsupported.
std::optional<Segment> read_segment(const LogFile& file, std::uint64_t number, Bytes& buffer);

}  // namespace hst::storage
