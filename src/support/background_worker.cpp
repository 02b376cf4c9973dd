#include "support/background_worker.h"

namespace hst {

void BackgroundWorker::post_task(std::function<void()> task) {
  const std::scoped_lock lock{mutex_};
  tasks_.push_back(std::move(task));
  condition_.notify_one();
}

void BackgroundWorker::run_tasks(const std::stop_token& stop) {
  std::unique_lock lock{mutex_};
  while (condition_.wait(lock, stop, [this] { return !tasks_.empty(); })) {
    const std::function<void()> task = std::move(tasks_.front());
    tasks_.pop_front();
    lock.unlock();
    task();
    lock.lock();
  }
}

}  // namespace hst
