#include "controller/span_records.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "controller/field_reader.h"

namespace hst::controller {
namespace {

// In the order of SpanRole.
constexpr std::array<std::string_view, 3> kHolderRoleNames{"former", "spare", "holder"};

void visit_values(const RecordMap& records, std::string_view prefix, const auto& visitor) {
  for (auto entry = records.lower_bound(prefix); entry != records.end() && entry->first.starts_with(prefix);
       ++entry) {
    if (!entry->second.value.empty()) visitor(entry->second.value);
  }
}

SystemTime read_time(FieldReader& reader) {
  return SystemTime{Duration{reader.read_number<Duration::rep>()}};
}

}  // namespace

std::string make_span_key(const LogRange& range) {
  return fmt::format("{}{:016x}/{:016x}-{:016x}", kSpanPrefix, range.log.get_value(), range.begin_index,
                     range.end_index);
}

std::string encode_span(const SpanRecord& span) {
  std::string text = fmt::format("{} {} {} {} {} {} {} {} ", span.range.log.get_value(),
                                 span.range.begin_index, span.range.end_index, span.owner_name, span.size,
                                 span.entry_time.time_since_epoch().count(),
                                 span.record_time.time_since_epoch().count(), span.roles.size());
  for (const auto& [name, role] : span.roles)
    text += fmt::format("{} {} ", name, kHolderRoleNames.at(static_cast<std::size_t>(role)));
  return text;
}

SpanRecord decode_span(std::string_view value) {
  FieldReader reader{value};
  SpanRecord span{{Incarnation{reader.read_number()}, reader.read_number(), reader.read_number()},
                  std::string{reader.read_field()},
                  reader.read_number(),
                  read_time(reader),
                  read_time(reader)};
  if (span.range.is_empty()) reader.throw_malformed_record();
  for (std::uint64_t count = reader.read_number(); count > 0; --count) {
    const std::string name{reader.read_field()};
    span.roles[name] = reader.read_choice<SpanRole>(kHolderRoleNames);
  }
  return span;
}

std::string make_floor_key(Incarnation log) {
  return fmt::format("{}{:016x}", kFloorPrefix, log.get_value());
}

std::string encode_floor(const FloorRecord& floor) {
  std::string text = fmt::format("{} {} {} ", floor.log.get_value(), floor.index, floor.reader_names.size());
  for (const std::string& name : floor.reader_names) text += name + ' ';
  return text;
}

FloorRecord decode_floor(std::string_view value) {
  FieldReader reader{value};
  FloorRecord floor{Incarnation{reader.read_number()}, reader.read_number()};
  for (std::uint64_t count = reader.read_number(); count > 0; --count)
    floor.reader_names.emplace(reader.read_field());
  return floor;
}

std::vector<std::string> list_span_readers(std::string_view, std::string_view value) {
  std::vector<std::string> names;
  for (const auto& [name, role] : decode_span(value).roles) names.push_back(name);
  return names;
}

std::string merge_span_values(std::string_view stored_value, std::string_view view_value) {
  SpanRecord span = decode_span(stored_value);
  const SpanRecord other = decode_span(view_value);
  if (span.owner_name.empty()) span.owner_name = other.owner_name;
  span.entry_time = std::max(span.entry_time, other.entry_time);
  span.record_time = std::max(span.record_time, other.record_time);
  for (const auto& [name, role] : other.roles) span.roles[name] = std::max(span.roles[name], role);
  return encode_span(span);
}

std::vector<std::string> list_floor_readers(std::string_view, std::string_view value) {
  const FloorRecord floor = decode_floor(value);
  return {floor.reader_names.begin(), floor.reader_names.end()};
}

std::string merge_floor_values(std::string_view stored_value, std::string_view view_value) {
  FloorRecord floor = decode_floor(stored_value);
  FloorRecord other = decode_floor(view_value);
  floor.index = std::max(floor.index, other.index);
  floor.reader_names.merge(other.reader_names);
  return encode_floor(floor);
}

void apply_record_changes(RecordMap& records, const RecordMap& changes) {
  for (const auto& [key, record] : changes) {
    if (is_deleted_span(key, record)) {
      records.erase(key);
    } else {
      records.insert_or_assign(key, record);
    }
  }
}

void add_span_deletions(const RecordMap& records, RecordMap& changes) {
  std::vector<std::string> keys;
  visit_values(changes, kFloorPrefix, [&](std::string_view value) {
    const FloorRecord floor = decode_floor(value);
    for (const RecordMap* spans : {&records, &std::as_const(changes)}) {
      const auto end = spans->lower_bound(make_span_key({floor.log, floor.index, 0}));
      for (auto entry = spans->lower_bound(make_span_key({floor.log})); entry != end; ++entry) {
        if (decode_span(entry->second.value).range.end_index <= floor.index) keys.push_back(entry->first);
      }
    }
  });
  for (const std::string& key : keys) changes[key] = {};
}

bool add_span_changes(const RecordMap& changes, SpanUpdate& update) {
  bool has_changes = false;
  visit_values(changes, kSpanPrefix, [&](std::string_view value) {
    update.spans.push_back(decode_span(value));
    has_changes = true;
  });
  visit_values(changes, kFloorPrefix, [&](std::string_view value) {
    const FloorRecord floor = decode_floor(value);
    update.floors[floor.log] = floor.index;
    has_changes = true;
  });
  return has_changes;
}

}  // namespace hst::controller
