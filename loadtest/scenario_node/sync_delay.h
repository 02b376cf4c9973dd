#pragma once

#include <atomic>
#include <thread>

#include "hst/event_loop.h"

namespace hst::scenario_node {

// A slow disk. The server's thread sets the delay, and the log's workers wait for it.
class SyncDelay {
 public:
  void set_delay(Duration delay, TimePoint end_time) {
    delay_ = delay;
    end_time_ = end_time;
  }

  bool is_active() const { return read_clock() < end_time_.load(); }
  void delay_sync() const {
    if (is_active()) std::this_thread::sleep_for(delay_.load());
  }

 private:
  std::atomic<Duration> delay_{Duration{}};
  std::atomic<TimePoint> end_time_{TimePoint{}};
};

}  // namespace hst::scenario_node
