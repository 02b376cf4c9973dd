#pragma once

#include <algorithm>
#include <utility>

#include "base/retransmission_timeout.h"

namespace hst::core {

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

inline constexpr Duration kMaxRepeatInterval = RetransmissionTimeout::kMaxBackoff;

// The time until the next keepalive or query that has been unanswered for `elapsed_time`.
inline Duration get_repeat_interval(Duration rtt, Duration elapsed_time) {
  return std::clamp<Duration>(std::max({rtt / 4, rtt - 300ms, (elapsed_time - 2 * rtt) / 4}), 8ms,
                              kMaxRepeatInterval);
}

// The most copies of a control message. At 30% loss, all its transmissions are then lost once in 37 times.
inline constexpr int kMaxControlCopyCount = 2;

struct RepeatSchedule {
  RetransmissionTimeout timeout;
  // The copies that follow a transmission at once, until the timeout backs off.
  int first_copy_count = 0;
  int later_copy_count = 0;
  int backoff_copy_count = 0;  // The copies from then on.
};

// Schedules a control message that is repeated until it is answered (protocol.md, "Timeout").
class RepeatTimer {
 public:
  void start() {
    stop();
    deadline_ = kImmediately;
  }
  void stop() { *this = {}; }
  // The peer is alive, although it has not answered in full.
  void end_backoff(TimePoint now, const RetransmissionTimeout& timeout) {
    start_time_ = now;
    if (is_running()) deadline_ = std::min(deadline_, now + timeout.get_initial());
  }
  void postpone(TimePoint earliest) { deadline_ = std::max(deadline_, earliest); }
  bool is_running() const { return deadline_ != kNever; }
  TimePoint get_deadline() const { return due_copy_count_ > 0 ? kImmediately : deadline_; }

  // Returns whether a transmission is due, and if so schedules the next one.
  bool poll_due(TimePoint now, Duration rtt) { return poll_due(now, {make_control_timeout(rtt)}); }
  bool poll_due(TimePoint now, const RepeatSchedule& schedule) {
    if (due_copy_count_ > 0) return due_copy_count_-- > 0;
    if (now < deadline_) return false;
    const bool is_first = deadline_ == kImmediately;
    if (is_first) start_time_ = now;
    const int copy_count = schedule.timeout.is_backing_off(now - start_time_) ? schedule.backoff_copy_count
                           : is_first                                         ? schedule.first_copy_count
                                                                              : schedule.later_copy_count;
    due_copy_count_ = std::min(copy_count, kMaxControlCopyCount);
    deadline_ = now + schedule.timeout.get_interval(now - start_time_);
    return true;
  }

 private:
  TimePoint start_time_;
  TimePoint deadline_ = kNever;
  std::uint8_t due_copy_count_ = 0;
};

// Answers each copy of a request, so that the reply gets the redundancy that the requester has chosen.
class ReplyCounter {
 public:
  void add_request() { count_ = std::min(count_ + 1, 1 + kMaxControlCopyCount); }
  bool is_due() const { return count_ > 0; }
  bool poll_due() { return is_due() && count_-- > 0; }

 private:
  std::uint8_t count_ = 0;
};

}  // namespace hst::core
