#pragma once

#include <atomic>
#include <functional>
#include <future>
#include <vector>

#include "support/cpu_affinity.h"

namespace hst::history {

// Calls `task` once for each index below `task_count`, on one thread per core. Rethrows a task's exception.
inline void run_parallel_tasks(std::size_t task_count, const std::function<void(std::size_t)>& task) {
  std::atomic<std::size_t> next_index = 0;
  std::vector<std::future<void>> workers(list_allowed_cores().size());
  for (std::future<void>& worker : workers) {
    worker = std::async(std::launch::async, [&] {
      for (std::size_t index = next_index++; index < task_count; index = next_index++) task(index);
    });
  }
  for (std::future<void>& worker : workers) worker.get();
}

}  // namespace hst::history
