#pragma once

#include "base/timers.h"

namespace hst::core {

// Estimates from the lateness of an endpoint's timers how long its process waits for a core. Its datagrams
// spend that time in the socket, where the IngressQueue does not see them (protocol.md, "Overload").
class SchedulingDelay {
 public:
  void add_timer_lateness(Duration lateness, TimePoint now) {
    // One pause, however long, is not a lasting lack of CPU time.
    const Duration sample = std::min({lateness, 4 * mean_lateness_ + kMinLateness, kMaxDelay});
    // Timers are punctual while the process has its core. However many they are, they describe only that
    // time.
    const Duration max_decrease = (now - std::exchange(sample_time_, now)) / 2;
    mean_lateness_ += std::max((sample - mean_lateness_) / 8, -max_decrease);
  }
  // Most waits are shorter. Zero without overload.
  Duration get_delay() const {
    return mean_lateness_ < kMinLateness ? 0s : std::min(2 * mean_lateness_, kMaxDelay);
  }

 private:
  // About the probe timeout of a nearby client, so a shorter wait causes no repetition.
  static constexpr Duration kMinLateness = 20ms;
  static constexpr Duration kMaxDelay = 1s;  // The longest probe timeout.

  Duration mean_lateness_{};
  TimePoint sample_time_;
};

}  // namespace hst::core
