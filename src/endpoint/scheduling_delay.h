#pragma once

#include "base/timers.h"

namespace hst::core {

// Estimates from the lateness of an endpoint's timers how long its process waits for a core. Its datagrams
// spend that time in the socket, where the IngressQueue does not see them (protocol.md, "Overload").
class SchedulingDelay {
 public:
  void add_timer_lateness(Duration lateness) {
    // One pause, however long, is not a lasting lack of CPU time.
    mean_lateness_ += (std::min(lateness, 4 * mean_lateness_ + kMinLateness) - mean_lateness_) / 8;
  }
  // Most waits are shorter. Zero without overload.
  Duration get_delay() const {
    return mean_lateness_ < kMinLateness ? 0s : std::min<Duration>(2 * mean_lateness_, 1s);
  }

 private:
  // About the probe timeout of a nearby client, so a shorter wait causes no repetition.
  static constexpr Duration kMinLateness = 20ms;

  Duration mean_lateness_{};
};

}  // namespace hst::core
