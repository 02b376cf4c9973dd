#pragma once

#include <algorithm>
#include <limits>
#include <optional>

#include "support/units.h"

namespace hst::server {

// Limits the orders that a gateway reads: read_rate_limit.
class ReadLimiter {
 public:
  explicit ReadLimiter(std::optional<double> order_rate)
      : order_interval_(order_rate ? from_seconds(1 / *order_rate) : Duration{}) {}

  // The number of orders that may be read at `now`.
  std::uint64_t get_allowance(TimePoint now) const {
    if (now < next_read_time_) return 0;
    if (order_interval_ == Duration{}) return std::numeric_limits<std::uint32_t>::max();
    return 1 + std::min(now - next_read_time_, kMaxBurst) / order_interval_;
  }

  void record_orders(TimePoint now, std::uint64_t order_count) {
    next_read_time_ =
        std::max(next_read_time_, now - kMaxBurst) + static_cast<std::int64_t>(order_count) * order_interval_;
  }

  TimePoint get_next_read_time() const { return next_read_time_; }

 private:
  static constexpr Duration kMaxBurst = std::chrono::milliseconds{20};

  Duration order_interval_;
  TimePoint next_read_time_;
};

}  // namespace hst::server
