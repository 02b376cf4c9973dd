#pragma once

#include <sched.h>

#include <algorithm>
#include <vector>

#include "hst/event_loop.h"
#include "support/background_worker.h"

namespace hst::runtime {

// An EndpointConfig::handshake_runner. All clients of a lost gateway resume at two nodes at once, whose loops
// also have to serve their orders (journal/resume-handshake.md).
class HandshakeWorkers {
 public:
  // `loop` must outlive this object, and must not run afterwards.
  explicit HandshakeWorkers(EventLoop& loop) : loop_(loop) {}

  bool try_run(const std::function<void()>& task, const std::function<void()>& completion) {
    // Each wake-up costs the loop a system call, so a worker gets several tasks before the next gets any.
    const auto worker = std::ranges::min_element(
        workers_, {}, [](const Worker& candidate) { return candidate.task_count / kGroupSize; });
    if (worker == workers_.end() || worker->task_count == kMaxTaskCount) return false;
    ++worker->task_count;
    worker->thread.post_task([this, worker, task, completion] {
      task();
      loop_.post([worker, completion] {
        --worker->task_count;
        completion();
      });
    });
    return true;
  }

 private:
  // Enough to stay busy during one loop iteration. A longer queue belongs in the endpoint, which can shed it.
  static constexpr std::size_t kMaxTaskCount = 16;
  static constexpr std::size_t kGroupSize = 4;
  static constexpr std::size_t kWorkerCount = 3;

  struct Worker {
    std::size_t task_count = 0;
    BackgroundWorker thread;
  };

  // On a single CPU, a worker only adds context switches and splits the loop's batches.
  static bool has_single_cpu() {
    cpu_set_t cpus;
    return sched_getaffinity(0, sizeof cpus, &cpus) == 0 && CPU_COUNT(&cpus) == 1;
  }

  EventLoop& loop_;
  std::vector<Worker> workers_{has_single_cpu() ? 0 : kWorkerCount};
};

}  // namespace hst::runtime
