// Finds the highest order rate at which the p99 excess latency stays under 5 ms.
#pragma once

#include "bench/cases/analysis.h"
#include "bench/harness/testbed.h"

namespace hst::bench {

struct Trial {
  double p99_ms = 0;
  double cpu_us_per_order = 0;  // Of all nodes.
  double owner_cpu_us_per_order = 0;
  bool is_generator_on_time = true;
};

Trial run_trial(Testbed& testbed, const Load& load);

class RateSearch {
 public:
  RateSearch(Testbed& testbed, std::uint32_t connection_count, RateDistribution compute_rates,
             Duration rtt = {})
      : testbed_(testbed), connection_count_(connection_count), compute_rates_(compute_rates), rtt_(rtt) {}

  // Repeats a failed trial once, because one stall of the machine would misdirect the whole search.
  double find_rate(Duration trial_duration);
  // Runs one trial.
  bool is_sustained(Duration duration, double rate);

  const Trial& get_last_passed_trial() const { return passed_trial_; }
  const Trial& get_last_failed_trial() const { return failed_trial_; }

 private:
  Testbed& testbed_;
  std::uint32_t connection_count_;
  RateDistribution compute_rates_;
  Duration rtt_;
  Trial passed_trial_;
  Trial failed_trial_;
};

}  // namespace hst::bench
