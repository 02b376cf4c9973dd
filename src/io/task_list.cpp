#include "io/task_list.h"

namespace hst::io {

void TaskList::add_task(Task& task) {
  if (task.list_index_) return;
  tasks_.push_back(&task);
  task.list_index_ = tasks_.size() - 1;
}

void TaskList::remove_task(Task& task) {
  if (!task.list_index_) return;
  tasks_[*task.list_index_] = nullptr;
  task.list_index_.reset();
}

void TaskList::dispatch_events() {
  // Handlers can add events and tasks indefinitely. Those beyond these bounds run in the next iteration.
  constexpr int kMaxEventCount = 4096;
  const std::size_t task_count = tasks_.size();
  for (std::size_t index = 0; index < task_count; ++index) {
    for (int event_count = 0; event_count < kMaxEventCount; ++event_count) {
      if (!tasks_[index] || !tasks_[index]->dispatch_event()) break;
    }
  }
}

void TaskList::send_datagrams() {
  const std::size_t task_count = tasks_.size();
  for (std::size_t index = 0; index < task_count; ++index) {
    Task* task = tasks_[index];
    if (!task) continue;
    task->send_datagrams();
    remove_task(*task);
  }
  // One endpoint can wake another meanwhile, as a log does that submits a request to the controller.
  std::erase(tasks_, nullptr);
  for (std::size_t index = 0; index < tasks_.size(); ++index) tasks_[index]->list_index_ = index;
}

}  // namespace hst::io
