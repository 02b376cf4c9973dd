#include "loadtest/report/report_fields.h"

#include <absl/strings/str_replace.h>
#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "loadtest/history/handoff_trace.h"
#include "loadtest/report/machine_fields.h"
#include "loadtest/report/phase_fields.h"
#include "loadtest/report/report.h"
#include "support/units.h"

namespace hst::report {
namespace {

// Latencies include the lag, so a smaller one can only make results worse. A larger one changes the load.
constexpr Duration kMaxGeneratorLag = std::chrono::milliseconds{100};

// What the report says about one class, or about all.
struct Totals {
  ClassResult terminals;
  ClassHandoffs handoffs;
  std::uint64_t unlogged_order_count = 0;
  std::uint64_t duplicated_order_count = 0;
};

Totals compute_totals(const RunResults& run, std::optional<scenario::ClassIndex> class_index) {
  const auto sum_counts = [&](const std::map<std::uint32_t, std::uint64_t>& counts) {
    std::uint64_t sum = 0;
    for (const auto& [terminal_index, count] : counts) {
      if (!class_index || run.scenario.get_class_index(terminal_index) == class_index) sum += count;
    }
    return sum;
  };
  Totals totals{.terminals = class_index ? run.terminals.classes[*class_index] : run.terminals.get_total(),
                .unlogged_order_count = sum_counts(run.check.lost_order_counts),
                .duplicated_order_count = sum_counts(run.check.duplicated_order_counts)};
  for (const auto& [class_name, handoffs] : run.machines.handoffs) {
    if (!class_index || run.scenario.classes[*class_index].name == class_name)
      totals.handoffs.merge(handoffs);
  }
  // Another server program writes no results, so only the terminals count its handoffs.
  if (!run.scenario.program.empty())
    totals.handoffs.gateway.committed = totals.terminals.committed_handoff_count;
  return totals;
}

ReportFields describe_totals(const Totals& totals, Duration duration) {
  const ClassResult& terminals = totals.terminals;
  ReportFields fields;
  fields["connections"] = {{"established", terminals.connections.established},
                           {"rejected", terminals.connections.rejected},
                           {"failed", terminals.connections.failed},
                           {"resumed", terminals.connections.resumed},
                           {"disconnected", terminals.connections.disconnected},
                           {"final_offset_resolved", terminals.connections.final_offset_resolved},
                           {"final_offset_unknown", terminals.connections.final_offset_unknown},
                           {"logon_ms", describe_distribution(terminals.logon_time)},
                           {"failover_delay_ms", describe_distribution(terminals.failover_delay)}};
  fields["orders"] = {{"sent", terminals.orders.sent},
                      {"answered", terminals.orders.answered},
                      {"lost", terminals.orders.lost + totals.unlogged_order_count},
                      {"duplicated", totals.duplicated_order_count},
                      {"in_doubt", terminals.orders.in_doubt},
                      {"saved_unanswered", terminals.orders.saved_unanswered},
                      {"undelivered", terminals.orders.undelivered},
                      {"resent", terminals.orders.resent},
                      {"rate", static_cast<double>(terminals.answered_during_run) / to_seconds(duration)}};
  fields["reports"] = {{"received", terminals.report_count}};
  fields["handoffs"] = describe_handoffs(totals.handoffs.gateway, terminals.handoff_delay);
  const auto& sizes = terminals.outstanding_sizes;
  fields["handoffs"]["outstanding_bytes"] = {
      {"min", sizes.min <= sizes.max ? ReportFields(sizes.min) : ReportFields()},
      {"max", sizes.min <= sizes.max ? ReportFields(sizes.max) : ReportFields()}};
  fields["admission_handoffs"] =
      describe_handoffs(totals.handoffs.admission, terminals.admission_handoff_delay);
  fields["background_latency_ms"] = describe_distribution(terminals.background_latency);
  return fields;
}

ReportFields describe_drains(const std::vector<DrainResult>& drains) {
  DrainResult total;
  for (const DrainResult& drain : drains) {
    total.connection_count += drain.connection_count;
    total.duration_s = std::max(total.duration_s, drain.duration_s);
    total.log_copy_duration_s = std::max(total.log_copy_duration_s, drain.log_copy_duration_s);
    total.is_complete &= drain.is_complete;
  }
  const bool has_duration = !drains.empty() && total.is_complete;
  return {
      {"connection_count", total.connection_count},
      {"max_duration_s", has_duration ? ReportFields(total.duration_s) : ReportFields()},
      {"max_log_copy_duration_s", has_duration ? ReportFields(total.log_copy_duration_s) : ReportFields()}};
}

ReportFields::json_pointer to_pointer(const std::string& field) {
  return ReportFields::json_pointer("/" + absl::StrReplaceAll(field, {{".", "/"}, {"~", "~0"}, {"/", "~1"}}));
}

ReportFields describe_traces(const scenario::Scenario& scenario, const history::TraceCounts& counts) {
  std::vector<std::string> event_names;
  for (const scenario::Event& event : scenario.events) {
    if (!event.name.empty()) event_names.push_back(event.name);
  }
  ReportFields fields;
  for (const std::string& field : history::list_trace_fields(event_names))
    fields[to_pointer(field)] = counts.contains(field) ? counts.at(field) : 0;
  return fields;
}

ReportFields describe_measurements(const RunResults& run) {
  const Totals totals = compute_totals(run, {});
  ReportFields fields = describe_totals(totals, run.scenario.duration);
  fields["connections"]["setup_duration_s"] = run.machines.setup_duration_s;
  fields["generator_lag_ms"] = describe_distribution(run.terminals.generator_lag);
  fields["controls"] = describe_controls(measure_controls(run, {0, to_seconds(run.scenario.duration)}));
  fields["drains"] = describe_drains(run.machines.drains);
  fields["servers"] = {
      {"cpu_s", run.machines.server_cpu_s},
      {"peak_rss_bytes", run.machines.peak_rss_bytes},
      {"stale_packets_rejected", run.machines.stale_packets_rejected + run.terminals.stale_packets_rejected},
      {"frames_forwarded", run.machines.frames_forwarded},
      {"account_updates", run.machines.account_update_count},
      {"under_replicated_count", run.machines.under_replicated_count}};
  fields["wire"] = {{"datagrams", run.machines.wire_datagrams + run.terminals.datagrams_sent},
                    {"dropped", run.machines.wire_dropped},
                    {"bytes", run.machines.wire_bytes + run.terminals.bytes_sent},
                    {"payload_bytes", totals.terminals.payload_bytes},
                    {"proxy_overload_drops", run.machines.wire_overload_drops}};
  fields["history"] = {{"checked_connections", run.check.connection_count},
                       {"unchecked_connections", run.check.unchecked_connection_count},
                       {"logged_orders", run.check.logged_order_count},
                       {"book_orders", run.check.book_order_count},
                       {"unfilled_orders", run.check.unfilled_order_count}};
  if (run.scenario.is_traced) fields["traces"] = describe_traces(run.scenario, run.machines.trace_counts);
  for (scenario::ClassIndex index = 0; index < run.scenario.classes.size(); ++index) {
    fields["classes"][run.scenario.classes[index].name] =
        describe_totals(compute_totals(run, index), run.scenario.duration);
  }
  return fields;
}

ReportFields describe_timeline(const RunResults& run) {
  const double interval_s = to_seconds(run.scenario.duration) / kIntervalCount;
  ReportFields timeline = ReportFields::array();
  for (const Interval& interval : run.terminals.intervals) {
    const TimeWindow window = get_interval_window(run.scenario, timeline.size());
    timeline.push_back({{"time_s", window.begin_s},
                        {"sent_rate", static_cast<double>(interval.sent) / interval_s},
                        {"answered_rate", static_cast<double>(interval.answered) / interval_s},
                        {"excess_latency_ms", describe_distribution(interval.excess_latency)},
                        {"handoff_delay_ms", describe_distribution(interval.handoff_delay)},
                        {"controls", describe_controls(measure_controls(run, window))}});
  }
  return timeline;
}

// The failures with one owner and reason in consecutive seconds are one group.
ReportFields describe_unexplained_failures(const RunResults& run) {
  std::vector<ReportFields> groups;
  for (const auto& [key, count] : run.terminals.unexplained_failures) {
    if (std::ranges::count(run.machines.crashed_nodes, key.owner) > 0) continue;
    if (groups.empty() || groups.back()["owner"] != key.owner || groups.back()["reason"] != key.reason ||
        groups.back()["end_s"] != key.time_s)
      groups.push_back({{"owner", key.owner},
                        {"begin_s", key.time_s},
                        {"end_s", 0},
                        {"count", 0},
                        {"reason", key.reason}});
    groups.back()["end_s"] = key.time_s + 1;
    groups.back()["count"] = groups.back()["count"].get<std::uint64_t>() + count;
  }
  std::ranges::sort(groups, {}, [](const ReportFields& group) {
    return std::tie(group["begin_s"], group["owner"], group["reason"]);
  });
  return groups;
}

Duration get_generator_lag(const RunResults& run) {
  return run.terminals.generator_lag.get_percentile(0.99).value_or(Duration::zero());
}

// Everything but the expectations that fails the run.
std::vector<std::string> list_errors(const RunResults& run) {
  std::vector<std::string> errors = run.machines.errors;
  if (run.terminals.is_interrupted) errors.emplace_back("the terminals were stopped before the run ended");
  if (get_generator_lag(run) > kMaxGeneratorLag) {
    errors.push_back(
        fmt::format("the run is invalid: the p99 generator lag of {:.0f} ms exceeds {:.0f} ms; lower the "
                    "load or add cores",
                    to_milliseconds(get_generator_lag(run)), to_milliseconds(kMaxGeneratorLag)));
  }
  for (const auto& [kind, entry] : run.check.violations.entries) {
    for (const std::string& example : entry.examples) {
      errors.push_back(fmt::format("violation {} (1 of {}): {}", to_string(kind), entry.count, example));
    }
  }
  if (const std::uint64_t lost_count = run.terminals.get_total().orders.lost; lost_count > 0) {
    errors.push_back(fmt::format("{} orders were never answered", lost_count));
  }
  if (const std::uint64_t stale_count = run.machines.stale_account_update_count; stale_count > 0) {
    errors.push_back(
        fmt::format("{} orders changed an account state that lacked earlier orders", stale_count));
  }
  for (const auto& [node, count] : run.terminals.unexplained_failure_counts) {
    if (std::ranges::count(run.machines.crashed_nodes, node) > 0) continue;
    errors.push_back(fmt::format("{} connections to {} failed without an injected fault", count, node));
  }
  return errors;
}

ReportFields evaluate_expectation(const scenario::Expectation& expectation, const ReportFields& fields) {
  const ReportFields::json_pointer pointer = to_pointer(expectation.field);
  const ReportFields value = fields.contains(pointer) ? fields.at(pointer) : ReportFields();
  ReportFields outcome{{"field", expectation.field}, {"value", value}, {"passed", false}};
  if (expectation.min) outcome["min"] = *expectation.min;
  if (expectation.max) outcome["max"] = *expectation.max;
  if (value.is_number() || value.is_boolean()) {
    const double number = value.is_boolean() ? static_cast<double>(value.get<bool>()) : value.get<double>();
    outcome["passed"] =
        expectation.min.value_or(number) <= number && number <= expectation.max.value_or(number);
  }
  return outcome;
}

}  // namespace

ReportFields compute_report_fields(const RunResults& run) {
  const std::vector<std::string> errors = list_errors(run);
  ReportFields fields{{"passed", errors.empty()},
                      {"valid", get_generator_lag(run) <= kMaxGeneratorLag},
                      {"violation_count", run.check.violations.get_count()},
                      {"scenario", run.machines.scenario_name},
                      {"seed", run.machines.seed}};
  fields.update(describe_measurements(run));

  ReportFields expectations = ReportFields::array();
  bool passed = errors.empty();
  for (const scenario::Expectation& expectation : run.scenario.expectations) {
    expectations.push_back(evaluate_expectation(expectation, fields));
    passed &= expectations.back()["passed"].get<bool>();
  }
  fields["passed"] = passed;
  fields["expectations"] = expectations;
  fields["errors"] = errors;
  fields["unexplained_failures"] = describe_unexplained_failures(run);
  fields["phases"] = describe_phases(run);
  fields["machines"] = describe_machines(run);
  fields["timeline"] = describe_timeline(run);
  return fields;
}

std::vector<std::string> list_report_fields(const scenario::Scenario& scenario) {
  RunResults run{scenario};
  run.terminals.classes.resize(scenario.classes.size());
  std::vector<std::string> names;
  const auto add_names = [&](const auto& self, const std::string& prefix,
                             const ReportFields& object) -> void {
    for (const auto& [key, value] : object.items()) {
      if (value.is_object()) self(self, prefix + key + ".", value);
      if (value.is_primitive() && !value.is_string()) names.push_back(prefix + key);
    }
  };
  add_names(add_names, "", compute_report_fields(run));
  return names;
}

}  // namespace hst::report
