#include "io/timer_queue.h"

namespace hst::io {

TimerId TimerQueue::add_timer(TimePoint deadline, std::function<void()> callback) {
  const TimerId timer{++last_id_};
  timers_.emplace(timer, Timer{deadline, std::move(callback)});
  order_.emplace(deadline, timer);
  return timer;
}

std::function<void()> TimerQueue::remove_timer(TimerId timer) {
  auto node = timers_.extract(timer);
  if (!node) return {};
  order_.erase({node.mapped().deadline, timer});
  return std::move(node.mapped().callback);
}

void TimerQueue::run_due_timers(TimePoint now, std::size_t max_count) {
  due_timers_.clear();
  for (const auto& [deadline, timer] : order_) {
    if (deadline > now || due_timers_.size() == max_count) break;
    due_timers_.push_back(timer);
  }
  for (const TimerId timer : due_timers_) {
    if (const std::function<void()> callback = remove_timer(timer)) callback();
  }
}

}  // namespace hst::io
