#include "bench/harness/system_usage.h"

#include <sched.h>

#include <ctime>
#include <fstream>

#include "bench/transports/sockets.h"
#include "support/cpu_time.h"

namespace hst::bench {
namespace {

void set_affinity(const std::vector<int>& cpus) {
  cpu_set_t set{};
  for (const int cpu : cpus) CPU_SET(cpu, &set);
  sched_setaffinity(0, sizeof set, &set);
}

std::string read_siblings(int cpu) {
  std::string siblings = std::to_string(cpu);
  std::ifstream(fmt::format("/sys/devices/system/cpu/cpu{}/topology/thread_siblings_list", cpu)) >> siblings;
  return siblings;
}

double read_memory_field(const std::string& path, std::string_view label) {
  std::ifstream file(path);
  double kibibytes = 0;
  for (std::string word; file >> word;) {
    if (word == label && file >> kibibytes) return 1024 * kibibytes;
  }
  throw std::runtime_error(fmt::format("{} has no field {}", path, label));
}

}  // namespace

CpuReservation::CpuReservation() {
  cpu_set_t set{};
  if (sched_getaffinity(0, sizeof set, &set) != 0) throw_from_errno("cannot get the CPU affinity");
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &set)) all_cpus_.push_back(cpu);
  }
  for (const int cpu : all_cpus_) {
    if (read_siblings(cpu) != read_siblings(get_reserved_cpu())) other_cpus_.push_back(cpu);
  }
  if (other_cpus_.empty()) other_cpus_ = all_cpus_;
  set_affinity(other_cpus_);
}

CpuReservation::~CpuReservation() { set_affinity(all_cpus_); }

Duration read_cpu_time(int pid) {
  const std::optional<Duration> cpu_time = read_process_cpu_time(pid);
  check_condition(cpu_time.has_value(), "cannot read a server's CPU time");
  return *cpu_time;
}

double read_anonymous_memory(int pid) {
  return read_memory_field(fmt::format("/proc/{}/smaps_rollup", pid), "Anonymous:");
}

double read_slab_memory() { return read_memory_field("/proc/meminfo", "Slab:"); }

std::size_t count_descriptors(int pid) {
  return std::distance(std::filesystem::directory_iterator(fmt::format("/proc/{}/fd", pid)), {});
}

}  // namespace hst::bench
