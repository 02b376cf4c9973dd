#pragma once

#include <absl/container/btree_map.h>

#include "base/range_set.h"
#include "storage/migration/segment_items.h"

namespace hst::storage::segments {

using IndexSet = core::RangeSet<std::uint64_t>;

std::vector<IndexRange> list_ranges(const IndexSet& indexes);

// Extents of one log that do not overlap.
class ExtentMap {
 public:
  // Replaces the entries that `extent` overlaps.
  void insert_extent(const Extent& extent);
  // The same, for entries in the order in which they were written. Consecutive calls may share an extent.
  void append_extent(const Extent& extent);
  void erase_range(IndexRange range);
  // Returns the end index of the last extent removed, or zero.
  std::uint64_t erase_segments(const std::function<bool(std::uint64_t number)>& predicate);

  // The part from `index` on of the extent that contains it.
  std::optional<Extent> find_extent(std::uint64_t index) const;
  std::vector<Extent> list_extents() const;
  // Requires that there is one.
  const Extent& get_last_extent() const { return extents_.rbegin()->second; }
  const IndexSet& get_indexes() const { return indexes_; }
  std::uint64_t get_end_index() const { return indexes_.empty() ? 0 : indexes_.rbegin()->end; }

 private:
  // The extent that append_extent() can lengthen. Any other change ends it: after a truncation, a reader
  // would find the replaced entries first.
  struct Tail {
    std::uint64_t begin_index = 0;
    std::uint64_t last_batch_offset = 0;
  };

  absl::btree_map<std::uint64_t, Extent> extents_;  // By begin index.
  IndexSet indexes_;
  std::optional<Tail> tail_;
};

}  // namespace hst::storage::segments
