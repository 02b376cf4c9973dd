// The records `spans/LOG/BEGIN-END` and `floors/LOG`. docs/internals/spans.md has their rules.
#pragma once

#include <set>

#include "controller/records.h"
#include "hst/span_types.h"

namespace hst::controller {

// A deleted span leaves no record, because its log's floor outranks any copy that returns.
inline constexpr std::string_view kSpanPrefix = "spans/";
inline constexpr std::string_view kFloorPrefix = "floors/";

struct FloorRecord {
  Incarnation log;
  std::uint64_t index = 0;  // The earlier entries have expired.
  // The nodes that have had some of them, and therefore keep this record.
  std::set<std::string, std::less<>> reader_names;

  bool operator==(const FloorRecord&) const = default;
};

// Keys are in the order of their ranges. The decoders throw Error.
std::string make_span_key(const LogRange& range);
std::string encode_span(const SpanRecord& span);
SpanRecord decode_span(std::string_view value);
std::string make_floor_key(Incarnation log);
std::string encode_floor(const FloorRecord& floor);
FloorRecord decode_floor(std::string_view value);

// As in RecordKind. A merge takes the higher roles, floors and times.
std::vector<std::string> list_span_readers(std::string_view key, std::string_view value);
std::string merge_span_values(std::string_view stored_value, std::string_view view_value);
std::vector<std::string> list_floor_readers(std::string_view key, std::string_view value);
std::string merge_floor_values(std::string_view stored_value, std::string_view view_value);

inline bool is_deleted_span(std::string_view key, const Record& record) {
  return record.value.empty() && key.starts_with(kSpanPrefix);
}
// What a store holds for the record.
inline std::optional<std::string> encode_stored_record(std::string_view key, const Record& record) {
  return is_deleted_span(key, record) ? std::nullopt : std::optional{encode_record(record)};
}
// Adds `changes` to a client's `records`.
void apply_record_changes(RecordMap& records, const RecordMap& changes);
// For a client, which gets no deletions of spans: adds those of `records` that the floors in `changes` imply.
void add_span_deletions(const RecordMap& records, RecordMap& changes);

// Adds the spans and floors among `changes` to `update`. Returns whether there are any.
bool add_span_changes(const RecordMap& changes, SpanUpdate& update);

}  // namespace hst::controller
