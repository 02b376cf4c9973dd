// The content of a replicated node's batches: docs/internals/migration.md.
#pragma once

#include "storage/entry.h"
#include "storage/migration/segment_reader.h"

namespace hst::storage::segments {

// Where an item is, or a batch without items.
struct Location {
  std::uint64_t segment_number = 0;
  std::uint64_t batch_offset = 0;
  std::uint64_t item_offset = 0;  // In the batch's body.

  auto operator<=>(const Location&) const = default;
  HST_WIRE_FIELDS(segment_number, batch_offset, item_offset)
};

// Consecutive entries in one segment. Each is the first one from `location` on with its origin and index.
struct Extent {
  GenerationId generation;
  bool is_copy = false;
  IndexRange range;
  Location location;

  HST_WIRE_FIELDS(generation, is_copy, range, location)
};

struct EntryItem {
  static constexpr std::uint8_t kType = 1;
  GenerationId generation;
  bool is_copy = false;  // Repair has stored it. It is committed, and not part of the open generation.
  std::uint64_t index = 0;
  EntryView entry;
  HST_WIRE_FIELDS(generation, is_copy, index, entry)
};

struct CommitItem {
  static constexpr std::uint8_t kType = 2;
  GenerationId generation;
  std::uint64_t end_index = 0;
  HST_WIRE_FIELDS(generation, end_index)
};

struct OpenItem {
  static constexpr std::uint8_t kType = 3;
  GenerationId generation;
  std::uint64_t begin_index = 0;
  HST_WIRE_FIELDS(generation, begin_index)
};

struct StateItem {
  static constexpr std::uint8_t kType = 4;
  GenerationId generation;
  ByteView state;
  HST_WIRE_FIELDS(generation, state)
};

struct ReleaseItem {
  static constexpr std::uint8_t kType = 5;
  GenerationId generation;
  HST_WIRE_FIELDS(generation)
};

// What is known of a log. It adds to the earlier items of that log.
struct LogItem {
  static constexpr std::uint8_t kType = 6;
  Incarnation log;
  bool is_own = false;                    // The directory's node is the owner.
  std::vector<std::string> holder_names;  // The nodes that may hold a part. The owner's is the first.
  std::uint64_t expired_index = 0;        // A holder's retention has removed entries up to this index.
  std::uint64_t end_index = 0;            // Zero until the log is known to have ended.
  HST_WIRE_FIELDS(log, is_own, holder_names, expired_index, end_index)
};

// The following items replace all open generations.
struct CheckpointItem {
  static constexpr std::uint8_t kType = 7;
  // Those that were closed since the previous checkpoint, and the last one of each log.
  std::vector<Extent> closed_extents;
  HST_WIRE_FIELDS(closed_extents)
};

// In a checkpoint: the next entries of an open generation.
struct ExtentItem {
  static constexpr std::uint8_t kType = 8;
  Extent extent;
  HST_WIRE_FIELDS(extent)
};

using Item = std::variant<EntryItem, CommitItem, OpenItem, StateItem, ReleaseItem, LogItem, CheckpointItem,
                          ExtentItem>;

// Calls visitor(item, item_offset) for each item of `batch`, which has items.
void visit_items(const Batch& batch, const auto& visitor) {
  ByteView rest =
      batch.body.subspan(batch.header.kind == BatchKind::kReplicatedStart ? sizeof(Predecessor) : 0);
  while (!rest.empty()) {
    const std::uint64_t item_offset = batch.body.size() - rest.size();
    const std::optional<Item> item = core::decode_tagged_message<Item>(rest);
    if (!item) return;
    visitor(*item, item_offset);
  }
}

}  // namespace hst::storage::segments
