#pragma once

#include <utility>

#include "base/timers.h"

namespace hst::core {

// Counts the messages of about the last second, with weights that decay.
class MessageRate {
 public:
  void add_message(TimePoint now) {
    const std::chrono::duration<float> interval = std::chrono::abs(now - std::exchange(last_time_, now));
    count_ = 1 + count_ / (1 + interval.count());
  }
  // Per second, as of the latest message.
  double get_rate() const { return count_; }

 private:
  TimePoint last_time_;
  float count_ = 0;
};

}  // namespace hst::core
