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
    return std::max({get_repeat_interval(rtt, elapsed_time), min_interval, answer_timeout - elapsed_time,
                     std::min(elapsed_time, max_doubled_interval)});
  }

  Duration rtt{};
  Duration answer_timeout{};  // No repetition is due before it.
  Duration min_interval{};
  Duration max_doubled_interval{};  // Up to it, the intervals double.
  std::uint8_t copy_count = 0;      // They follow a transmission at once.
  bool is_first_copied = true;      // Otherwise only the repetitions have copies.
};

// Schedules a control message that is repeated until it is answered (protocol.md, "Repetition").
class RepeatTimer {
 public:
  void start() {
    stop();
    deadline_ = kImmediately;
  }
  void stop() { *this = {}; }
  void limit_deadline(TimePoint latest) { deadline_ = std::min(deadline_, latest); }
  void postpone(TimePoint earliest) { deadline_ = std::max(deadline_, earliest); }
  bool is_running() const { return deadline_ != kNever; }
  TimePoint get_deadline() const { return due_copy_count_ > 0 ? kImmediately : deadline_; }

  // Returns whether a transmission is due, and if so schedules the next one.
  bool poll_due(TimePoint now, Duration rtt) { return poll_due(now, RepeatSchedule{rtt}); }
  bool poll_due(TimePoint now, const RepeatSchedule& schedule) {
    if (due_copy_count_ > 0) return due_copy_count_-- > 0;
    if (now < deadline_) return false;
    const bool is_first = deadline_ == kImmediately;
    if (is_first) start_time_ = now;
    if ((schedule.is_first_copied || !is_first) && schedule.copy_count > 0 &&
        copied_count_ < kMaxCopiedCount) {
      ++copied_count_;
      due_copy_count_ = schedule.copy_count;
    }
    deadline_ = now + schedule.get_interval(now - start_time_);
    return true;
  }

 private:
  // At 30% loss, this many exchanges with copies all fail once in ten million times. Further copies would
  // only sustain a congestion.
  static constexpr std::uint8_t kMaxCopiedCount = 8;

  TimePoint start_time_;
  TimePoint deadline_ = kNever;
  std::uint8_t due_copy_count_ = 0;
  std::uint8_t copied_count_ = 0;  // Transmissions with copies.
};

// At 30% loss, a handoff message and its copies are all lost once in 37 times.
inline constexpr std::uint8_t kHandoffCopyCount = 2;

// Answers each copy of a request, so that the reply gets the redundancy that the requester has chosen.
class ReplyCounter {
 public:
  void add_request() { count_ = std::min(count_ + 1, 1 + kHandoffCopyCount); }
  bool is_due() const { return count_ > 0; }
  bool poll_due() { return is_due() && count_-- > 0; }

 private:
  std::uint8_t count_ = 0;
};

}  // namespace hst::core
