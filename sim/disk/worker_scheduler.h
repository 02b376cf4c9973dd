#pragma once

#include "hst/log_file_system.h"

namespace hst::sim {

// Runs a log's workers on the caller's thread, in virtual time. MemoryDisk documents the functions.
class WorkerScheduler {
 public:
  explicit WorkerScheduler(std::function<TimePoint()> clock) : clock_(std::move(clock)) {}

  // The scheduler must outlive the result.
  std::unique_ptr<LogWorker> create_worker(LogWorker::Step step);
  void set_sync_delay(std::function<Duration()> sync_delay) { sync_delay_ = std::move(sync_delay); }
  void set_wakeup_callback(std::function<void()> callback) { wakeup_callback_ = std::move(callback); }
  TimePoint get_next_deadline() const;
  void run_due_workers();

 private:
  class Worker;

  std::function<TimePoint()> clock_;
  std::function<Duration()> sync_delay_;
  std::function<void()> wakeup_callback_;
  std::vector<Worker*> workers_;  // In the order of their creation, which makes runs reproducible.
};

}  // namespace hst::sim
