#pragma once

#include <list>

#include "hst/event_loop.h"

namespace hst::scenario_node {

// Timers of an EventLoop that destruction cancels.
class TimerSet {
 public:
  explicit TimerSet(EventLoop& loop) : loop_(loop) {}
  ~TimerSet() {
    for (const TimerId timer : timers_) loop_.cancel_timer(timer);
  }
  TimerSet(const TimerSet&) = delete;
  TimerSet& operator=(const TimerSet&) = delete;

  void add_timer(TimePoint deadline, std::function<void()> callback) {
    const auto entry = timers_.emplace(timers_.end());
    *entry = loop_.add_timer(deadline, [this, entry, callback = std::move(callback)] {
      timers_.erase(entry);
      callback();
    });
  }

 private:
  EventLoop& loop_;
  std::list<TimerId> timers_;
};

}  // namespace hst::scenario_node
