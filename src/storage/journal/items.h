// The content of the journal's batches: docs/internals/journal.md, "Items".
#pragma once

#include <variant>

#include "storage/disk_history.h"
#include "storage/entry.h"
#include "wire/message_buffer.h"

namespace hst::storage::journal {

// Replaces the generation's entries from `index` on.
struct EntryItem {
  static constexpr std::uint8_t kType = 1;
  GenerationId generation;
  std::uint64_t index = 0;
  EntryView entry;
  HST_WIRE_FIELDS(generation, index, entry)
};

struct CommitItem {
  static constexpr std::uint8_t kType = 2;
  GenerationId generation;
  std::uint64_t end_index = 0;
  HST_WIRE_FIELDS(generation, end_index)
};

// Opens the generation, or releases its committed entries before `begin_index`.
struct OpenItem {
  static constexpr std::uint8_t kType = 3;
  GenerationId generation;
  std::uint64_t begin_index = 0;
  // For readers of the directory. They have no effect on an open generation.
  std::string_view owner_name;
  bool has_other_members = true;
  HST_WIRE_FIELDS(generation, begin_index, owner_name, has_other_members)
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

// Where a batch is.
struct BatchAddress {
  std::uint64_t use = 0;
  std::uint64_t offset = 0;
  HST_WIRE_FIELDS(use, offset)
};

// Consecutive entries in one use. Each is the last one with its index from the batch at `address` on.
struct EntryRun {
  IndexRange range;
  BatchAddress address;
  std::uint64_t size = 0;  // Of their data. It includes entries that have left `range` since.
  HST_WIRE_FIELDS(range, address, size)
};

struct OpenGeneration {
  GenerationId id;
  std::string owner_name;
  bool has_other_members = true;
  std::uint64_t begin_index = 0;
  std::uint64_t commit_index = 0;
  Bytes state;
  std::vector<EntryRun> runs;  // In ascending order. Only damage leaves gaps.

  std::uint64_t get_end_index() const { return runs.empty() ? begin_index : runs.back().range.end; }
  HST_WIRE_FIELDS(id, owner_name, has_other_members, begin_index, commit_index, state, runs)
};

// The first item of each use. It replaces all that earlier uses have said, except their entries.
struct UseBeginItem {
  static constexpr std::uint8_t kType = 6;
  std::string node_name;
  DiskHistory history;
  std::vector<OpenGeneration> generations;
  HST_WIRE_FIELDS(node_name, history, generations)
};

// The only item of its batch. The process continues in a file that is already durable.
struct UseEndItem {
  static constexpr std::uint8_t kType = 7;
  std::uint64_t next_file_number = 0;
  HST_WIRE_FIELDS(next_file_number)
};

// The process writes no later batch, so a copy of the directory is complete too.
struct CloseItem {
  static constexpr std::uint8_t kType = 8;
  HST_WIRE_FIELDS()
};

using Item = std::variant<EntryItem, CommitItem, OpenItem, StateItem, ReleaseItem, UseBeginItem, UseEndItem,
                          CloseItem>;

void visit_items(ByteView items, const auto& visitor) {
  while (!items.empty()) {
    const std::optional<Item> item = core::decode_tagged_message<Item>(items);
    if (!item) return;
    visitor(*item);
  }
}

}  // namespace hst::storage::journal
