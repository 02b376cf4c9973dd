#include "connection/scheduler.h"

#include <algorithm>

namespace hst::core {
namespace {

// Half as deep as a binary heap, with about one cache line per level.
constexpr std::size_t kChildCount = 4;

}  // namespace

void Scheduler::set_deadline(Route route, TimePoint deadline) {
  Entry& entry = entries_[route];
  const bool is_postponed = deadline >= entry.deadline;
  entry.deadline = deadline;
  if (is_postponed) {
    if (entry.heap_index == 0) update_root();
  } else if (entry.heap_index == kNotInHeap) {
    heap_.emplace_back();
    sift_up(heap_.size() - 1, {deadline, route});
  } else if (deadline < heap_[entry.heap_index].deadline) {
    sift_up(entry.heap_index, {deadline, route});
  }
}

Route Scheduler::pop_next_timer() {
  const Route route = heap_.front().route;
  set_deadline(route, kNever);
  return route;
}

void Scheduler::update_root() {
  while (!heap_.empty()) {
    Timer timer = heap_.front();
    Entry& entry = entries_[timer.route];
    if (timer.deadline == entry.deadline) return;
    timer.deadline = entry.deadline;
    if (entry.deadline == kNever) {
      entry.heap_index = kNotInHeap;
      timer = heap_.back();
      heap_.pop_back();
    }
    if (!heap_.empty()) replace_root(timer);
  }
}

void Scheduler::sift_up(std::size_t index, Timer timer) {
  while (index > 0) {
    const std::size_t parent = (index - 1) / kChildCount;
    if (heap_[parent].deadline <= timer.deadline) break;
    store_timer(index, heap_[parent]);
    index = parent;
  }
  store_timer(index, timer);
}

void Scheduler::replace_root(Timer timer) {
  std::size_t index = 0;
  for (std::size_t first = 1; first < heap_.size(); first = kChildCount * index + 1) {
    const std::span children{&heap_[first], std::min(kChildCount, heap_.size() - first)};
    if (const std::size_t next = kChildCount * first + 1; next < heap_.size())
      prefetch_memory(&heap_[next], std::min(kChildCount * kChildCount, heap_.size() - next) * sizeof(Timer));
    const Timer& child = *std::ranges::min_element(children, {}, &Timer::deadline);
    if (timer.deadline <= child.deadline) break;
    store_timer(index, child);
    index = &child - heap_.data();
  }
  store_timer(index, timer);
  // One of the root's children is the next root.
  for (const Timer& next : std::span{heap_}.first(std::min(kChildCount + 1, heap_.size())))
    prefetch_route(next.route);
}

void Scheduler::store_timer(std::size_t index, Timer timer) {
  heap_[index] = timer;
  entries_[timer.route].heap_index = index;
}

}  // namespace hst::core
