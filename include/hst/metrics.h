// A node's metrics are read when they are scraped, so updating one costs only the application's own
// increment.
#pragma once

#include <array>
#include <map>
#include <string>

#include "hst/types.h"

namespace hst {

struct DurationHistogram {
  static constexpr std::array kUpperBoundSeconds{0.0001, 0.00025, 0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025,
                                                 0.05,   0.1,     0.25,   0.5,   1.0,    2.0,   5.0,  10.0};

  void add_sample(Duration duration, std::uint64_t count = 1);

  std::array<std::uint64_t, kUpperBoundSeconds.size() + 1> counts{};  // The last bucket has no bound.
  Duration sum{};
};

// Names follow the Prometheus conventions: exactly the counters end in "_total".
class MetricWriter {
 public:
  using Labels = std::map<std::string, std::string>;

  virtual void write_value(std::string_view name, std::string_view help, double value,
                           const Labels& labels) = 0;
  virtual void write_histogram(std::string_view name, std::string_view help,
                               const DurationHistogram& histogram) = 0;

  template <typename Number>
  void write_value(std::string_view name, std::string_view help, Number value) {
    write_value(name, help, static_cast<double>(value), {});
  }
  // Writes one series for each value of `label`.
  void write_values(std::string_view name, std::string_view help, const std::string& label,
                    const std::map<std::string_view, std::uint64_t>& values);

 protected:
  ~MetricWriter() = default;
};

}  // namespace hst
