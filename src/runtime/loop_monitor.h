#pragma once

#include "hst/event_loop.h"
#include "hst/metrics.h"
#include "server/rate_meter.h"

namespace hst::runtime {

// Exports the durations of a loop's iterations, and logs each stall with its cause.
class LoopMonitor {
 public:
  // `loop` must not run after the destruction of this object.
  explicit LoopMonitor(EventLoop& loop);
  LoopMonitor(const LoopMonitor&) = delete;
  LoopMonitor& operator=(const LoopMonitor&) = delete;

  // The share of one core that the loop's thread has used over the last few seconds.
  double get_cpu_load() const { return cpu_microseconds_.get_rate(read_clock()) / std::micro::den; }
  // Includes those of the process.
  void collect_metrics(MetricWriter& writer) const;

 private:
  void handle_iteration(const IterationProfile& profile);

  EventLoop& loop_;
  DurationHistogram iteration_duration_;
  Duration current_maximum_{};   // Since window_start_time_.
  Duration previous_maximum_{};  // Of the window before that.
  TimePoint window_start_time_ = read_clock();
  Duration sampled_cpu_time_ = read_thread_cpu_time();
  TimePoint cpu_sample_time_ = read_clock();
  server::RateMeter cpu_microseconds_;
};

}  // namespace hst::runtime
