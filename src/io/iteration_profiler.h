#pragma once

#include <utility>

#include "hst/event_loop.h"

namespace hst::io {

// Divides each iteration into pieces of work, and reports the longest. Without a callback it reads no clock.
class IterationProfiler {
 public:
  void set_callback(std::function<void(const IterationProfile&)> callback) {
    callback_ = std::move(callback);
    start_iteration(read_clock());
  }

  void start_iteration(TimePoint wakeup_time) {
    profile_ = {};
    work_start_time_ = wakeup_time;
  }

  // Attributes the time since the previous call to `work_class`.
  void finish_work(const char* work_class) {
    if (!callback_) return;
    const TimePoint now = read_clock();
    const Duration duration = now - std::exchange(work_start_time_, now);
    profile_.duration += duration;
    if (duration <= profile_.longest_work_duration) return;
    profile_.longest_work_duration = duration;
    profile_.longest_work_class = work_class;
  }

  void finish_iteration() const {
    if (callback_) callback_(profile_);
  }

 private:
  std::function<void(const IterationProfile&)> callback_;
  IterationProfile profile_;
  TimePoint work_start_time_;
};

}  // namespace hst::io
