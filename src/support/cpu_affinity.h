#pragma once

#include <sched.h>

#include <vector>

#include "support/errors.h"

namespace hst {

// The numbers of the cores on which the calling thread may run, in ascending order.
inline std::vector<int> list_allowed_cores() {
  cpu_set_t cores{};
  if (sched_getaffinity(0, sizeof cores, &cores) != 0) throw_from_errno("cannot read the CPU affinity");
  std::vector<int> core_numbers;
  for (int number = 0; number < CPU_SETSIZE; ++number) {
    if (CPU_ISSET(number, &cores)) core_numbers.push_back(number);
  }
  return core_numbers;
}

}  // namespace hst
