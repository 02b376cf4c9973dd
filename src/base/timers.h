#pragma once

#include <algorithm>
#include <utility>

#include "hst/types.h"

namespace hst::core {

using namespace std::chrono_literals;

// The deadline of work that is due at any time.
inline constexpr TimePoint kImmediately = TimePoint::min();

// A timeout that starts to run at the next anchor(). The application may call an idle endpoint whose time is
// stale, so a deadline computed during such a call would expire early.
class Timeout {
 public:
  void start(Duration duration) {
    deadline_ = kNever;
    unanchored_duration_ = duration;
  }
  void stop() { *this = {}; }
  void anchor(TimePoint now) {
    if (unanchored_duration_ > 0s) deadline_ = now + std::exchange(unanchored_duration_, 0s);
  }
  TimePoint get_deadline() const { return deadline_; }
  bool has_expired(TimePoint now) const { return now >= deadline_; }

 private:
  TimePoint deadline_ = kNever;
  Duration unanchored_duration_{};
};

inline constexpr Duration kMaxRepeatInterval = 500ms;

// The time until the next transmission of a control message that has been unanswered for `elapsed_time`.
// Twelve transmissions in three round trips overcome 30% loss. After them the peer is more likely paused or
// overloaded, and the interval grows.
inline Duration get_repeat_interval(Duration rtt, Duration elapsed_time) {
  return std::clamp<Duration>(std::max(rtt, elapsed_time - 2 * rtt) / 4, 8ms, kMaxRepeatInterval);
}

// Schedules a control message that is repeated until it is answered (protocol.md, "Repetition").
class RepeatTimer {
 public:
  void start() { deadline_ = kImmediately; }
  void stop() { deadline_ = kNever; }
  void limit_deadline(TimePoint latest) { deadline_ = std::min(deadline_, latest); }
  void postpone(TimePoint earliest) { deadline_ = std::max(deadline_, earliest); }
  bool is_running() const { return deadline_ != kNever; }
  TimePoint get_deadline() const { return deadline_; }

  // Returns whether a transmission is due, and if so schedules the next one.
  bool poll_due(TimePoint now, Duration rtt, Duration min_first_interval = 0s) {
    if (now < deadline_) return false;
    if (deadline_ == kImmediately) start_time_ = now;
    deadline_ = std::max(now + get_repeat_interval(rtt, now - start_time_), start_time_ + min_first_interval);
    return true;
  }

 private:
  TimePoint start_time_;
  TimePoint deadline_ = kNever;
};

}  // namespace hst::core
