#include "endpoint/scheduler.h"

#include "base/timers.h"

namespace hst::core {

void Scheduler::move_timer(Route route, TimePoint deadline) {
  Entry& entry = entries_[route];
  std::size_t index = entry.heap_index;
  if (std::exchange(entry.deadline, deadline) == kNever) {
    index = heap_.size();
    heap_.emplace_back();
  }
  for (; index > 0 && deadline < heap_[(index - 1) / 2].deadline; index = (index - 1) / 2) {
    store_timer(index, heap_[(index - 1) / 2]);
  }
  store_timer(index, {deadline, route});
}

void Scheduler::cancel_timer(Route route) {
  move_timer(route, kImmediately);
  const Route popped_route = pop_next_timer();
  HST_CHECK(popped_route == route, "route={} had an immediate timer while route={} was cancelled",
            popped_route, route);
}

Route Scheduler::pop_next_timer() {
  const Route route = heap_.front().route;
  entries_[route].deadline = kNever;
  const Timer last = heap_.back();
  heap_.pop_back();
  if (heap_.empty()) return route;
  std::size_t index = 0;
  for (std::size_t child = 1; child < heap_.size(); child = 2 * index + 1) {
    if (child + 1 < heap_.size() && heap_[child + 1].deadline < heap_[child].deadline) ++child;
    if (last.deadline <= heap_[child].deadline) break;
    store_timer(std::exchange(index, child), heap_[child]);
  }
  store_timer(index, last);
  return route;
}

void Scheduler::store_timer(std::size_t index, Timer timer) {
  heap_[index] = timer;
  entries_[timer.route].heap_index = index;
}

}  // namespace hst::core
