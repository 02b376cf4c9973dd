#pragma once

#include <fmt/core.h>

#include <functional>
#include <vector>

#include "hst/types.h"
#include "sim/simulator/random.h"

namespace hst::sim {

using namespace std::chrono_literals;

// The virtual clock, the only source of randomness, and the trace. Time starts at TimePoint{}.
class Scheduler {
 public:
  using Task = std::function<void()>;

  Scheduler(std::uint64_t seed, bool is_tracing) : random_(seed), is_tracing_(is_tracing) {}

  TimePoint get_time() const { return now_; }
  Random& get_random() { return random_; }
  std::uint64_t get_step_count() const { return step_count_; }

  // Tasks with equal times run in the order in which they were scheduled.
  void schedule_at(TimePoint time, Task task);
  void schedule_after(Duration delay, Task task) { schedule_at(now_ + delay, std::move(task)); }
  // Runs the next task if it is due by `deadline`. Otherwise advances to `deadline` and returns false.
  bool run_step(TimePoint deadline);

  bool is_tracing() const { return is_tracing_; }
  void print_trace(std::string_view subject, std::string_view message) const;

 private:
  struct Entry {
    TimePoint time;
    std::uint64_t sequence_number;
    std::size_t task_index;

    auto operator<=>(const Entry&) const = default;
  };

  Random random_;
  bool is_tracing_;
  TimePoint now_;
  std::uint64_t step_count_ = 0;
  std::uint64_t next_sequence_number_ = 0;
  std::vector<Entry> heap_;
  std::vector<Task> tasks_;
  std::vector<std::size_t> free_task_indexes_;
};

inline double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace hst::sim

// Evaluates its arguments only if the trace is enabled, so they must have no side effects.
#define SIM_TRACE(scheduler, subject, ...)                          \
  do {                                                              \
    if ((scheduler).is_tracing()) [[unlikely]] {                    \
      (scheduler).print_trace(subject, ::fmt::format(__VA_ARGS__)); \
    }                                                               \
  } while (false)
