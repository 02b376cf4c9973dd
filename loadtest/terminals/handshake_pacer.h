#pragma once

#include <deque>
#include <functional>

#include "hst/event_loop.h"

namespace hst::terminals {

// Spaces the TLS handshakes of one process. A crash or a market open starts thousands at once, and at over 1
// ms of CPU time each they would stall the load generator. A busy loop lowers the rate further.
class HandshakePacer {
 public:
  static constexpr Duration kInterval = std::chrono::microseconds{1500};

  explicit HandshakePacer(EventLoop& loop) : loop_(loop) {}

  void schedule_start(std::function<void()> start_handshake) {
    queue_.push_back(std::move(start_handshake));
    if (queue_.size() == 1) start_timer();
  }

 private:
  void start_timer() {
    loop_.add_timer(last_start_time_ + kInterval, [this] {
      last_start_time_ = read_clock();
      queue_.front()();
      queue_.pop_front();
      if (!queue_.empty()) start_timer();
    });
  }

  EventLoop& loop_;
  std::deque<std::function<void()>> queue_;
  TimePoint last_start_time_;
};

}  // namespace hst::terminals
