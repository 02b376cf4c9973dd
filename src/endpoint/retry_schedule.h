#pragma once

#include "base/timers.h"

namespace hst::core {

// Assigns each deferred client the time at which it returns (protocol.md, "Overload"). These slots follow
// each other at the rate at which the server starts handshakes, so a client is usually refused only once.
class RetrySchedule {
 public:
  // The first deferred clients return before the queued handshakes have run out.
  static constexpr Duration kMinDelay = 100ms;
  // It bounds the idle time after a wrong estimate. Clients follow it up to an eighth of their
  // liveness_timeout.
  static constexpr Duration kMaxDelay = 3s;

  // Returns the retry delay.
  Duration reserve_slot(TimePoint now) {
    if (now > last_slot_time_ + kMaxRepeatInterval) {
      handshake_count_ = kInitialHandshakeCount;
      count_start_time_ = now - kInitialHandshakeCount * kInitialInterval;
    }
    for (; now - count_start_time_ > kMaxDelay; handshake_count_ = (handshake_count_ + 1) / 2)
      count_start_time_ += (now - count_start_time_) / 2;
    const Duration interval = (now - count_start_time_) / handshake_count_;
    last_slot_time_ = std::clamp(last_slot_time_ + interval, now + kMinDelay, now + kMaxDelay);
    return last_slot_time_ - now;
  }
  // Call it for each client whose handshake starts.
  void count_handshake() { ++handshake_count_; }
  // The time until the last deferred client is due.
  Duration get_backlog_time(TimePoint now) const { return std::max(last_slot_time_, now) - now; }

 private:
  // Each overload starts from the rate of one core, with the weight of a full queue of handshakes. A pause of
  // the process then changes the estimate only in proportion.
  static constexpr Duration kInitialInterval = 500us;
  static constexpr std::int64_t kInitialHandshakeCount = 500;

  TimePoint last_slot_time_ = kImmediately;
  TimePoint count_start_time_;
  std::int64_t handshake_count_ = 0;
};

}  // namespace hst::core
