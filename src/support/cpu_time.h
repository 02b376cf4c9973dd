#pragma once

#include <ctime>

#include "hst/types.h"

namespace hst {

inline Duration read_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::ceil<Duration>(std::chrono::seconds{time.tv_sec} +
                                     std::chrono::nanoseconds{time.tv_nsec});
}

}  // namespace hst
