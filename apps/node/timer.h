#pragma once

#include <utility>

#include "hst/event_loop.h"

namespace hst::node {

// At most one pending call of `callback`, which destruction cancels.
class Timer {
 public:
  Timer(EventLoop& loop, std::function<void()> callback) : loop_(loop), callback_(std::move(callback)) {}
  ~Timer() { loop_.cancel_timer(timer_); }
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;

  // An earlier pending deadline stays.
  void set_deadline(TimePoint deadline) {
    if (deadline >= deadline_) return;
    loop_.cancel_timer(timer_);
    deadline_ = deadline;
    timer_ = loop_.add_timer(deadline, [this] {
      deadline_ = kNever;
      callback_();
    });
  }
  void set_timeout(Duration timeout) { set_deadline(loop_.get_time() + timeout); }

 private:
  EventLoop& loop_;
  std::function<void()> callback_;
  TimerId timer_;
  TimePoint deadline_ = kNever;
};

// Converts a recent reading of the loop's clock to the system clock.
inline std::int64_t to_unix_nanoseconds(TimePoint time) {
  return (std::chrono::system_clock::now().time_since_epoch() - (read_clock() - time)).count();
}

}  // namespace hst::node
