// The form in which chunks store entries: docs/internals/chunks.md, "Entries".
#pragma once

#include "storage/entry.h"
#include "storage/records.h"

namespace hst::storage {

// Appends `entry` without what only a resume needs: snapshots, output, state and secrets. Of the term, only
// kUnconfirmedTermBit stays.
void encode_chunk_entry(const EntryView& entry, Bytes& output);
// Removes the first entry from `input`, to which the result refers. Empty if `input` starts with no valid
// one.
std::optional<EntryView> decode_chunk_entry(ByteView& input);

// Consecutive results of encode_chunk_entry().
struct ChunkEntries {
  IndexRange range;
  Bytes data;

  bool is_empty() const { return range.begin == range.end; }
  // Appends the entries of `block` from range.end on. `block_range` has the indexes of `block`, and contains
  // range.end.
  void append_block(ByteView block, IndexRange block_range);
  // Calls visitor(index, entry) for each entry, while that returns true.
  void visit_entries(const auto& visitor) const {
    ByteView rest = data;
    for (std::uint64_t index = range.begin; index < range.end; ++index) {
      const std::optional<EntryView> entry = decode_chunk_entry(rest);
      if (!entry || !visitor(index, *entry)) return;
    }
  }
};

// In place of a record's type, kRemovedRecordsBase + N stands for N removed records.
inline constexpr std::uint8_t kRemovedRecordsBase = 0x7f;

// Calls visitor(record_index, record) for each record of `entry`, which may come from a chunk. A record has
// the same index there as in the original entry, because cursors store it.
void visit_entry_records(const EntryView& entry, const auto& visitor) {
  if (entry.kind != kRecordsEntryKind) return;
  std::uint64_t record_index = 0;
  for (ByteView rest = entry.data; !rest.empty();) {
    if (rest.front() > kRemovedRecordsBase) {
      record_index += rest.front() - kRemovedRecordsBase;
      rest = rest.subspan(1);
      continue;
    }
    const std::optional<Record> record = decode_record(rest);
    if (!record) return;
    visitor(record_index++, *record);
  }
}

}  // namespace hst::storage
