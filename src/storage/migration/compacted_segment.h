// The content of a segment after compaction: docs/internals/migration.md.
#pragma once

#include "storage/migration/segment_items.h"

namespace hst::storage::segments {

// One extent for each batch of entries. Other segments' checkpoints still locate these entries by their
// offsets before compaction, so a reader takes only the segment number from them.
struct SegmentTable {
  std::vector<Extent> closed_extents;  // Their entries lack what serves only a resume.
  std::vector<Extent> open_extents;    // Their entries are whole.
  HST_WIRE_FIELDS(closed_extents, open_extents)
};

// Empty if it is invalid or unreadable.
std::optional<SegmentTable> decode_segment_table(const Batch& batch);
std::optional<SegmentTable> read_segment_table(const LogFile& file, const SegmentHeader& header);

// Feed cursors count the records of an entry, so compaction left one byte for each removed record that
// precedes a kept one. This replaces each of those bytes with an empty state record.
void restore_record_indexes(Entry& entry);

}  // namespace hst::storage::segments
