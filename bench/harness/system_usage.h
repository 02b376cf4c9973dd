// CPU assignment, and CPU and memory accounting.
#pragma once

#include <map>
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
  const std::vector<int>& get_all_cpus() const { return all_cpus_; }
  std::size_t get_other_cpu_count() const { return other_cpus_.size(); }

 private:
  std::vector<int> all_cpus_;
  std::vector<int> other_cpus_;
};

// Measures the kernel threads that can run only on `cpus`, such as those that complete disk writes. It sees
// none from inside a PID namespace.
class KernelThreadMeter {
 public:
  explicit KernelThreadMeter(std::vector<int> cpus) : cpus_(std::move(cpus)), initial_times_(read_times()) {}

  // Since construction.
  Duration read_cpu_time() const;

 private:
  std::map<int, Duration> read_times() const;

  const std::vector<int> cpus_;
  const std::map<int, Duration> initial_times_;  // By PID.
};

// User and system time of all threads.
Duration read_cpu_time(int pid);
// Resident anonymous memory in bytes.
double read_anonymous_memory(int pid);
// The bytes that the process has sent to block devices.
double read_written_size(int pid);
// Of all running threads.
double count_context_switches(int pid);
// The machine's slab allocations in bytes.
double read_slab_memory();
std::size_t count_descriptors(int pid);

}  // namespace hst::bench
