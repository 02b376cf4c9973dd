#include "storage/migration/extent_map.h"

namespace hst::storage::segments {
namespace {

// A reader of an extent reads the other logs' batches between its entries too. A longer gap than a disk reads
// in about a millisecond is worth the memory of another extent.
constexpr std::uint64_t kMaxGapSize = 1 << 20;

}  // namespace

std::vector<IndexRange> list_ranges(const IndexSet& indexes) {
  std::vector<IndexRange> ranges;
  for (const auto& range : indexes) ranges.push_back({range.begin, range.end});
  return ranges;
}

void ExtentMap::insert_extent(const Extent& extent) {
  if (extent.range.begin >= extent.range.end) return;
  erase_range(extent.range);
  extents_.emplace(extent.range.begin, extent);
  indexes_.insert({extent.range.begin, extent.range.end});
}

void ExtentMap::append_extent(const Extent& extent) {
  if (extent.range.begin >= extent.range.end) return;
  if (tail_) {
    const Extent& last = extents_.at(tail_->begin_index);
    if (last.range.end == extent.range.begin && last.generation == extent.generation &&
        last.is_copy == extent.is_copy && last.location.segment_number == extent.location.segment_number &&
        extent.location.batch_offset - tail_->last_batch_offset <= kMaxGapSize) {
      const std::uint64_t begin_index = tail_->begin_index;
      if (extent.range.begin < get_end_index()) erase_range(extent.range);  // Invalidates `last` and tail_.
      extents_.at(begin_index).range.end = extent.range.end;
      indexes_.insert({extent.range.begin, extent.range.end});
      tail_ = {begin_index, extent.location.batch_offset};
      return;
    }
  }
  insert_extent(extent);
  tail_ = {extent.range.begin, extent.location.batch_offset};
}

void ExtentMap::erase_range(IndexRange range) {
  tail_.reset();
  if (range.begin >= range.end) return;
  indexes_.erase({range.begin, range.end});
  const std::optional<Extent> suffix = find_extent(range.end);
  auto next = extents_.erase(extents_.lower_bound(range.begin), extents_.lower_bound(range.end));
  if (next != extents_.begin()) {
    IndexRange& previous = std::prev(next)->second.range;
    previous.end = std::min(previous.end, range.begin);
  }
  if (suffix) extents_.emplace(range.end, *suffix);
}

std::uint64_t ExtentMap::erase_segments(const std::function<bool(std::uint64_t)>& predicate) {
  std::vector<IndexRange> ranges;
  for (const auto& [begin_index, extent] : extents_) {
    if (predicate(extent.location.segment_number)) ranges.push_back(extent.range);
  }
  for (const IndexRange& range : ranges) erase_range(range);
  return ranges.empty() ? 0 : ranges.back().end;
}

std::optional<Extent> ExtentMap::find_extent(std::uint64_t index) const {
  if (!indexes_.contains(index)) return std::nullopt;
  Extent extent = std::prev(extents_.upper_bound(index))->second;
  extent.range.begin = index;
  return extent;
}

std::vector<Extent> ExtentMap::list_extents() const {
  std::vector<Extent> extents;
  for (const auto& [begin_index, extent] : extents_) extents.push_back(extent);
  return extents;
}

}  // namespace hst::storage::segments
