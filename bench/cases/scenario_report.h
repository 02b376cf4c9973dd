#pragma once

#include <nlohmann/json.hpp>

#include "bench/cases/measurements.h"

namespace hst::bench {

// The report of one `hst run`.
class ScenarioReport {
 public:
  // Runs the TOML text `scenario`, which must not have a [node] table. Throws after a violation or a lost
  // order.
  ScenarioReport(const std::string& scenario, const RunOptions& options);

  // `pointer` is a JSON pointer. A null value is infinite.
  double get_number(const std::string& pointer) const;
  std::size_t get_interval_count() const { return json_.at("timeline").size(); }
  bool has_passed() const { return json_.at("passed"); }

 private:
  void print_failures() const;

  nlohmann::json json_;
};

}  // namespace hst::bench
