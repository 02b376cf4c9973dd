#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <utility>

#include "hst/types.h"

namespace hst::server {

// Callbacks by deadline, on a clock that the Server's driver supplies.
class TimerQueue {
 public:
  struct Key {
    TimePoint deadline = kNever;
    std::uint64_t sequence = 0;

    auto operator<=>(const Key&) const = default;
  };

  explicit TimerQueue(std::function<TimePoint()> clock) : clock_(std::move(clock)) {}

  TimePoint get_time() const { return clock_(); }
  TimePoint get_next_deadline() const {
    return callbacks_.empty() ? kNever : callbacks_.begin()->first.deadline;
  }

  Key add_timer(TimePoint deadline, std::function<void()> callback) {
    return callbacks_.emplace(Key{deadline, ++last_sequence_}, std::move(callback)).first->first;
  }
  // Resets `key`. Has no other effect if the timer has run.
  void cancel_timer(Key& key) { callbacks_.erase(std::exchange(key, {})); }
  // A timer that a callback adds runs in a later call.
  void run_due_timers() {
    const TimePoint now = get_time();
    const std::uint64_t max_sequence = last_sequence_;
    while (get_next_deadline() <= now && callbacks_.begin()->first.sequence <= max_sequence)
      callbacks_.extract(callbacks_.begin()).mapped()();
  }

 private:
  std::function<TimePoint()> clock_;
  absl::btree_map<Key, std::function<void()>> callbacks_;
  std::uint64_t last_sequence_ = 0;
};

// At most one pending call of `callback`, which destruction cancels.
class Timer {
 public:
  Timer(TimerQueue& queue, std::function<void()> callback) : queue_(queue), callback_(std::move(callback)) {}
  ~Timer() { queue_.cancel_timer(key_); }
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;

  // An earlier pending deadline stays.
  void set_deadline(TimePoint deadline) {
    if (deadline >= key_.deadline) return;
    queue_.cancel_timer(key_);
    key_ = queue_.add_timer(deadline, [this] {
      key_ = {};
      callback_();
    });
  }
  void set_timeout(Duration timeout) { set_deadline(queue_.get_time() + timeout); }
  void cancel_deadline() { queue_.cancel_timer(key_); }

 private:
  TimerQueue& queue_;
  std::function<void()> callback_;
  TimerQueue::Key key_;
};

}  // namespace hst::server
