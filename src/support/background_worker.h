#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

namespace hst {

// Runs tasks in order on a thread of its own, so that an event loop does not wait for a disk. Thread-safe.
// The thread starts at once, so that a thread limit cannot fail a later task. Destruction waits for the last
// task.
class BackgroundWorker {
 public:
  // `task` must not throw.
  void post_task(std::function<void()> task);

 private:
  void run_tasks(const std::stop_token& stop);

  std::mutex mutex_;
  std::condition_variable_any condition_;
  std::deque<std::function<void()>> tasks_;
  std::jthread thread_{[this](const std::stop_token& stop) { run_tasks(stop); }};
};

}  // namespace hst
