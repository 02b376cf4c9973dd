#pragma once

#include "support/units.h"

namespace hst::server {

// Events per second over the current and the previous window. It needs no timer.
class RateMeter {
 public:
  void add_events(TimePoint now, std::uint64_t event_count) {
    const std::int64_t window_index = now.time_since_epoch() / kWindow;
    if (window_index != window_index_) {
      previous_count_ = window_index == window_index_ + 1 ? current_count_ : 0;
      current_count_ = 0;
      window_index_ = window_index;
    }
    current_count_ += static_cast<std::uint32_t>(event_count);
  }

  double get_rate(TimePoint now) const {
    RateMeter meter = *this;
    meter.add_events(now, 0);
    return (meter.previous_count_ + meter.current_count_) /
           to_seconds(kWindow + now.time_since_epoch() % kWindow);
  }

 private:
  static constexpr Duration kWindow = std::chrono::seconds{2};

  std::int64_t window_index_ = 0;
  std::uint32_t previous_count_ = 0;
  std::uint32_t current_count_ = 0;
};

}  // namespace hst::server
