#pragma once

#include <algorithm>
#include <optional>

#include "base/timers.h"

namespace hst::core {

// Tells a client to ping its owner when the owner's data pauses for unusually long. A client that sends
// nothing has no other request whose missing answer would start the failover_timeout.
class InputMonitor {
 public:
  void record_data(TimePoint now) {
    if (last_data_time_ != kNever) {
      const Duration gap = now - last_data_time_;
      mean_gap_ = (3 * mean_gap_.value_or(gap) + gap) / 4;
    }
    last_data_time_ = now;
  }

  // The pause doubles between answered pings, until keepalives are as frequent.
  TimePoint get_ping_time(Duration failover_timeout, Duration keepalive_interval,
                          TimePoint last_ping_time) const {
    if (!mean_gap_) return kNever;
    const Duration pause = std::max({failover_timeout, kGapFactor * *mean_gap_,
                                     2 * (std::max(last_ping_time, last_data_time_) - last_data_time_)});
    return pause < keepalive_interval ? last_data_time_ + pause : kNever;
  }

 private:
  // With Poisson arrivals, 5% of the gaps are longer than this multiple of their mean.
  static constexpr int kGapFactor = 3;

  TimePoint last_data_time_ = kNever;
  std::optional<Duration> mean_gap_;
};

}  // namespace hst::core
