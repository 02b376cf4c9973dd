#pragma once

#include <algorithm>

#include "storage/catalog.h"
#include "storage/entry_reader.h"

namespace hst::storage {

struct CommittedEntry {
  GenerationId generation;
  std::uint64_t index = 0;
  Entry entry;
};

// The entries in consecutive segments of one disk. The segments after them may be lost, and with them the
// commit marks of their last entries.
class ReplaySource {
 public:
  explicit ReplaySource(LogFileSystem& file_system)
      : archived_numbers_(parse_segment_numbers(file_system.list_archived_files())), reader_(file_system) {}

  void apply_batch(const SegmentHeader& segment, const Batch& batch);
  Catalog& get_catalog() { return catalog_; }
  const Catalog& get_catalog() const { return catalog_; }
  bool is_archived(const Extent& extent) const {
    return std::ranges::binary_search(archived_numbers_, extent.location.segment_number);
  }

  // As in Catalog, but including the results of infer_commits().
  std::optional<Extent> find_extent(Incarnation log, std::uint64_t index) const;
  // The end of that extent, or else the begin of the next one, or UINT64_MAX.
  std::uint64_t find_next_index(Incarnation log, std::uint64_t index) const;
  std::map<GenerationId, Catalog::Generation> list_open_generations(Incarnation log) const;

  std::vector<Entry> read_entries(const Extent& extent) { return reader_.read_entries(extent); }
  std::optional<CommittedEntry> read_committed_entry(Incarnation log, std::uint64_t index);
  // Finds the entries without a commit mark that precede `successor` in the committed log.
  void infer_commits(const CommittedEntry& successor);

 private:
  // The end of the entries of `generation` that `successor` proves to be committed.
  std::uint64_t infer_commit_index(GenerationId id, const Catalog::Generation& generation,
                                   const CommittedEntry& successor);
  std::optional<Entry> read_entry(std::optional<Extent> extent);

  const std::vector<std::uint64_t> archived_numbers_;
  Catalog catalog_;
  EntryReader reader_;
  // The open extents of the last segment, if it is compacted. Only the next checkpoint adds them to catalog_.
  std::vector<Extent> table_extents_;
  std::map<Incarnation, ExtentMap> inferred_extents_;
};

}  // namespace hst::storage
