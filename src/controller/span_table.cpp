#include "controller/span_table.h"

#include <algorithm>

namespace hst::controller {

std::vector<LogRange> HolderNode::list_missing_ranges(const LogRange& range) const {
  std::vector<LogRange> ranges;
  auto missing = std::ranges::partition_point(report.missing_ranges, [&](const LogRange& other) {
    return std::tie(other.log, other.end_index) <= std::tie(range.log, range.begin_index);
  });
  for (; missing != report.missing_ranges.end() && missing->overlaps_range(range); ++missing) {
    ranges.push_back({range.log, std::max(range.begin_index, missing->begin_index),
                      std::min(range.end_index, missing->end_index)});
  }
  return ranges;
}

bool HolderNode::has_reported(const Span& span) const {
  const auto entry = span.naming_numbers.find(name);
  return is_connected && entry != span.naming_numbers.end() && report.version_number >= entry->second &&
         entry->second != SpanTable::kUncommittedNumber;
}

bool HolderNode::has_confirmed(const Span& span) const {
  return is_available() && has_reported(span) && list_missing_ranges(span.record.range).empty();
}

HolderNode& SpanTable::get_node(const std::string& name) {
  const auto [entry, is_new] = nodes_.try_emplace(name);
  if (is_new) entry->second = {.name = name, .absence_start = start_time_};
  return entry->second;
}

void SpanTable::unindex_span(const Span& span) {
  age_order_.erase({span.record.record_time, span.record.range});
  for (const auto& [name, number] : span.naming_numbers) {
    HolderNode& node = get_node(name);
    node.spans.erase(span.record.range);
    node.spans_size -= span.record.size;
  }
}

void SpanTable::set_span(SpanRecord record, std::uint64_t commit_number, TimePoint now) {
  const LogRange range = record.range;
  const auto [entry, is_new] = spans_.try_emplace(range);
  Span& span = entry->second;
  if (is_new) {
    span = {.creation_number = commit_number, .creation_time = now};
  } else {
    unindex_span(span);
  }
  span.creation_number = std::min(span.creation_number, commit_number);
  for (const auto& [name, role] : record.roles) {
    HolderNode& node = get_node(name);
    if (role == SpanRole::kFormerHolder) {
      span.naming_numbers.erase(name);
      continue;
    }
    std::uint64_t& number = span.naming_numbers.try_emplace(name, commit_number).first->second;
    // A drained node's disk may have been replaced since its last report as a spare holder.
    const auto previous = span.record.roles.find(name);
    const bool is_promoted = previous != span.record.roles.end() && previous->second < role;
    number = is_promoted ? commit_number : std::min(number, commit_number);
    node.spans.insert(range);
    node.spans_size += record.size;
  }
  age_order_.emplace(record.record_time, range);
  max_lengths_[range.log] = std::max(max_lengths_[range.log], range.end_index - range.begin_index);
  span.record = std::move(record);
}

void SpanTable::erase_span(const LogRange& range) { unindex_span(spans_.extract(range).mapped()); }

std::vector<LogRange> SpanTable::list_expired_spans(const FloorRecord& floor) const {
  std::vector<LogRange> ranges;
  for (const Span* span : list_overlapping_spans({floor.log, 0, floor.index})) {
    if (span->record.range.end_index <= floor.index) ranges.push_back(span->record.range);
  }
  return ranges;
}

std::uint64_t SpanTable::get_floor_index(Incarnation log) const {
  const auto entry = floors_.find(log);
  return entry == floors_.end() ? 0 : entry->second.index;
}

FloorRecord SpanTable::get_floor(Incarnation log) const {
  const auto entry = floors_.find(log);
  return entry == floors_.end() ? FloorRecord{log} : entry->second;
}

std::vector<const Span*> SpanTable::list_overlapping_spans(const LogRange& range) const {
  std::vector<const Span*> spans;
  const auto max_length = max_lengths_.find(range.log);
  if (max_length == max_lengths_.end() || range.is_empty()) return spans;
  const auto end = spans_.lower_bound({range.log, range.end_index, 0});
  for (auto entry = spans_.lower_bound(
           {range.log, range.begin_index - std::min(range.begin_index, max_length->second), 0});
       entry != end; ++entry) {
    if (entry->first.overlaps_range(range)) spans.push_back(&entry->second);
  }
  return spans;
}

}  // namespace hst::controller
