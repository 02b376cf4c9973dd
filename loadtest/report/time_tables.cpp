#include "loadtest/report/time_tables.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace hst::report {
namespace {

void append_cells(Row& row, const Row& cells) { row.insert(row.end(), cells.begin(), cells.end()); }

std::string format_phase_name(const ReportFields& phase) {
  return fmt::format("{:.1f} s: {}", phase["begin_s"].get<double>(), phase["name"].get<std::string>());
}

std::string format_duration_s(const ReportFields& duration_s) {
  return duration_s.is_null() ? "never" : format_value(duration_s);
}

std::string format_percentiles(const ReportFields& distribution) {
  if (distribution["count"] == 0) return "-";
  return format_percentile(distribution, "p50") + " / " + format_percentile(distribution, "p99");
}

std::string format_share(double share) { return fmt::format("{:.0f}%", 100 * share); }

std::string format_core_share(const ReportFields& cores, const char* key) {
  return cores.is_null() || cores["total"] == 0
             ? "-"
             : format_share(cores[key].get<double>() / cores["total"].get<double>());
}

std::string join_causes(const ReportFields& causes) {
  return fmt::format("{}", fmt::join(causes.get<Row>(), "; "));
}

Table make_phase_table(const ReportFields& phases) {
  Table table{.rows = {{"Phase (s)", "counted", "limit", "half", "90%", "last", "how the limit is counted"}},
              .ends_with_text = true};
  for (const ReportFields& phase : phases) {
    if (!phase.contains("count")) continue;
    std::string count = format_value(phase["count"]) + ' ' + phase["counted_unit"].get<std::string>();
    if (phase["unfinished_count"] > 0)
      count += fmt::format(", {} unfinished", format_value(phase["unfinished_count"]));
    table.rows.push_back({format_phase_name(phase), count, format_value(phase["limit_s"]),
                          format_duration_s(phase["half_s"]), format_duration_s(phase["p90_s"]),
                          format_duration_s(phase["last_s"]), phase["limit_formula"].get<std::string>()});
  }
  return table;
}

Table make_last_participant_table(const ReportFields& phases) {
  Table table{.rows = {{"The last ones", "machine", "s", "work", "loop running", "loop waiting", "steal",
                        "idle", "round trip p50 / p99", "sync p50 / p99", "why"}},
              .ends_with_text = true};
  for (const ReportFields& phase : phases) {
    if (!phase["last"].empty())
      table.rows.emplace_back(table.rows.front().size()).front() = format_phase_name(phase);
    for (const ReportFields& participant : phase["last"]) {
      const ReportFields& loop = participant["event_loop"];
      table.rows.push_back(
          {"  " + participant["name"].get<std::string>(), format_value(participant["machine"]),
           format_duration_s(participant["duration_s"]), format_value(participant["work"]),
           loop.is_null()
               ? "-"
               : format_share(loop["computing"].get<double>() + loop["system_calls"].get<double>()),
           loop.is_null() ? "-" : format_share(loop["waiting_for_core"]),
           format_core_share(participant["cores"], "steal"), format_core_share(participant["cores"], "idle"),
           format_percentiles(participant["controls"]["round_trip_ms"]),
           format_percentiles(participant["controls"]["sync_ms"]),
           participant["causes"].empty() ? "no outlier: waiting for others"
                                         : join_causes(participant["causes"])});
    }
  }
  return table;
}

Table make_request_table(const ReportFields& phases) {
  Table table{{{"Single requests (ms, p50 / p99)", "own delay", "handoff duration", "other orders",
                "order limit", "UDP round trip", "lost probes", "4 KiB sync"}}};
  for (const ReportFields& phase : phases) {
    Row& row = table.rows.emplace_back(Row{format_phase_name(phase), "-", "-"});
    for (const char* key : {"logon_ms", "failover_delay_ms"}) {
      if (phase.contains(key)) row[1] = format_percentiles(phase[key]);
    }
    if (phase.contains("handoffs")) {
      row[1] = format_percentiles(phase["handoffs"]["delay_ms"]);
      row[2] = format_percentiles(phase["handoffs"]["duration_ms"]);
    }
    const ReportFields& controls = phase["controls"];
    append_cells(row, {format_percentiles(phase["background_latency_ms"]),
                       format_value(phase["order_limit_ms"]), format_percentiles(controls["round_trip_ms"]),
                       format_value(controls["lost_probes"]), format_percentiles(controls["sync_ms"])});
  }
  return table;
}

Table make_outcome_table(const ReportFields& phases) {
  const Row keys{"requested", "committed", "aborted", "refused", "unresolved", "overlapped"};
  Table table{{{"Handoffs of each phase"}}};
  append_cells(table.rows.front(), keys);
  for (const ReportFields& phase : phases) {
    if (!phase.contains("handoffs")) continue;
    Row& row = table.rows.emplace_back(Row{format_phase_name(phase)});
    for (const std::string& key : keys) row.push_back(format_value(phase["handoffs"][key]));
  }
  return table;
}

// One row for each phase and each of `subjects`, which are keys of "time_split" with their headings.
Table make_split_table(const ReportFields& phases, const Row& headings,
                       const std::vector<std::pair<const char*, const char*>>& subjects,
                       std::string (*format_cell)(double)) {
  Table table{{headings}};
  for (const auto& [key, heading] : subjects) {
    for (const ReportFields& phase : phases) {
      const ReportFields& split = phase["time_split"][key];
      if (split.is_null()) continue;
      Row& row = table.rows.emplace_back(Row{format_phase_name(phase), heading});
      for (const ReportFields& value : split) row.push_back(format_cell(value));
    }
  }
  return table;
}

Table make_machine_table(const ReportFields& machines, bool has_only_slow_machines) {
  Table table{.rows = {{has_only_slow_machines ? "Slow machines" : "Machines", "role", "own", "other",
                        "steal", "idle", "round trip p50 / p99", "lost probes", "sync p50 / p99",
                        "steady orders p50 / p99", "why slow"}},
              .ends_with_text = true,
              .is_in_text_report = has_only_slow_machines};
  for (const ReportFields& machine : machines) {
    if (has_only_slow_machines && machine["slow_causes"].empty()) continue;
    ReportFields cores = machine["cores"];
    if (!cores.is_null())
      cores["own"] =
          cores["nodes"].get<double>() + cores["proxies"].get<double>() + cores["terminals"].get<double>();
    Row& row = table.rows.emplace_back(Row{machine["index"].dump() + ' ' + machine["name"].get<std::string>(),
                                           machine["role"].get<std::string>()});
    for (const char* key : {"own", "other", "steal", "idle"}) row.push_back(format_core_share(cores, key));
    const ReportFields& controls = machine["controls"];
    append_cells(row,
                 {format_percentiles(controls["round_trip_ms"]), format_value(controls["lost_probes"]),
                  format_percentiles(controls["sync_ms"]), format_percentiles(machine["steady_latency_ms"]),
                  join_causes(machine["slow_causes"])});
  }
  return table;
}

}  // namespace

std::vector<Table> make_time_tables(const ReportFields& fields) {
  const ReportFields& phases = fields["phases"];
  std::vector<Table> tables{
      make_phase_table(phases),
      make_last_participant_table(phases),
      make_request_table(phases),
      make_outcome_table(phases),
      make_split_table(phases,
                       {"Event loops up to the 90%", "of", "computing", "system calls", "waiting for a core",
                        "asleep", "log and other threads"},
                       {{"node_loop", "nodes"}, {"terminals_loop", "terminals"}}, format_share),
      make_split_table(phases,
                       {"Cores of a machine up to the 90%", "role", "total", "nodes", "proxies", "terminals",
                        "kernel and others", "steal", "idle"},
                       {{"server_cores", "servers"}, {"terminal_cores", "terminals"}},
                       [](double core_count) { return format_value(core_count); }),
      make_machine_table(fields["machines"], /*has_only_slow_machines=*/true),
      make_machine_table(fields["machines"], /*has_only_slow_machines=*/false)};
  std::erase_if(tables, [](const Table& table) { return table.rows.size() == 1; });
  return tables;
}

}  // namespace hst::report
