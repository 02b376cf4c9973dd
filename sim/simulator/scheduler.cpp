#include "sim/simulator/scheduler.h"

#include <algorithm>
#include <cstdio>

namespace hst::sim {

void Scheduler::schedule_at(TimePoint time, Task task) {
  if (free_task_indexes_.empty()) {
    free_task_indexes_.push_back(tasks_.size());
    tasks_.emplace_back();
  }
  const std::size_t task_index = free_task_indexes_.back();
  free_task_indexes_.pop_back();
  tasks_[task_index] = std::move(task);
  heap_.push_back({std::max(time, now_), next_sequence_number_++, task_index});
  std::ranges::push_heap(heap_, std::greater{});
}

bool Scheduler::run_step(TimePoint deadline) {
  if (heap_.empty() || heap_.front().time > deadline) {
    now_ = std::max(now_, deadline);
    return false;
  }
  std::ranges::pop_heap(heap_, std::greater{});
  const Entry entry = heap_.back();
  heap_.pop_back();
  const Task task = std::move(tasks_[entry.task_index]);
  free_task_indexes_.push_back(entry.task_index);
  now_ = entry.time;
  ++step_count_;
  task();
  return true;
}

void Scheduler::print_trace(std::string_view subject, std::string_view message) const {
  fmt::print("{:11.6f} {:<9} {}\n", to_seconds(now_.time_since_epoch()), subject, message);
  std::fflush(stdout);  // A violated invariant aborts without flushing.
}

}  // namespace hst::sim
