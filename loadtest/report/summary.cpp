#include "loadtest/report/summary.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "support/units.h"

namespace hst::report {
namespace {

// A group of fields, such as "orders", under a row heading.
using Groups = std::vector<std::pair<std::string, const ReportFields*>>;

std::string format_value(const ReportFields& value) {
  if (value.is_null()) return "-";
  if (!value.is_number()) return value.dump();
  const double number = value;
  if (number >= 1000 || value.is_number_integer()) {
    return fmt::format("{}", fmt::group_digits(static_cast<std::uint64_t>(std::round(number))));
  }
  return fmt::format("{:.2f}", number);
}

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
  Table table{{title}};
  for (const auto& [key, value] : groups.front().second->items()) {
    if (!value.is_object()) table.front().push_back(absl::StrReplaceAll(key, {{"_", " "}}));
  }
  for (const auto& [heading, group] : groups) {
    Row& row = table.emplace_back(Row{heading});
    const bool has_samples = group->contains("count") && (*group)["count"] > 0;
    for (const ReportFields& value : *group) {
      if (!value.is_object())
        row.push_back(value.is_null() && has_samples ? "infinite" : format_value(value));
    }
  }
  return table;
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
  return make_table("Latency (ms)", groups);
}

Table make_expectation_table(const ReportFields& expectations) {
  Table table{{"Expectation", "min", "max", "actual", "result"}};
  for (const ReportFields& expectation : expectations) {
    const auto format_bound = [&](const char* key) {
      return expectation.contains(key) ? fmt::to_string(expectation[key].get<double>()) : "";
    };
    table.push_back({expectation["field"].get<std::string>(), format_bound("min"), format_bound("max"),
                     format_value(expectation["value"]), expectation["passed"] ? "ok" : "FAILED"});
  }
  return table;
}

std::string format_table(const Table& table) {
  std::vector<std::size_t> widths(table.front().size());
  for (const Row& row : table) {
    for (std::size_t column = 0; column < row.size(); ++column)
      widths[column] = std::max(widths[column], row[column].size());
  }
  std::string text;
  for (const Row& row : table) {
    text += fmt::format("{:<{}}", row.front(), widths.front());
    for (std::size_t column = 1; column < row.size(); ++column)
      text += fmt::format("  {:>{}}", row[column], widths[column]);
    text += '\n';
  }
  return text;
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
  for (const Table& table : summary.tables) text += format_table(table) + '\n';
  for (const std::string& error : summary.errors) text += fmt::format("error: {}\n", error);
  return text + fmt::format("{} {} ({})\n", summary.verdict, summary.scenario_name, summary.description);
}

}  // namespace hst::report
