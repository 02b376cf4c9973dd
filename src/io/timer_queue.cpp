#include "io/timer_queue.h"

namespace hst::io {

TimerId TimerQueue::add_timer(TimePoint deadline, std::function<void()> callback, const char* work_class) {
  const TimerId timer{++last_id_};
  timers_.emplace(timer, Timer{deadline, std::move(callback), work_class});
  order_.emplace(deadline, timer);
  return timer;
}

void TimerQueue::remove_timer(TimerId timer) {
  auto node = timers_.extract(timer);
  if (node) order_.erase({node.mapped().deadline, timer});
}

void TimerQueue::run_due_timers(TimePoint now, std::size_t max_count, IterationProfiler& profiler) {
  due_timers_.clear();
  for (const auto& [deadline, timer] : order_) {
    if (deadline > now || due_timers_.size() == max_count) break;
    due_timers_.push_back(timer);
  }
  for (const TimerId timer : due_timers_) {
    const auto node = timers_.extract(timer);
    if (!node) continue;
    order_.erase({node.mapped().deadline, timer});
    if (node.mapped().callback) node.mapped().callback();
    profiler.finish_work(node.mapped().work_class);
  }
}

}  // namespace hst::io
