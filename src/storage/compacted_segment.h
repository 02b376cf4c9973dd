// The content of a segment after compaction: docs/internals/delivery-log.md, "Compaction".
#pragma once

#include "storage/items.h"

namespace hst::storage {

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

// Removes the data of a snapshot, and the output and state records. Feed cursors count the records of an
// entry, so each removed record that precedes a kept one leaves one byte.
void remove_resume_data(Entry& entry);
// Replaces each of those bytes with an empty record that every release can decode.
void restore_record_indexes(Entry& entry);

}  // namespace hst::storage
