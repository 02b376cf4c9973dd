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

// The records of one log that name one node, as sets of indexes. A change costs time only for its own range.
struct HeldSpans {
  void set_record(const SpanRecord& record, const std::string& node_name);
  void raise_floor(std::uint64_t index);

  std::uint64_t floor = 0;
  // Only the first has indexes below the floor.
  IndexSet recorded_indexes;
  IndexSet kept_indexes;                           // The node is a holder or a spare holder.
  IndexSet fetched_indexes;                        // The node is a holder.
  std::map<std::string, IndexSet> source_indexes;  // The other nodes that may have some of those.

 private:
  void erase_indexes(core::Range<std::uint64_t> range);
  void index_record(const SpanRecord& record, const std::string& node_name);

  std::map<LogRange, SpanRecord> records_;
  std::uint64_t max_length_ = 0;  // Of a record. It bounds the search for overlapping ones.
};

}  // namespace hst::storage
