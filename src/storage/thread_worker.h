#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "hst/log_file_system.h"

namespace hst::storage {

// Its thread starts at once, so that a thread limit cannot fail a later wake(). No step precedes the first
// wake().
class ThreadWorker final : public LogWorker {
 public:
  explicit ThreadWorker(Step step, bool is_background = false)
      : step_(std::move(step)), is_background_(is_background) {
    start_thread();
  }
  ~ThreadWorker() override { stop_steps(); }

  void wake() override;
  void wait_until_idle() override;
  void stop_steps() override;

 private:
  void start_thread();
  void run_steps();

  const Step step_;
  const bool is_background_;
  std::mutex mutex_;
  std::condition_variable wake_condition_;
  std::condition_variable idle_condition_;
  bool is_woken_ = false;
  bool is_running_ = false;
  bool is_stopped_ = false;
  std::thread thread_;
};

}  // namespace hst::storage
