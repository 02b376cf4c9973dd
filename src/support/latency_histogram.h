#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <vector>

#include "hst/types.h"

namespace hst {

// A mergeable distribution of durations. A percentile is never too low, and at most 0.8% too high.
class LatencyHistogram {
 public:
  // A negative `value` counts as zero.
  void record(Duration value, std::uint64_t count = 1);
  // For an operation that never completed.
  void record_infinite(std::uint64_t count = 1) { infinite_count_ += count; }
  void merge(const LatencyHistogram& other);

  // Includes the infinite samples.
  std::uint64_t get_count() const { return finite_count_ + infinite_count_; }
  // Nearest rank; `fraction` is in [0, 1]. Empty if there is no sample or the result is infinite.
  std::optional<Duration> get_percentile(double fraction) const;
  std::optional<Duration> get_max() const { return get_percentile(1); }

  bool operator==(const LatencyHistogram&) const = default;
  // Lossless, for merging across processes.
  friend void to_json(nlohmann::json& json, const LatencyHistogram& histogram);
  friend void from_json(const nlohmann::json& json, LatencyHistogram& histogram);

 private:
  std::vector<std::uint64_t> buckets_;
  std::uint64_t finite_count_ = 0;
  std::uint64_t infinite_count_ = 0;
  Duration max_{};
};

}  // namespace hst
