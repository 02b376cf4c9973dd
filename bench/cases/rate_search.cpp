#include "bench/cases/rate_search.h"

#include "bench/cases/measurements.h"

namespace hst::bench {

constexpr double kMaxP99Ms = 5;
constexpr double kInitialRate = 16'000;

Trial run_trial(Testbed& testbed, const Load& load) {
  const Duration initial_cpu_time = testbed.read_total_cpu_time();
  const Duration initial_owner_cpu_time = testbed.read_node_cpu_time("gateway-0");
  const LoadResult result = testbed.run_load(load);
  const std::uint64_t order_count = result.latency.get_count();
  return {
      get_p99_ms(result.latency),
      get_microseconds_each(testbed.read_total_cpu_time() - initial_cpu_time, order_count),
      get_microseconds_each(testbed.read_node_cpu_time("gateway-0") - initial_owner_cpu_time, order_count),
      is_generator_on_time(result)};
}

double RateSearch::find_rate(Duration trial_duration) {
  testbed_.run_load({trial_duration, compute_equal_rates(connection_count_, kInitialRate)});  // Warm-up.
  return find_highest_rate(kInitialRate, [&](double rate) {
    if (is_sustained(trial_duration, rate)) return true;
    return is_sustained(trial_duration, rate);
  });
}

bool RateSearch::is_sustained(Duration duration, double rate) {
  const Trial trial = run_trial(testbed_, {duration, compute_rates_(connection_count_, rate)});
  const bool has_passed = trial.p99_ms - to_milliseconds(rtt_) < kMaxP99Ms;
  (has_passed ? passed_trial_ : failed_trial_) = trial;
  return has_passed;
}

}  // namespace hst::bench
