#pragma once

#include <optional>
#include <utility>

#include "base/timers.h"

namespace hst::core {

// How long datagrams wait between the kernel's receive timestamp and their handling (protocol.md, "Delay
// signal").
class DelaySignal {
 public:
  // Two full rounds of the WorkScheduler. A shorter wait is an ordinary burst.
  static constexpr Duration kMinDelay = 6ms;

  void add_wait(Duration wait) { round_wait_ = std::max(round_wait_.value_or(0s), wait); }
  // The socket has dropped a datagram in this round.
  void add_overflow() { has_overflow_ = true; }
  // The longest wait of each round is one sample.
  void finish_round(TimePoint now);

  // The longest wait that has recently occurred twice. Zero without overload.
  Duration get_delay(TimePoint now) const;

 private:
  struct Peak {
    Duration wait{};
    TimePoint time;

    // Falls linearly to zero within `max_fade_time` or less.
    Duration get_wait(TimePoint now, Duration max_fade_time) const;
  };

  std::optional<Duration> round_wait_;
  bool has_overflow_ = false;
  TimePoint round_start_time_;
  Peak single_peak_;
  Peak repeated_peak_;
};

}  // namespace hst::core
