#pragma once

#include <ctime>
#include <optional>

#include "hst/types.h"

namespace hst {

inline std::optional<Duration> read_cpu_clock(clockid_t clock) {
  timespec time{};
  if (clock_gettime(clock, &time) != 0) return std::nullopt;
  return std::chrono::seconds{time.tv_sec} + Duration{time.tv_nsec};
}

inline Duration read_thread_cpu_time() {
  return read_cpu_clock(CLOCK_THREAD_CPUTIME_ID).value_or(Duration{});
}

// Of all its threads. Empty if the process does not exist.
inline std::optional<Duration> read_process_cpu_time(int pid) {
  clockid_t clock = 0;
  return clock_getcpuclockid(pid, &clock) == 0 ? read_cpu_clock(clock) : std::nullopt;
}

}  // namespace hst
