#include "storage/migration/segment_run.h"

#include <algorithm>

#include "storage/migration/compacted_segment.h"
#include "storage/seal_command.h"

namespace hst::storage::segments {
namespace {

// Whether the positions leave no index for a command from `first_index` to `index`. The owner appends each
// batch with the same position in every term, and only a preceding fence changes its records.
bool has_only_batches(const Entry& first, std::uint64_t first_index, const Entry& entry,
                      std::uint64_t index) {
  return first.kind == kRecordsEntryKind && entry.position == first.position + (index - first_index);
}

}  // namespace

void SegmentRun::apply_batch(const SegmentHeader& segment, const Batch& batch) {
  catalog_.apply_batch(segment, batch);
  if (batch.header.kind == BatchKind::kTable) {
    table_extents_ = decode_segment_table(batch).value_or(SegmentTable{}).open_extents;
  } else if (batch.header.kind != BatchKind::kSegmentEnd) {
    table_extents_.clear();
  }
}

std::optional<Extent> SegmentRun::find_extent(Incarnation log, std::uint64_t index) const {
  if (std::optional<Extent> extent = catalog_.find_extent(log, index)) return extent;
  const auto inferred = inferred_extents_.find(log);
  return inferred == inferred_extents_.end() ? std::nullopt : inferred->second.find_extent(index);
}

void SegmentRun::copy_inferred_indexes(Incarnation log, IndexSet& output) const {
  const auto inferred = inferred_extents_.find(log);
  if (inferred == inferred_extents_.end()) return;
  for (const auto& range : inferred->second.get_indexes()) output.insert(range);
}

std::map<GenerationId, Catalog::Generation> SegmentRun::list_open_generations(Incarnation log) const {
  std::map<GenerationId, Catalog::Generation> generations = catalog_.get_open_generations();
  for (const Extent& extent : table_extents_) {
    ExtentMap& extents = generations[extent.generation].extents;
    extents.erase_range({extent.range.begin, UINT64_MAX});
    extents.insert_extent(extent);
  }
  std::erase_if(generations,
                [&](const auto& entry) { return entry.first.log != log || entry.first.is_pass(); });
  return generations;
}

std::optional<CommittedEntry> SegmentRun::read_committed_entry(Incarnation log, std::uint64_t index) {
  const std::optional<Extent> extent = find_extent(log, index);
  std::optional<Entry> entry = read_entry(extent);
  if (!entry) return std::nullopt;
  return CommittedEntry{extent->generation, index, std::move(*entry)};
}

void SegmentRun::infer_commits(const CommittedEntry& successor) {
  for (const auto& [id, generation] : list_open_generations(successor.generation.log)) {
    const std::uint64_t commit_index = infer_commit_index(id, generation, successor);
    for (Extent extent : generation.extents.list_extents()) {
      extent.range = {std::max(extent.range.begin, generation.commit_index),
                      std::min(extent.range.end, commit_index)};
      if (extent.range.begin < extent.range.end) inferred_extents_[id.log].insert_extent(extent);
    }
  }
}

std::uint64_t SegmentRun::infer_commit_index(GenerationId id, const Catalog::Generation& generation,
                                             const CommittedEntry& successor) {
  const std::uint64_t first_index = generation.commit_index;
  const std::uint64_t end_index = std::min(generation.extents.get_end_index(), successor.index);
  if (end_index <= first_index) return first_index;
  const std::optional<Entry> last = read_entry(generation.extents.find_extent(end_index - 1));
  if (!last) return first_index;
  // A term has one leader, whose log had both entries and all that precede `last` in this copy.
  if (id == successor.generation && last->term == successor.entry.term) return end_index;

  const std::optional<Entry> first = read_entry(generation.extents.find_extent(first_index));
  if (!first || successor.entry.is_unconfirmed() || is_lossy_seal(successor.entry)) return first_index;
  // A snapshot follows the command that has closed the previous generation.
  const std::uint8_t kind = successor.entry.kind;
  const std::uint64_t batch_end_index = kind == kRecordsEntryKind
                                            ? successor.index + 1
                                            : successor.index - (kind == kSnapshotEntryKind ? 1 : 0);
  const std::uint64_t commit_index = std::min(end_index, batch_end_index);
  if (commit_index <= first_index ||
      !has_only_batches(*first, first_index, successor.entry, batch_end_index - 1))
    return first_index;
  const std::optional<Entry> last_batch = read_entry(generation.extents.find_extent(commit_index - 1));
  return last_batch && has_only_batches(*first, first_index, *last_batch, commit_index - 1) ? commit_index
                                                                                            : first_index;
}

std::optional<Entry> SegmentRun::read_entry(std::optional<Extent> extent) {
  if (!extent) return std::nullopt;
  extent->range.end = extent->range.begin + 1;
  std::vector<Entry> entries = reader_.read_entries(*extent);
  if (entries.empty()) return std::nullopt;
  return std::move(entries.front());
}

}  // namespace hst::storage::segments
