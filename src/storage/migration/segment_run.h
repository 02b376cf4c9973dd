#pragma once

#include <algorithm>

#include "storage/migration/catalog.h"
#include "storage/migration/entry_reader.h"

namespace hst::storage::segments {

struct CommittedEntry {
  GenerationId generation;
  std::uint64_t index = 0;
  Entry entry;
};

// The entries in consecutive segments of one disk. The segments after them may be lost, and with them the
// commit marks of their last entries.
class SegmentRun {
 public:
  explicit SegmentRun(LogFileSystem& file_system) : file_system_(file_system), reader_(file_system) {}

  void apply_batch(const SegmentHeader& segment, const Batch& batch);
  Catalog& get_catalog() { return catalog_; }
  const Catalog& get_catalog() const { return catalog_; }

  // As in Catalog, but including the results of infer_commits().
  std::optional<Extent> find_extent(Incarnation log, std::uint64_t index) const;
  void copy_inferred_indexes(Incarnation log, IndexSet& output) const;
  std::map<GenerationId, Catalog::Generation> list_open_generations(Incarnation log) const;

  // Requires that its segment is readable.
  bool is_archived(const Extent& extent) const {
    return !file_system_.find_inode(get_segment_name(extent.location.segment_number));
  }
  std::vector<Entry> read_entries(const Extent& extent) { return reader_.read_entries(extent); }
  std::optional<CommittedEntry> read_committed_entry(Incarnation log, std::uint64_t index);
  // Finds the entries without a commit mark that precede `successor` in the committed log.
  void infer_commits(const CommittedEntry& successor);

 private:
  // The end of the entries of `generation` that `successor` proves to be committed.
  std::uint64_t infer_commit_index(GenerationId id, const Catalog::Generation& generation,
                                   const CommittedEntry& successor);
  std::optional<Entry> read_entry(std::optional<Extent> extent);

  const LogFileSystem& file_system_;
  Catalog catalog_;
  EntryReader reader_;
  // The open extents of the last segment, if it is compacted. Only the next checkpoint adds them to catalog_.
  std::vector<Extent> table_extents_;
  std::map<Incarnation, ExtentMap> inferred_extents_;
};

}  // namespace hst::storage::segments
