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

// Empty if the process has exited.
std::optional<double> find_field(const std::filesystem::path& path, std::string_view label) {
  std::ifstream file(path);
  double value = 0;
  for (std::string word; file >> word;) {
    if (word == label && file >> value) return value;
  }
  return std::nullopt;
}

double read_field(const std::string& path, std::string_view label) {
  if (const std::optional<double> value = find_field(path, label)) return *value;
  throw std::runtime_error(fmt::format("{} has no field {}", path, label));
}

double read_memory_field(const std::string& path, std::string_view label) {
  return 1024 * read_field(path, label);
}

bool is_confined_to(int pid, const std::vector<int>& cpus) {
  cpu_set_t set{};
  if (sched_getaffinity(pid, sizeof set, &set) != 0) return false;
  for (const int cpu : cpus) CPU_CLR(cpu, &set);
  return CPU_COUNT(&set) == 0;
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

std::map<int, Duration> KernelThreadMeter::read_times() const {
  constexpr int kKernelThreadParent = 2;
  std::map<int, Duration> times;
  for (const std::filesystem::path& process : std::filesystem::directory_iterator("/proc")) {
    const int pid = std::atoi(process.filename().c_str());
    // Process 2 of a PID namespace is an ordinary one, whose children have an address space.
    if (pid == 0 || find_field(process / "status", "PPid:") != kKernelThreadParent ||
        find_field(process / "status", "VmSize:") || !is_confined_to(pid, cpus_))
      continue;
    if (Duration::rep time = 0; std::ifstream(process / "schedstat") >> time) times[pid] = Duration{time};
  }
  return times;
}

Duration KernelThreadMeter::read_cpu_time() const {
  Duration total{};
  for (const auto& [pid, time] : read_times())
    total += initial_times_.contains(pid) ? time - initial_times_.at(pid) : time;
  return total;
}

Duration read_cpu_time(int pid) {
  const std::optional<Duration> cpu_time = read_process_cpu_time(pid);
  check_condition(cpu_time.has_value(), "cannot read a server's CPU time");
  return *cpu_time;
}

double read_anonymous_memory(int pid) {
  return read_memory_field(fmt::format("/proc/{}/smaps_rollup", pid), "Anonymous:");
}

double read_written_size(int pid) { return read_field(fmt::format("/proc/{}/io", pid), "write_bytes:"); }

double count_context_switches(int pid) {
  double count = 0;
  for (const auto& thread : std::filesystem::directory_iterator(fmt::format("/proc/{}/task", pid))) {
    for (const char* label : {"voluntary_ctxt_switches:", "nonvoluntary_ctxt_switches:"})
      count += find_field(thread.path() / "status", label).value_or(0);
  }
  return count;
}

double read_slab_memory() { return read_memory_field("/proc/meminfo", "Slab:"); }

std::size_t count_descriptors(int pid) {
  return std::distance(std::filesystem::directory_iterator(fmt::format("/proc/{}/fd", pid)), {});
}

}  // namespace hst::bench
