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
// How much later than its round trips an answer may arrive from a peer that is not overloaded.
inline constexpr Duration kAnswerMargin = 10ms;

// The time until the next transmission of a control message that has been unanswered for `elapsed_time`.
// Twelve transmissions in three round trips overcome 30% loss. After them the peer is more likely paused or
// overloaded, and the interval grows. So it does above an RTT of 400 ms, which is mostly a queue.
inline Duration get_repeat_interval(Duration rtt, Duration elapsed_time) {
  return std::clamp<Duration>(std::max({rtt / 4, rtt - 300ms, (elapsed_time - 2 * rtt) / 4}), 8ms,
                              kMaxRepeatInterval);
}

// When to transmit an unanswered message again. The times count from its first transmission.
struct RepeatSchedule {
  Duration get_interval(Duration elapsed_time) const {
    if (elapsed_time < copy_period) return copy_interval;
    return std::max({get_repeat_interval(rtt, elapsed_time), min_interval, answer_timeout - elapsed_time});
  }

  Duration rtt{};
  // Copies follow each transmission before `copy_period`. Then none is due before `answer_timeout`.
  Duration copy_interval{};
  Duration copy_period{};
  Duration answer_timeout{};
  Duration min_interval{};
};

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
  bool poll_due(TimePoint now, Duration rtt) { return poll_due(now, RepeatSchedule{rtt}); }
  bool poll_due(TimePoint now, const RepeatSchedule& schedule) {
    if (now < deadline_) return false;
    if (deadline_ == kImmediately) start_time_ = now;
    deadline_ = now + schedule.get_interval(now - start_time_);
    return true;
  }

 private:
  TimePoint start_time_;
  TimePoint deadline_ = kNever;
};

}  // namespace hst::core
