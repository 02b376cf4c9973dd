#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstdint>

#include "hst/types.h"

namespace hst::core {

// The half-open range [begin, end).
template <typename Value>
struct Range {
  Value begin{};
  Value end{};

  bool is_empty() const { return begin >= end; }
  std::uint64_t get_size() const { return end - begin; }
  bool contains_range(const Range& other) const { return begin <= other.begin && other.end <= end; }
  bool operator==(const Range&) const = default;
};

// A set of values, stored as ascending ranges that neither overlap nor touch. Up to `kInlineCount`
// ranges need no allocation.
template <typename Value, std::size_t kInlineCount = 1>
class RangeSet {
 public:
  auto begin() const { return ranges_.begin(); }
  auto end() const { return ranges_.end(); }
  auto rbegin() const { return ranges_.rbegin(); }
  auto rend() const { return ranges_.rend(); }
  bool empty() const { return ranges_.empty(); }
  std::size_t size() const { return ranges_.size(); }
  const Range<Value>& front() const { return ranges_.front(); }
  void clear() { ranges_.clear(); }
  void shrink_to_fit() { ranges_.shrink_to_fit(); }

  bool contains(Value value) const {
    const auto range = find_first_ending_after(value);
    return range != end() && range->begin <= value;
  }

  bool contains_range(Range<Value> query) const {
    const auto range = find_first_ending_after(query.begin);
    return query.is_empty() || (range != end() && range->contains_range(query));
  }

  void insert(Range<Value> added) {
    if (added.is_empty()) return;
    if (empty() || ranges_.back().end < added.begin) return ranges_.push_back(added);
    if (ranges_.back().end == added.begin) {
      ranges_.back().end = added.end;
      return;
    }
    const auto first = std::partition_point(ranges_.begin(), ranges_.end(),
                                            [&](const auto& range) { return range.end < added.begin; });
    auto last = first;
    for (; last != end() && last->begin <= added.end; ++last) {
      added = {std::min(added.begin, last->begin), std::max(added.end, last->end)};
    }
    if (first == last) {
      ranges_.insert(first, added);
      return;
    }
    *first = added;
    if (first + 1 != last) ranges_.erase(first + 1, last);
  }

  void erase(Range<Value> removed) {
    if (empty() || removed.is_empty()) return;
    auto first = ranges_.begin() + (find_first_ending_after(removed.begin) - begin());
    if (first == end()) return;
    if (first->begin < removed.begin) {
      const Range<Value> remainder{removed.end, first->end};
      first->end = removed.begin;
      ++first;
      if (!remainder.is_empty()) {
        ranges_.insert(first, remainder);
        return;
      }
    }
    auto last = first;
    while (last != end() && last->end <= removed.end) ++last;
    if (last != end()) last->begin = std::max(last->begin, removed.end);
    ranges_.erase(first, last);
    if (empty()) clear();  // Frees the allocation.
  }

  // Calls `visitor` with each part of `query` that is in the set.
  template <typename Visitor>
  void visit_intersection(Range<Value> query, Visitor visitor) const {
    for (auto range = find_first_ending_after(query.begin); range != end() && range->begin < query.end;
         ++range) {
      visitor(Range<Value>{std::max(range->begin, query.begin), std::min(range->end, query.end)});
    }
  }

 private:
  auto find_first_ending_after(Value value) const {
    return std::partition_point(begin(), end(), [&](const auto& range) { return range.end <= value; });
  }

  absl::InlinedVector<Range<Value>, kInlineCount> ranges_;
};

using OffsetRange = Range<StreamOffset>;
using OffsetRangeSet = RangeSet<StreamOffset>;

}  // namespace hst::core
