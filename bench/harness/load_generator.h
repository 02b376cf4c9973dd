// Runs terminals on several threads.
#pragma once

#include "bench/harness/terminal.h"

namespace hst::bench {

struct GeneratorCounters {
  std::uint64_t logon_count = 0;
  std::uint64_t handoff_count = 0;
  std::uint64_t outstanding_count = 0;
  bool is_generating = false;  // Some orders of the current load are not submitted yet.
};

class LoadGenerator {
 public:
  LoadGenerator(const ClusterConfig& cluster, const TerminalConfig& config, std::size_t thread_count,
                std::uint64_t seed);
  ~LoadGenerator();

  // Adds terminals, a few at a time, until there are `terminal_count`.
  void start_logons(std::uint32_t terminal_count);
  void start_load(const Load& load, TimePoint start_time);
  // Multiplies the rates of the current load by `factor` from now on. Zero ends the load.
  void set_rate_factor(double factor);
  // From now on the threads never sleep. Otherwise a server's send call pays for waking them, which a remote
  // terminal does not cost it.
  void start_polling();
  // Orders that are still outstanding count as unanswered.
  LoadResult take_result();
  // Throws the failure of any thread.
  GeneratorCounters get_counters() const;

 private:
  class Worker;
  std::vector<std::unique_ptr<Worker>> workers_;
};

}  // namespace hst::bench
