#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "loadtest/report/terminal_result.h"

namespace hst::terminals {

// The latency of an order that was never answered.
inline constexpr Duration kInfiniteLatency = Duration::max();

void record_latency(LatencyHistogram& histogram, Duration latency);

// Assigns the excess latency of each order of one connection to the handoffs in whose window the order was
// outstanding, or else to the background. A window lasts from the request until kWindowTail after the
// outcome.
class LatencyClassifier {
 public:
  static constexpr Duration kWindowTail = std::chrono::milliseconds{100};
  using Callback = std::function<void(TimePoint time, Duration latency)>;

  // An order scheduled before `connect_time` waited for a reconnect, which is not the delay of a handoff.
  // `delay_callback` receives the begin time and delay of each handoff between gateways, and
  // `background_callback` the scheduled time and excess latency of each background order.
  LatencyClassifier(
      report::ClassResult& result, TimePoint connect_time, Callback delay_callback,
      Callback background_callback = [](TimePoint, Duration) {})
      : result_(result),
        connect_time_(connect_time),
        delay_callback_(std::move(delay_callback)),
        background_callback_(std::move(background_callback)) {}

  // The terminal cannot see the request, so the window opens `base_rtt` before `now`. An attempt that begins
  // within the window of an aborted one is a retry of the same request, and extends that window.
  void begin_handoff(Epoch epoch, bool is_admission, TimePoint now, Duration base_rtt);
  void finish_handoff(Epoch epoch, bool is_committed, TimePoint now);
  // Call in stream order.
  void add_order(TimePoint scheduled_time, Duration excess_latency, TimePoint now, Duration base_rtt);
  // Records everything that is still held back.
  void flush();

 private:
  struct Window {
    Epoch epoch;
    bool is_admission;
    TimePoint begin_time;
    bool is_aborted = false;
    TimePoint end_time = kNever;
    std::optional<Duration> max_latency;

    void add_latency(Duration latency) { max_latency = std::max(max_latency.value_or(latency), latency); }
  };
  struct Sample {
    TimePoint scheduled_time;
    TimePoint answer_time;
    Duration excess_latency;
    bool is_background;
  };

  void record_background(TimePoint scheduled_time, Duration excess_latency);
  void record_windows_before(TimePoint time);
  void record_samples_before(TimePoint time);

  report::ClassResult& result_;
  TimePoint connect_time_;
  Callback delay_callback_;
  Callback background_callback_;
  std::vector<Window> windows_;
  std::deque<Sample> recent_samples_;  // A window that has not been announced yet may include these.
};

}  // namespace hst::terminals
