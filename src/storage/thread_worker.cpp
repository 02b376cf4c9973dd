#include "storage/thread_worker.h"

#include <pthread.h>
#include <unistd.h>

#include "base/thread.h"

namespace hst::storage {
namespace {

// Beside a busy event loop the thread gets a tenth of the core, so it cannot starve. SCHED_BATCH keeps it
// from preempting the loop when it wakes. Linux derives the I/O priority from the nice value. Both calls
// affect only this thread.
void lower_thread_priority() {
  const sched_param parameters{};
  ::pthread_setschedparam(::pthread_self(), SCHED_BATCH, &parameters);
  std::ignore = ::nice(10);
}

}  // namespace

void ThreadWorker::wake() {
  {
    const std::lock_guard lock(mutex_);
    if (is_stopped_) return;
    is_woken_ = true;
  }
  wake_condition_.notify_one();
}

void ThreadWorker::wait_until_idle() {
  std::unique_lock lock(mutex_);
  idle_condition_.wait(lock, [&] { return is_stopped_ || (!is_woken_ && !is_running_); });
}

void ThreadWorker::stop_steps() {
  {
    const std::lock_guard lock(mutex_);
    is_stopped_ = true;
  }
  wake_condition_.notify_one();
  if (thread_.joinable()) thread_.join();
}

void ThreadWorker::start_thread() {
  thread_ = start_library_thread([this] { run_steps(); });
}

void ThreadWorker::run_steps() {
  constexpr Duration kMaxDelay = std::chrono::hours{24};  // A longer one could overflow the deadline.
  ::pthread_setname_np(::pthread_self(), is_background_ ? "hst-chunks" : "hst-log");
  if (is_background_) lower_thread_priority();
  const auto has_work = [&] { return is_woken_ || is_stopped_; };
  std::unique_lock lock(mutex_);
  wake_condition_.wait(lock, has_work);
  while (!is_stopped_) {
    is_woken_ = false;
    is_running_ = true;
    lock.unlock();
    const Duration delay = step_();
    lock.lock();
    if (delay <= Duration::zero()) continue;
    is_running_ = false;
    idle_condition_.notify_all();
    if (delay == Duration::max()) {
      wake_condition_.wait(lock, has_work);
    } else {
      wake_condition_.wait_for(lock, std::min(delay, kMaxDelay), has_work);
    }
  }
}

}  // namespace hst::storage
