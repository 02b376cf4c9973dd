#pragma once

#include <ctime>
#include <optional>

#include "hst/endpoint_config.h"

namespace hst {

// Of all its threads. Empty if the process does not exist.
inline std::optional<Duration> read_process_cpu_time(int pid) {
  clockid_t clock = 0;
  timespec time{};
  if (clock_getcpuclockid(pid, &clock) != 0 || clock_gettime(clock, &time) != 0) return std::nullopt;
  return std::chrono::seconds{time.tv_sec} + Duration{time.tv_nsec};
}

}  // namespace hst
