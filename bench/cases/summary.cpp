#include "bench/cases/summary.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

namespace hst::bench {
namespace {

struct MetricSummary {
  MetricSummary(const std::vector<Measurement>& repetitions, std::size_t metric_index) {
    for (const Measurement& repetition : repetitions)
      samples.push_back(repetition.metrics[metric_index].value);
    std::vector<double> sorted = samples;
    std::ranges::sort(sorted);
    median = (sorted[(sorted.size() - 1) / 2] + sorted[sorted.size() / 2]) / 2;
    min = sorted.front();
    max = sorted.back();
  }

  std::vector<double> samples;
  double median, min, max;
};

bool are_all_valid(const std::vector<Measurement>& repetitions) {
  return std::ranges::all_of(repetitions, &Measurement::is_valid);
}

}  // namespace

std::string format_json(const CaseResults& results) {
  auto json = nlohmann::ordered_json::object();
  for (const auto& [name, repetitions] : results) {
    const std::vector<Metric>& metrics = repetitions.front().metrics;
    for (std::size_t index = 0; index < metrics.size(); ++index) {
      const MetricSummary summary(repetitions, index);
      (index == 0 ? json[name] : json[name]["details"][metrics[index].name]) = {{"median", summary.median},
                                                                                {"min", summary.min},
                                                                                {"max", summary.max},
                                                                                {"unit", metrics[index].unit},
                                                                                {"samples", summary.samples}};
    }
    json[name]["valid"] = are_all_valid(repetitions);
  }
  return json.dump(2) + '\n';
}

std::string format_table(const CaseResults& results) {
  std::string text =
      fmt::format("{:27}{:24}{:>13}{:>13}{:>13}\n", "implementation", "metric", "median", "min", "max");
  for (const auto& [name, repetitions] : results) {
    const std::vector<Metric>& metrics = repetitions.front().metrics;
    for (std::size_t index = 0; index < metrics.size(); ++index) {
      const MetricSummary summary(repetitions, index);
      text += fmt::format("{:27}{:24}{:13.3f}{:13.3f}{:13.3f} {}\n", index == 0 ? name : "",
                          metrics[index].name, summary.median, summary.min, summary.max, metrics[index].unit);
    }
    if (!are_all_valid(repetitions))
      text += fmt::format("{:27}INVALID: the load generator fell behind\n", "");
  }
  return text;
}

}  // namespace hst::bench
