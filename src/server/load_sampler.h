#pragma once

#include <array>
#include <optional>
#include <utility>

#include "hst/node_load.h"

namespace hst::server {

// Turns the latencies of saved orders into NodeLoad::order_delay. It needs no timer, so an idle node is
// silent.
class LoadSampler {
 public:
  void add_orders(Duration latency, std::uint64_t order_count) {
    latency_sum_ += latency * static_cast<Duration::rep>(order_count);
    order_count_ += order_count;
    min_latencies_[0] = std::min(min_latencies_[0], latency);
  }

  // Returns the delay of an interval that has just ended, if a report is due. `queue_delay` is the
  // endpoint's. If no order has been saved, as on a node that only reads its socket, the result is that
  // delay or `unsaved_age`, the age of the oldest order that is not saved.
  std::optional<Duration> poll_delay(TimePoint now, Duration queue_delay, Duration unsaved_age) {
    if (now < interval_end_ || (order_count_ == 0 && queue_delay < kMinWarmDelay)) return std::nullopt;
    interval_end_ = now + kInterval;
    const Duration delay = order_count_ == 0 ? std::max(queue_delay, unsaved_age) : take_order_delay(now);
    recent_delay_ += (delay - recent_delay_) / (kReportInterval / kInterval);
    const bool is_slow = delay >= kMinWarmDelay;
    if (!std::exchange(was_slow_, is_slow) && !is_slow && now < next_report_time_) return std::nullopt;
    next_report_time_ = now + kReportInterval;
    return delay;
  }

  // A moving average of the intervals' delays, or zero if the node has been idle for a second.
  Duration get_recent_delay(TimePoint now) const {
    return interval_end_ > now - kReportInterval ? recent_delay_ : Duration{};
  }

 private:
  static constexpr Duration kInterval = std::chrono::milliseconds{200};
  static constexpr Duration kReportInterval = std::chrono::seconds{1};  // While the node is not slow.
  static constexpr Duration kBaselineWindow = std::chrono::minutes{30};

  Duration take_order_delay(TimePoint now) {
    const Duration latency =
        std::exchange(latency_sum_, {}) / static_cast<Duration::rep>(std::exchange(order_count_, 0));
    if (now >= baseline_window_end_) {
      baseline_window_end_ = now + kBaselineWindow;
      min_latencies_ = {latency, min_latencies_[0]};
    }
    return std::max(latency - 2 * std::min(min_latencies_[0], min_latencies_[1]), Duration{});
  }

  Duration recent_delay_{};
  Duration latency_sum_{};
  std::uint64_t order_count_ = 0;
  TimePoint interval_end_ = TimePoint::min();
  TimePoint next_report_time_ = TimePoint::min();
  TimePoint baseline_window_end_ = TimePoint::min();
  std::array<Duration, 2> min_latencies_{Duration::max(), Duration::max()};  // This window's, and the last's.
  bool was_slow_ = false;
};

}  // namespace hst::server
