// CPU assignment, and CPU and memory accounting.
#pragma once

#include <string>
#include <vector>

#include "hst/types.h"

namespace hst::bench {

// Reserves one CPU. While it exists, the calling thread, and the threads and processes that it starts, avoid
// that CPU and its hyperthread siblings, unless no other CPU would remain.
class CpuReservation {
 public:
  CpuReservation();
  ~CpuReservation();
  CpuReservation(const CpuReservation&) = delete;
  CpuReservation& operator=(const CpuReservation&) = delete;

  int get_reserved_cpu() const { return all_cpus_.back(); }
  std::size_t get_other_cpu_count() const { return other_cpus_.size(); }

 private:
  std::vector<int> all_cpus_;
  std::vector<int> other_cpus_;
};

// User and system time of all threads.
Duration read_cpu_time(int pid);
// Resident anonymous memory in bytes.
double read_anonymous_memory(int pid);
// The machine's slab allocations in bytes.
double read_slab_memory();
std::size_t count_descriptors(int pid);

}  // namespace hst::bench
