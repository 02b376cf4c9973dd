#include "controller/span_messages.h"

#include <nlohmann/json.hpp>

namespace hst {
namespace {

using Json = nlohmann::json;

// Unlike the durations of commands, these may exceed a year.
Duration read_duration(const Json& value) { return Duration{value.get<Duration::rep>()}; }

}  // namespace

static void to_json(Json& value, const Incarnation& log) { value = log.get_value(); }
static void from_json(const Json& value, Incarnation& log) { log = Incarnation{value.get<std::uint64_t>()}; }

static void to_json(Json& value, const LogRange& range) {
  value = Json::array({range.log, range.begin_index, range.end_index});
}
static void from_json(const Json& value, LogRange& range) { range = {value.at(0), value.at(1), value.at(2)}; }

static void to_json(Json& value, const UnrecordedSpan& span) {
  value = Json::array({span.range, span.owner_name, span.size, span.entry_time.time_since_epoch().count(),
                       span.member_names});
}
static void from_json(const Json& value, UnrecordedSpan& span) {
  span = {value.at(0), value.at(1), value.at(2), SystemTime{read_duration(value.at(3))}, value.at(4)};
}

void to_json(Json& value, const HolderReport& report) {
  value = {{"version_number", report.version_number},        {"missing_ranges", report.missing_ranges},
           {"unwritten_ranges", report.unwritten_ranges},    {"unrecorded_spans", report.unrecorded_spans},
           {"expired_ranges", report.expired_ranges},        {"is_disk_failed", report.is_disk_failed},
           {"time", report.time.time_since_epoch().count()}, {"replica_count", report.replica_count},
           {"repair_delay", report.repair_delay.count()},    {"retention_age", report.retention_age.count()},
           {"max_held_size", report.max_held_size}};
}

void from_json(const Json& value, HolderReport& report) {
  report = {.version_number = value.at("version_number"),
            .missing_ranges = value.at("missing_ranges"),
            .unwritten_ranges = value.at("unwritten_ranges"),
            .unrecorded_spans = value.at("unrecorded_spans"),
            .expired_ranges = value.at("expired_ranges"),
            .is_disk_failed = value.at("is_disk_failed"),
            .time = SystemTime{read_duration(value.at("time"))},
            .replica_count = value.at("replica_count"),
            .repair_delay = read_duration(value.at("repair_delay")),
            .retention_age = read_duration(value.at("retention_age")),
            .max_held_size = value.at("max_held_size")};
}

void to_json(Json& value, const SpanStatus& status) {
  value = {{"under_replicated_logs", status.under_replicated_logs}, {"lost_ranges", status.lost_ranges}};
}

void from_json(const Json& value, SpanStatus& status) {
  status = {value.at("under_replicated_logs"), value.at("lost_ranges")};
}

}  // namespace hst
