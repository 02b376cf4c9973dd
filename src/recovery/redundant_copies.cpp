#include "recovery/redundant_copies.h"

namespace hst::core {
namespace {

constexpr std::size_t kMaxEntryCount = 64;

}  // namespace

void RedundantCopies::add(OffsetRange range, int count, TimePoint due_time) {
  const auto successor = std::partition_point(
      entries_.begin(), entries_.end(), [&](const Entry& entry) { return entry.range.begin < range.begin; });
  entries_.insert(successor, {range, count, due_time});
  if (entries_.size() > kMaxEntryCount) entries_.pop_back();
}

void RedundantCopies::handle_sent(OffsetRange range, TimePoint next_due_time) {
  for (Entry& entry : entries_) {
    if (entry.range.begin >= range.begin && entry.range.end <= range.end)
      entry = {entry.range, entry.count - 1, next_due_time};
  }
  std::erase_if(entries_, [](const Entry& entry) { return entry.count == 0; });
  if (is_empty()) entries_.shrink_to_fit();
}

void RedundantCopies::retain(const OffsetRangeSet& unreceived) {
  for (Entry& entry : entries_) {
    OffsetRange remainder{entry.range.end, entry.range.begin};
    unreceived.visit_intersection(entry.range, [&](OffsetRange part) {
      remainder = {std::min(remainder.begin, part.begin), part.end};
    });
    entry.range = remainder;
  }
  std::erase_if(entries_, [](const Entry& entry) { return entry.range.is_empty(); });
  if (is_empty()) entries_.shrink_to_fit();
}

void RedundantCopies::remove_from(StreamOffset offset) {
  while (!is_empty() && entries_.back().range.begin >= offset) entries_.pop_back();
  if (is_empty()) entries_.shrink_to_fit();
}

OffsetRange RedundantCopies::extend(OffsetRange range, std::size_t max_size) const {
  for (const Entry& entry : entries_) {
    const OffsetRange extended{std::min(range.begin, entry.range.begin),
                               std::max(range.end, entry.range.end)};
    if (extended.get_size() <= max_size) range = extended;
  }
  return range;
}

const RedundantCopies::Entry& RedundantCopies::get_next_entry() const {
  return *std::min_element(entries_.begin(), entries_.end(), [](const Entry& left, const Entry& right) {
    return left.due_time < right.due_time;
  });
}

}  // namespace hst::core
