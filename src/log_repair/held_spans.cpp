#include "log_repair/held_spans.h"

namespace hst::storage {

void HeldSpans::set_record(const SpanRecord& record, const std::string& node_name) {
  const LogRange& range = record.range;
  if (range.end_index <= floor) return;
  records_[range] = record;
  max_length_ = std::max(max_length_, range.end_index - range.begin_index);
  erase_indexes({range.begin_index, range.end_index});
  const auto end = records_.lower_bound({range.log, range.end_index, 0});
  const std::uint64_t first_index = range.begin_index - std::min(range.begin_index, max_length_);
  for (auto entry = records_.lower_bound({range.log, first_index, 0}); entry != end; ++entry) {
    if (entry->first.overlaps_range(range)) index_record(entry->second, node_name);
  }
}

void HeldSpans::raise_floor(std::uint64_t index) {
  floor = std::max(floor, index);
  recorded_indexes.insert({0, floor});
  erase_indexes({0, floor});
  for (auto entry = records_.begin(); entry != records_.end() && entry->first.begin_index < floor;)
    entry = entry->first.end_index <= floor ? records_.erase(entry) : std::next(entry);
}

void HeldSpans::erase_indexes(core::Range<std::uint64_t> range) {
  kept_indexes.erase(range);
  fetched_indexes.erase(range);
  for (auto& [name, indexes] : source_indexes) indexes.erase(range);
  std::erase_if(source_indexes, [](const auto& entry) { return entry.second.empty(); });
}

void HeldSpans::index_record(const SpanRecord& record, const std::string& node_name) {
  const auto own = record.roles.find(node_name);
  if (own == record.roles.end()) return;
  const core::Range<std::uint64_t> range{std::max(floor, record.range.begin_index), record.range.end_index};
  recorded_indexes.insert(range);
  if (own->second != SpanRole::kFormerHolder) kept_indexes.insert(range);
  if (own->second != SpanRole::kHolder) return;
  fetched_indexes.insert(range);
  for (const auto& [name, role] : record.roles) {
    if (role != SpanRole::kFormerHolder && name != node_name) source_indexes[name].insert(range);
  }
}

}  // namespace hst::storage
