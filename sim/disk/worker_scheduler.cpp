#include "sim/disk/worker_scheduler.h"

#include <algorithm>

namespace hst::sim {

class WorkerScheduler::Worker final : public LogWorker {
 public:
  Worker(WorkerScheduler& scheduler, Step step) : scheduler_(scheduler), step_(std::move(step)) {
    scheduler_.workers_.push_back(this);
  }
  ~Worker() override { std::erase(scheduler_.workers_, this); }

  void wake() override {
    is_woken_ = true;
    if (state_ != State::kIdle) return;
    if (!scheduler_.sync_delay_) return wait_until_idle();
    set_delay(Duration::zero());
  }

  void wait_until_idle() override {
    while (state_ == State::kSyncing || (state_ == State::kIdle && is_woken_)) run_step();
  }

  void stop_steps() override {
    state_ = State::kStopped;
    deadline_ = kNever;
  }

  TimePoint get_deadline() const { return deadline_; }

  void run_step() {
    state_ = State::kRunning;
    is_woken_ = false;
    deadline_ = kNever;
    const Duration delay = step_();
    state_ = delay > Duration::zero() ? State::kIdle : State::kSyncing;
    if (state_ == State::kSyncing && scheduler_.sync_delay_) return set_delay(scheduler_.sync_delay_());
    set_delay(is_woken_ ? Duration::zero() : delay);
  }

 private:
  enum class State : std::uint8_t { kIdle, kRunning, kSyncing, kStopped };

  void set_delay(Duration delay) {
    const TimePoint now = scheduler_.clock_();
    deadline_ = now + std::min(delay, kNever - now);
    if (scheduler_.wakeup_callback_) scheduler_.wakeup_callback_();
  }

  WorkerScheduler& scheduler_;
  const Step step_;
  State state_ = State::kIdle;
  bool is_woken_ = false;
  TimePoint deadline_ = kNever;
};

std::unique_ptr<LogWorker> WorkerScheduler::create_worker(LogWorker::Step step) {
  return std::make_unique<Worker>(*this, std::move(step));
}

TimePoint WorkerScheduler::get_next_deadline() const {
  TimePoint deadline = kNever;
  for (const Worker* worker : workers_) deadline = std::min(deadline, worker->get_deadline());
  return deadline;
}

void WorkerScheduler::run_due_workers() {
  while (get_next_deadline() <= clock_()) std::ranges::min(workers_, {}, &Worker::get_deadline)->run_step();
}

}  // namespace hst::sim
