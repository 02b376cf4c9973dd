#pragma once

#include "hst/metrics.h"

namespace hst::server {

// The samples of the current and the previous window. It needs no timer.
class RecentHistogram {
 public:
  void add_sample(TimePoint now, Duration duration, std::uint64_t count) {
    const std::int64_t index = now.time_since_epoch() / kWindow;
    Window& window = windows_[index & 1];
    if (window.index != index) window = {index};
    window.histogram.add_sample(duration, count);
  }

  DurationHistogram sum_windows(TimePoint now) const {
    DurationHistogram total;
    for (const auto& [index, histogram] : windows_) {
      if (index + 1 < now.time_since_epoch() / kWindow) continue;
      total.sum += histogram.sum;
      for (std::size_t bucket = 0; bucket < total.counts.size(); ++bucket)
        total.counts[bucket] += histogram.counts[bucket];
    }
    return total;
  }

 private:
  static constexpr Duration kWindow = std::chrono::seconds{2};
  struct Window {
    std::int64_t index = 0;
    DurationHistogram histogram;
  };

  std::array<Window, 2> windows_;
};

}  // namespace hst::server
