#include "runtime/prometheus_writer.h"

#include <prometheus/check_names.h>
#include <prometheus/text_serializer.h>

#include <algorithm>
#include <limits>

#include "support/logging.h"
#include "support/units.h"
#include "support/utf8.h"

namespace hst::runtime {

using prometheus::MetricType;

void PrometheusWriter::write_value(std::string_view name, std::string_view help, double value,
                                   const Labels& labels) {
  prometheus::ClientMetric& series =
      add_series(name, help, name.ends_with("_total") ? MetricType::Counter : MetricType::Gauge);
  series.counter.value = series.gauge.value = value;
  for (const auto& [label, label_value] : labels)
    series.label.push_back({label, remove_invalid_utf8(label_value)});
}

void PrometheusWriter::write_histogram(std::string_view name, std::string_view help,
                                       const DurationHistogram& histogram) {
  const auto& bounds = DurationHistogram::kUpperBoundSeconds;
  prometheus::ClientMetric::Histogram& series = add_series(name, help, MetricType::Histogram).histogram;
  series.sample_sum = to_seconds(histogram.sum);
  for (std::size_t index = 0; index < histogram.counts.size(); ++index) {
    series.sample_count += histogram.counts[index];
    series.bucket.push_back({series.sample_count, index < bounds.size()
                                                      ? bounds[index]
                                                      : std::numeric_limits<double>::infinity()});
  }
}

// One invalid name would make Prometheus reject the whole page.
std::string PrometheusWriter::format_text() const {
  std::vector<prometheus::MetricFamily> valid_families;
  for (const prometheus::MetricFamily& family : families_) {
    if (prometheus::CheckMetricName(family.name)) {
      valid_families.push_back(family);
    } else {
      log_error("a metric has an invalid name and is omitted", {{"name", family.name}});
    }
  }
  return prometheus::TextSerializer{}.Serialize(valid_families);
}

prometheus::ClientMetric& PrometheusWriter::add_series(std::string_view name, std::string_view help,
                                                       MetricType type) {
  auto family = std::ranges::find(families_, name, &prometheus::MetricFamily::name);
  if (family == families_.end())
    family = families_.insert(family, {std::string{name}, std::string{help}, type});
  return family->metric.emplace_back();
}

}  // namespace hst::runtime
