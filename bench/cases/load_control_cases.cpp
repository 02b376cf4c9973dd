// The venue's traffic under packet loss and CPU limits. Each case runs the file of its name in scenarios/.
#include <toml++/toml.h>

#include <sstream>

#include "bench/cases/scenario_report.h"

namespace hst::bench {
namespace {

class ScenarioFile {
 public:
  explicit ScenarioFile(std::string_view name)
      : table_(toml::parse_file(fmt::format("{}/scenarios/{}.toml", HST_SOURCE_DIRECTORY, name))) {}

  toml::table& get_table() { return table_; }

  toml::table& get_first_event(std::string_view action) {
    return *std::ranges::find(get_events(), action, get_action)->as_table();
  }

  void remove_events(std::string_view action) {
    toml::array& events = get_events();
    for (auto event = events.begin(); event != events.end();)
      event = get_action(*event) == action ? events.erase(event) : event + 1;
  }

  void set_core_share(std::optional<double> core_share) {
    if (!core_share) return;
    get_first_event("limit_cpu").erase("load");
    get_first_event("limit_cpu").insert("cores", *core_share);
  }

  ScenarioReport run_scenario(const RunOptions& options) const {
    return {(std::ostringstream{} << table_).str(), options};
  }

 private:
  static std::string_view get_action(const toml::node& event) {
    return event.at_path("action").value_or(std::string_view{});
  }
  toml::array& get_events() { return *table_["events"].as_array(); }

  toml::table table_;
};

// A report's intervals before, during and after one event.
class FaultTimeline {
 public:
  FaultTimeline(const ScenarioReport& report, const toml::table& event)
      : report_(report),
        interval_s_(report.get_number("/timeline/1/time_s")),
        begin_(find_interval(get_seconds(event, "at"))),
        end_(find_interval(get_seconds(event, "at") + get_seconds(event, "duration"))) {}

  double get_goodput_percentage() const { return 100 * sum_field("answered_rate") / sum_field("sent_rate"); }
  double get_max_before(std::string_view field) const { return get_max(field, begin_ / 2, begin_); }
  double get_max_during(std::string_view field) const { return get_max(field, begin_, end_); }
  // Both are in seconds, and infinite if the last interval of their period is abnormal.
  double get_time_to_normal_during() const { return get_time_to_normal(begin_, end_); }
  double get_time_to_normal_after() const { return get_time_to_normal(end_, report_.get_interval_count()); }

 private:
  static double get_seconds(const toml::table& event, std::string_view key) {
    return to_seconds(parse_duration(event[key].value_or(std::string{})));
  }
  std::size_t find_interval(double time_s) const { return std::lround(time_s / interval_s_); }
  double get_field(std::string_view field, std::size_t index) const {
    return report_.get_number(fmt::format("/timeline/{}/{}", index, field));
  }

  double sum_field(std::string_view field) const {
    double sum = 0;
    for (std::size_t index = begin_; index < end_; ++index) sum += get_field(field, index);
    return sum;
  }

  double get_max(std::string_view field, std::size_t begin, std::size_t end) const {
    double maximum = 0;
    for (std::size_t index = begin; index < end; ++index)
      maximum = std::max(maximum, get_field(field, index));
    return maximum;
  }

  double get_time_to_normal(std::size_t begin, std::size_t end) const {
    constexpr std::string_view kField = "excess_latency_ms/p99";
    const double normal_limit_ms = 2 * get_max_before(kField) + 10;
    std::size_t index = end;
    while (index > begin && get_field(kField, index - 1) <= normal_limit_ms) --index;
    return index == end ? kInfinity : static_cast<double>(index - begin) * interval_s_;
  }

  const ScenarioReport& report_;
  double interval_s_;
  std::size_t begin_;
  std::size_t end_;
};

// Failed connections are a result of these cases, so only the load generator makes a run invalid.
Measurement add_common_metrics(std::vector<Metric> metrics, const ScenarioReport& report) {
  constexpr double kMaxLagMs = 5;  // Half of the lowest target of these cases. The latencies include it.
  const double order_count = report.get_number("/orders/sent");
  metrics.insert(metrics.end(),
                 {{"failed_count", report.get_number("/connections/failed"), "connections"},
                  {"datagrams_per_order", report.get_number("/wire/datagrams") / order_count, "datagrams"},
                  {"cpu_per_order", 1e6 * report.get_number("/servers/cpu_s") / order_count, "us"},
                  {"p99_generator_lag", report.get_number("/generator_lag_ms/p99"), "ms"}});
  return {metrics, report.get_number("/generator_lag_ms/p99") <= kMaxLagMs};
}

}  // namespace

Measurement measure_venue(VenueVariant variant, const RunOptions& options) {
  ScenarioFile file("venue");
  if (variant == VenueVariant::kSteadyLoss) {
    file.remove_events("set_link");
    for (toml::node& terminals : *file.get_table()["terminals"].as_array())
      terminals.at_path("link").as_table()->insert("loss", 0.01);
  } else if (variant == VenueVariant::kNoHandoffs) {
    file.remove_events("move");
    file.remove_events("drain");
    file.get_table().insert_or_assign("duration", file.get_first_event("set_link")["duration"]);
    for (toml::node& event : *file.get_table()["events"].as_array())
      event.as_table()->insert_or_assign("at", "0s");
  }
  const ScenarioReport report = file.run_scenario(options);
  const char* const field =
      variant == VenueVariant::kNoHandoffs ? "background_latency_ms" : "handoffs/delay_ms";
  const auto get_delay = [&](std::string_view prefix, std::string_view statistic) {
    return report.get_number(fmt::format("{}/{}/{}", prefix, field, statistic));
  };
  return add_common_metrics({{"p99_delay", get_delay("", "p99"), "ms"},
                             {"p99_algorithmic", get_delay("/classes/algorithmic", "p99"), "ms"},
                             {"p99_retail", get_delay("/classes/retail", "p99"), "ms"},
                             {"p50_delay", get_delay("", "p50"), "ms"},
                             {"sample_count", get_delay("", "count"), "samples"},
                             {"p99_handoff_duration", report.get_number("/handoffs/duration_ms/p99"), "ms"}},
                            report);
}

Measurement measure_recovery(std::optional<double> core_share, const RunOptions& options) {
  ScenarioFile file("recovery");
  file.set_core_share(core_share);
  const ScenarioReport report = file.run_scenario(options);
  const FaultTimeline timeline(report, file.get_first_event("set_link"));
  return add_common_metrics({{"goodput", timeline.get_goodput_percentage(), "%"},
                             {"recovery_time", timeline.get_time_to_normal_after(), "s"},
                             {"p99_before", timeline.get_max_before("excess_latency_ms/p99"), "ms"},
                             {"p99_during", timeline.get_max_during("excess_latency_ms/p99"), "ms"}},
                            report);
}

Measurement measure_slow_node(std::optional<double> core_share, const RunOptions& options) {
  ScenarioFile file("slow_node");
  file.set_core_share(core_share);
  const ScenarioReport report = file.run_scenario(options);
  const FaultTimeline timeline(report, file.get_first_event("limit_cpu"));
  return add_common_metrics({{"time_to_normal", timeline.get_time_to_normal_during(), "s"},
                             {"p99_during", timeline.get_max_during("excess_latency_ms/p99"), "ms"},
                             {"p50_before", timeline.get_max_before("excess_latency_ms/p50"), "ms"},
                             {"p50_during", timeline.get_max_during("excess_latency_ms/p50"), "ms"},
                             {"moved_count", report.get_number("/handoffs/committed"), "connections"}},
                            report);
}

}  // namespace hst::bench
