#pragma once

#include <vector>

#include "base/range_set.h"

namespace hst::core {

// The recently sent ranges that are to be sent again without waiting for evidence of their loss.
class RedundantCopies {
 public:
  // Schedules `count` copies of `range`, the first at `due_time`. At capacity it keeps the lowest offsets,
  // because their loss delays the most bytes.
  void add(OffsetRange range, int count, TimePoint due_time);
  // Counts a transmission of `range` as a copy of each range within it.
  void handle_sent(OffsetRange range, TimePoint next_due_time);
  // Forgets the ranges that have arrived.
  void retain(const OffsetRangeSet& unreceived);
  // Forgets the ranges that begin at `offset` or later.
  void remove_from(StreamOffset offset);

  bool is_empty() const { return entries_.empty(); }
  TimePoint get_due_time() const { return is_empty() ? kNever : get_next_entry().due_time; }
  OffsetRange get_next_range() const { return get_next_entry().range; }
  // Extends `range` over the scheduled ranges that fit with it into `max_size` bytes.
  OffsetRange extend(OffsetRange range, std::size_t max_size) const;

 private:
  struct Entry {
    OffsetRange range;
    int count;
    TimePoint due_time;
  };

  const Entry& get_next_entry() const;

  std::vector<Entry> entries_;  // Ascending by offset.
};

}  // namespace hst::core
