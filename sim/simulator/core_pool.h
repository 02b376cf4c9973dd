#pragma once

#include <deque>
#include <functional>

#include "sim/simulator/scheduler.h"

namespace hst::sim {

// The cores of a machine that runs several processes. It runs their steps in FIFO order, without preemption.
class CorePool {
 public:
  // Returns the CPU time that it took.
  using Step = std::function<Duration()>;

  CorePool(Scheduler& scheduler, std::size_t core_count) : scheduler_(scheduler), idle_count_(core_count) {}

  void run_on_core(Step step) {
    steps_.push_back(std::move(step));
    if (idle_count_ == 0) return;
    --idle_count_;
    run_next_step();
  }

 private:
  void run_next_step() {
    if (steps_.empty()) {
      ++idle_count_;
      return;
    }
    const Step step = std::move(steps_.front());
    steps_.pop_front();
    scheduler_.schedule_after(step(), [this] { run_next_step(); });
  }

  Scheduler& scheduler_;
  std::size_t idle_count_;
  std::deque<Step> steps_;
};

}  // namespace hst::sim
