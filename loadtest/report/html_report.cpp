#include "loadtest/report/html_report.h"

#include <fmt/core.h>

#include "loadtest/report/chart.h"
#include "loadtest/report/host_usage.h"
#include "support/units.h"

namespace hst::report {
namespace {

constexpr std::string_view kStyle = R"(
:root { color-scheme: light dark; --text: #1c232b; --muted: #5c6773; --line: #e1e5ea; --page: #fff }
@media (prefers-color-scheme: dark) {
  :root { --text: #e4e8ec; --muted: #9aa5b1; --line: #313942; --page: #15191e }
}
body { max-width: 1160px; margin: 24px auto; padding: 0 20px; font: 14px/1.45 system-ui, sans-serif;
       color: var(--text); background: var(--page); overflow-wrap: anywhere }
h1 { margin: 0; font-size: 24px }
h1 span { padding: 3px 10px; border-radius: 4px; font-size: 14px; vertical-align: middle; color: #fff;
          background: #c22f2f }
h1 .PASSED { background: #167a52 }
h1 .INVALID { background: #96600a }
p, ol { margin: 4px 0; color: var(--muted) }
ol { display: flex; flex-wrap: wrap; gap: 2px 24px; padding: 0; list-style: none; font-size: 13px }
li::before { content: counter(list-item); margin-right: 6px; padding: 1px 5px; border-radius: 9px;
             font-size: 11px; color: var(--page); background: var(--muted) }
dl { display: flex; flex-wrap: wrap; gap: 10px; margin: 14px 0 0 }
dl div { flex: auto; padding: 8px 12px; border: 1px solid var(--line); border-radius: 6px }
dt { font-size: 12px; color: var(--muted) }
dd { margin: 0; font-size: 22px; font-weight: 600 }
.error { padding: 4px 12px; border-left: 3px solid #c22f2f; color: inherit }
.charts { display: grid; grid-template-columns: repeat(auto-fit, minmax(min(440px, 100%), 1fr));
          gap: 12px 28px; margin: 20px 0 12px }
figure { margin: 0 }
figcaption { font-weight: 600 }
svg { width: 100%; font-size: 11px; fill: var(--muted) }
polyline { fill: none; stroke-width: 1.6; stroke-linejoin: round }
polyline:hover { stroke-width: 3.5 }
.grid { stroke: var(--line) }
.marker { stroke: var(--muted); stroke-dasharray: 3 3 }
.span { opacity: 0.09 }
.badge text { font-size: 10px; fill: var(--page) }
.legend { margin: 0; font-size: 12px }
.legend span { margin-right: 10px; white-space: nowrap }
.legend i { display: inline-block; width: 12px; height: 3px; margin-right: 5px; vertical-align: middle }
section { margin-top: 22px; overflow-x: auto }
table { width: 100%; border-collapse: collapse; font-variant-numeric: tabular-nums }
th, td { min-width: 64px; padding: 3px 0 3px 22px; border-bottom: 1px solid var(--line); text-align: right;
         white-space: pre }
.text tr > :last-child { min-width: 280px; text-align: left; white-space: normal }
tr:hover td { background: var(--line) }
tr > :first-child { width: 260px; padding-left: 0; text-align: left }
)";

// Simultaneous events share a marker.
std::vector<Marker> make_markers(const scenario::Scenario& scenario) {
  std::vector<Marker> markers;
  for (const scenario::Event& event : scenario.events) {
    const bool is_new_time = markers.empty() || markers.back().x != to_seconds(event.at);
    Marker& marker = is_new_time ? markers.emplace_back(Marker{to_seconds(event.at)}) : markers.back();
    const Duration duration = scenario::get_duration(event.action);
    marker.end_x = std::max(marker.end_x, to_seconds(event.at + duration));
    marker.label += (is_new_time ? fmt::format("{:g} s: ", marker.x) : "; ") + event.label;
    if (const auto* action = std::get_if<scenario::SetLink>(&event.action);
        action != nullptr && action->link.loss)
      marker.label += fmt::format(" to {:g}% loss", 100 * *action->link.loss);
    if (duration > Duration{}) marker.label += fmt::format(" for {:g} s", to_seconds(duration));
  }
  return markers;
}

Chart make_time_chart(const RunResults& run, std::string title) {
  return {.title = std::move(title), .x_unit = "s", .markers = make_markers(run.scenario)};
}

double get_interval_seconds(const RunResults& run) {
  return to_seconds(run.scenario.duration) / kIntervalCount;
}

// `get_value` maps an Interval to an optional number.
template <typename GetValue>
Series make_interval_series(const RunResults& run, std::string name, GetValue get_value) {
  Series series{std::move(name)};
  for (std::size_t index = 0; index < run.terminals.intervals.size(); ++index) {
    const std::optional<double> value = get_value(run.terminals.intervals[index]);
    if (value)
      series.points.push_back({(static_cast<double>(index) + 0.5) * get_interval_seconds(run), *value});
  }
  return series;
}

Chart make_latency_chart(const RunResults& run) {
  Chart chart = make_time_chart(run, "Excess latency of answered orders (ms)");
  chart.y_scale = Scale::kLogarithmic;
  for (const auto& percentile : {std::pair{"p50", 0.5}, {"p99", 0.99}, {"max", 1.0}}) {
    chart.series.push_back(make_interval_series(run, percentile.first, [&](const Interval& interval) {
      const std::optional<Duration> latency = interval.excess_latency.get_percentile(percentile.second);
      return latency ? std::optional{to_milliseconds(*latency)} : std::nullopt;
    }));
  }
  return chart;
}

Chart make_control_chart(const RunResults& run) {
  Chart chart = make_time_chart(run, "Controls: plain UDP round trip and 4 KiB sync (ms)");
  chart.y_scale = Scale::kLogarithmic;
  chart.series = {{"round trip p50"}, {"round trip p99"}, {"sync p50"}, {"sync p99"}};
  for (std::size_t index = 0; index < kIntervalCount; ++index) {
    const TimeWindow window = get_interval_window(run.scenario, index);
    const Controls controls = measure_controls(run, window);
    auto series = chart.series.begin();
    for (const LatencyHistogram* histogram : {&controls.round_trip_time, &controls.sync_duration}) {
      for (const double fraction : {0.5, 0.99}) {
        if (const std::optional<Duration> value = histogram->get_percentile(fraction))
          series->points.push_back({(window.begin_s + window.end_s) / 2, to_milliseconds(*value)});
        ++series;
      }
    }
  }
  return chart;
}

Chart make_rate_chart(const RunResults& run) {
  Chart chart = make_time_chart(run, "Orders per second");
  for (const auto& counter : {std::pair{"sent", &Interval::sent}, {"answered", &Interval::answered}}) {
    chart.series.push_back(make_interval_series(run, counter.first, [&](const Interval& interval) {
      return static_cast<double>(interval.*counter.second) / get_interval_seconds(run);
    }));
  }
  return chart;
}

Chart make_connection_chart(const RunResults& run) {
  Chart chart = make_time_chart(run, "Connections per node");
  const double end_time = to_seconds(run.scenario.duration);
  for (const auto& [node, samples] : run.machines.connection_counts) {
    std::vector<Point>& points = chart.series.emplace_back(Series{node}).points;
    for (const auto& [time, connection_count] : samples) {
      if (time >= end_time) break;
      if (time <= 0) points.clear();
      if (!points.empty()) points.push_back({time, points.back().y});
      points.push_back({std::max(time, 0.0), static_cast<double>(connection_count)});
    }
    if (!points.empty()) points.push_back({end_time, points.back().y});
  }
  return chart;
}

// With infinite samples, the curve ends below 100%.
Series make_distribution_series(const std::string& name, const LatencyHistogram& histogram) {
  Series series{fmt::format("{} (n={})", name, histogram.get_count())};
  for (int permille = 0; permille <= 1000; permille += permille < 980 ? 10 : 1) {
    const std::optional<Duration> value = histogram.get_percentile(permille / 1000.0);
    if (value) series.points.push_back({to_milliseconds(*value), permille / 10.0});
  }
  return series;
}

Chart make_handoff_chart(const RunResults& run) {
  ClassHandoffs total;
  for (const auto& [class_name, handoffs] : run.machines.handoffs) total.merge(handoffs);
  return {.title = "Handoffs, cumulative distribution (%)",
          .x_unit = "ms",
          .x_scale = Scale::kLogarithmic,
          .series = {make_distribution_series("delay", run.terminals.get_total().handoff_delay),
                     make_distribution_series("duration", total.gateway.duration),
                     make_distribution_series("admission duration", total.admission.duration)}};
}

std::string format_html_table(const Table& table) {
  std::string html;
  for (const Row& row : table.rows) {
    html += "<tr>";
    for (const std::string& cell : row)
      html += fmt::format("<{0}>{1}</{0}>", &row == &table.rows.front() ? "th" : "td", escape_html(cell));
    html += "</tr>\n";
  }
  return fmt::format("<section><table{}>\n{}</table></section>\n",
                     table.ends_with_text ? " class=\"text\"" : "", html);
}

}  // namespace

std::string format_html_report(const RunResults& run, const Summary& summary) {
  std::string html = fmt::format(R"(<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<title>HST run: {name}</title>
<style>{style}</style>
<h1>{name} <span class="{verdict}">{verdict}</span></h1>
<p>{description}</p>
)",
                                 fmt::arg("name", escape_html(summary.scenario_name)),
                                 fmt::arg("style", kStyle), fmt::arg("verdict", summary.verdict),
                                 fmt::arg("description", escape_html(summary.description)));
  for (const std::string& error : summary.errors)
    html += fmt::format("<p class=\"error\">{}</p>\n", escape_html(error));
  html += "<dl>\n";
  for (const auto& [label, value] : summary.headlines)
    html += fmt::format("<div><dt>{}</dt><dd>{}</dd></div>\n", escape_html(label), escape_html(value));
  html += "</dl>\n<div class=\"charts\">\n";
  for (const auto make_chart :
       {make_latency_chart, make_control_chart, make_rate_chart, make_connection_chart, make_handoff_chart}) {
    html += format_chart(make_chart(run)) + '\n';
  }
  html += "</div>\n<ol>\n";
  for (const Marker& marker : make_markers(run.scenario))
    html += fmt::format("<li>{}</li>\n", escape_html(marker.label));
  html += "</ol>\n";
  for (const Table& table : summary.tables) html += format_html_table(table);
  return html + "</html>\n";
}

}  // namespace hst::report
