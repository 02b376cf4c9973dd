#pragma once

#include <optional>
#include <vector>

namespace hst::io {

// A driver, as the loop sees it.
class Task {
 public:
  // Runs the handler for one event, which may destroy the task. Returns false if there was none.
  virtual bool dispatch_event() = 0;
  // Runs no application handler.
  virtual void send_datagrams() = 0;

 protected:
  ~Task() = default;

 private:
  friend class TaskList;
  std::optional<std::size_t> list_index_;
};

// The tasks that have work in the current iteration or, between iterations, in the next.
class TaskList {
 public:
  // Both are idempotent.
  void add_task(Task& task);
  void remove_task(Task& task);
  bool is_empty() const { return tasks_.empty(); }

  void dispatch_events();
  // Empties the list, except for the tasks that are added meanwhile.
  void send_datagrams();

 private:
  std::vector<Task*> tasks_;  // A removed task leaves a null entry.
};

}  // namespace hst::io
