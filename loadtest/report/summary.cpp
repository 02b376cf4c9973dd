#include "loadtest/report/summary.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "loadtest/report/time_tables.h"
#include "support/units.h"

namespace hst::report {
namespace {

// A group of fields, such as "orders", under a row heading.
using Groups = std::vector<std::pair<std::string, const ReportFields*>>;

// The total, followed by each class if there are several.
Groups list_groups(const ReportFields& fields, const std::string& heading, const char* path) {
  const ReportFields::json_pointer pointer(path);
  Groups groups{{heading, &fields.at(pointer)}};
  if (!fields.contains("classes") || fields["classes"].size() == 1) return groups;
  for (const auto& [name, class_fields] : fields["classes"].items()) {
    if (class_fields.contains(pointer)) groups.emplace_back("  " + name, &class_fields.at(pointer));
  }
  return groups;
}

// One column for each number in the groups.
Table make_table(const std::string& title, const Groups& groups) {
  std::vector<Row> rows{{title}};
  for (const auto& [key, value] : groups.front().second->items()) {
    if (!value.is_object()) rows.front().push_back(absl::StrReplaceAll(key, {{"_", " "}}));
  }
  for (const auto& [heading, group] : groups) {
    Row& row = rows.emplace_back(Row{heading});
    for (const auto& [key, value] : group->items()) {
      if (!value.is_object())
        row.push_back(group->contains("count") ? format_percentile(*group, key) : format_value(value));
    }
  }
  return {rows};
}

Table make_latency_table(const ReportFields& fields) {
  Groups groups;
  for (const auto& [heading, path] : {std::pair{"handoff delay", "/handoffs/delay_ms"},
                                      {"handoff duration", "/handoffs/duration_ms"},
                                      {"failover delay", "/connections/failover_delay_ms"},
                                      {"background latency", "/background_latency_ms"}}) {
    std::ranges::copy(list_groups(fields, heading, path), std::back_inserter(groups));
  }
  groups.emplace_back("logon", &fields["connections"]["logon_ms"]);
  groups.emplace_back("admission handoff duration", &fields["admission_handoffs"]["duration_ms"]);
  groups.emplace_back("generator lag", &fields["generator_lag_ms"]);
  groups.emplace_back("control: UDP round trip", &fields["controls"]["round_trip_ms"]);
  groups.emplace_back("control: 4 KiB sync", &fields["controls"]["sync_ms"]);
  return make_table("Latency (ms)", groups);
}

Table make_failure_table(const ReportFields& groups) {
  Table table{.rows = {{"Unexplained failures, by owner", "from s", "to s", "count", "reason"}},
              .ends_with_text = true};
  for (const ReportFields& group : groups) {
    table.rows.push_back({group["owner"].get<std::string>(), group["begin_s"].dump(), group["end_s"].dump(),
                          format_value(group["count"]), group["reason"].get<std::string>()});
  }
  return table;
}

Table make_expectation_table(const ReportFields& expectations) {
  std::vector<Row> rows{{"Expectation", "min", "max", "actual", "result"}};
  for (const ReportFields& expectation : expectations) {
    const auto format_bound = [&](const char* key) {
      return expectation.contains(key) ? fmt::to_string(expectation[key].get<double>()) : "";
    };
    rows.push_back({expectation["field"].get<std::string>(), format_bound("min"), format_bound("max"),
                    format_value(expectation["value"]), expectation["passed"] ? "ok" : "FAILED"});
  }
  return {rows};
}

}  // namespace

Summary make_summary(const scenario::Scenario& scenario, const ReportFields& fields) {
  // A violation is a failure whatever the load was.
  const bool is_invalid = !fields["valid"] && fields["violation_count"] == 0;
  Summary summary{.verdict = fields["passed"] ? "PASSED"
                             : is_invalid     ? "INVALID"
                                              : "FAILED",
                  .scenario_name = fields["scenario"],
                  .description = fmt::format(
                      "terminals: {}, admission nodes: {}, gateways: {}, duration: {}, seed: {}",
                      fmt::group_digits(scenario.get_terminal_count()), scenario.admission_count,
                      scenario.gateway_count, format_duration(scenario.duration), fields["seed"].dump()),
                  .errors = fields["errors"]};
  for (const auto& [label, path] : {std::pair{"orders answered", "/orders/answered"},
                                    {"orders lost", "/orders/lost"},
                                    {"orders duplicated", "/orders/duplicated"},
                                    {"connections failed", "/connections/failed"},
                                    {"handoffs committed", "/handoffs/committed"},
                                    {"p99 handoff delay (ms)", "/handoffs/delay_ms/p99"},
                                    {"p99 handoff duration (ms)", "/handoffs/duration_ms/p99"}}) {
    summary.headlines.emplace_back(label, format_value(fields.at(ReportFields::json_pointer(path))));
  }
  Groups handoffs = list_groups(fields, "between gateways", "/handoffs");
  handoffs.emplace_back("from admission", &fields["admission_handoffs"]);
  summary.tables = {make_latency_table(fields),
                    make_table("Orders", list_groups(fields, "total", "/orders")),
                    make_table("Connections", list_groups(fields, "total", "/connections")),
                    make_table("Handoffs", handoffs),
                    make_table("Drains", list_groups(fields, "total", "/drains")),
                    make_table("Servers", list_groups(fields, "total", "/servers")),
                    make_table("Wire", list_groups(fields, "total", "/wire")),
                    make_table("History", list_groups(fields, "total", "/history"))};
  const std::vector<Table> time_tables = make_time_tables(fields);
  summary.tables.insert(summary.tables.begin(), time_tables.begin(), time_tables.end());
  if (!fields["unexplained_failures"].empty())
    summary.tables.push_back(make_failure_table(fields["unexplained_failures"]));
  if (!fields["expectations"].empty())
    summary.tables.push_back(make_expectation_table(fields["expectations"]));
  for (const ReportFields& expectation : fields["expectations"]) {
    if (expectation["passed"]) continue;
    summary.errors.push_back(fmt::format("{} is {}, outside the expected range",
                                         expectation["field"].get<std::string>(),
                                         expectation["value"].dump()));
  }
  return summary;
}

std::string format_text_report(const Summary& summary) {
  std::string text;
  for (const Table& table : summary.tables) {
    if (table.is_in_text_report) text += format_table(table) + '\n';
  }
  for (const std::string& error : summary.errors) text += fmt::format("error: {}\n", error);
  return text + fmt::format("{} {} ({})\n", summary.verdict, summary.scenario_name, summary.description);
}

}  // namespace hst::report
