#pragma once

#include "hst/span_types.h"
#include "storage/chunks/chunk_catalog.h"

namespace hst::storage {

inline IndexSet subtract_indexes(IndexSet indexes, const IndexSet& removed) {
  for (const auto& range : removed) indexes.erase(range);
  return indexes;
}

inline IndexSet intersect_indexes(const IndexSet& first, const IndexSet& second) {
  IndexSet indexes;
  for (const auto& query : first)
    second.visit_intersection(query, [&](auto range) { indexes.insert(range); });
  return indexes;
}

// The records of one log that name one node.
struct HeldSpans {
  std::map<LogRange, SpanRecord> records;
  std::uint64_t floor = 0;
  // The next four follow from those two by index_records(). Only the first has indexes below the floor.
  IndexSet recorded_indexes;
  IndexSet kept_indexes;                           // The node is a holder or a spare holder.
  IndexSet fetched_indexes;                        // The node is a holder.
  std::map<std::string, IndexSet> source_indexes;  // The other nodes that may have some of those.

  void index_records(const std::string& node_name) {
    std::erase_if(records, [this](const auto& entry) { return entry.first.end_index <= floor; });
    for (IndexSet* indexes : {&recorded_indexes, &kept_indexes, &fetched_indexes}) indexes->clear();
    source_indexes.clear();
    recorded_indexes.insert({0, floor});
    for (const auto& [span_range, record] : records) {
      const auto own = record.roles.find(node_name);
      if (own == record.roles.end()) continue;
      const core::Range<std::uint64_t> range{std::max(floor, span_range.begin_index), span_range.end_index};
      recorded_indexes.insert(range);
      if (own->second != SpanRole::kFormerHolder) kept_indexes.insert(range);
      if (own->second != SpanRole::kHolder) continue;
      fetched_indexes.insert(range);
      for (const auto& [name, role] : record.roles) {
        if (role != SpanRole::kFormerHolder && name != node_name) source_indexes[name].insert(range);
      }
    }
  }
};

}  // namespace hst::storage
