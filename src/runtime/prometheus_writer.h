#pragma once

#include <prometheus/metric_family.h>

#include "hst/metrics.h"

namespace hst::runtime {

inline void write_certificate_expiry(MetricWriter& writer, std::chrono::sys_seconds expiry) {
  writer.write_value("hst_certificate_expiry_timestamp_seconds",
                     "Unix time at which the loaded certificate expires.", expiry.time_since_epoch().count());
}

// Collects one scrape.
class PrometheusWriter final : public MetricWriter {
 public:
  using MetricWriter::write_value;
  void write_value(std::string_view name, std::string_view help, double value, const Labels& labels) override;
  void write_histogram(std::string_view name, std::string_view help,
                       const DurationHistogram& histogram) override;
  std::string format_text() const;

 private:
  prometheus::ClientMetric& add_series(std::string_view name, std::string_view help,
                                       prometheus::MetricType type);

  std::vector<prometheus::MetricFamily> families_;
};

}  // namespace hst::runtime
