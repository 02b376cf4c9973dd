// How long a gateway's terminals cannot trade after it fails.
#include <csignal>

#include "bench/cases/analysis.h"
#include "bench/cases/measurements.h"
#include "bench/cases/rate_search.h"

namespace hst::bench {
namespace {

using namespace std::chrono_literals;

constexpr Duration kFailoverTimeout = 100ms;
constexpr double kLoadFraction = 0.8;

struct FailoverResult {
  LatencyHistogram delays;
  double order_rate = 0;
  double owner_cpu_percent = 0;
  double generator_lag_ms = 0;
  bool is_generator_on_time = true;
};

// At least kLoadFraction of both the gateway's order rate and its core. Noise or a slow generator can make
// the search stop early, but cannot make the core busy.
double find_load_rate(Testbed& testbed, const RunOptions& options) {
  const Duration duration = options.duration / 4;
  RateSearch search(testbed, options.connection_count, compute_skewed_rates, kClientRtt);
  double rate = std::max(kLoadFraction * search.find_rate(duration), kVenueGatewayRate);
  while (true) {
    const Trial trial = run_trial(testbed, {duration, compute_skewed_rates(options.connection_count, rate)});
    const double cpu_fraction = trial.owner_cpu_us_per_order * rate / 1e6;
    const bool is_saturated = trial.p99_ms > to_milliseconds(2 * kClientRtt);
    if (cpu_fraction >= kLoadFraction || is_saturated) return rate;
    rate *= std::clamp(kLoadFraction / cpu_fraction, 1.05, 1.5);
  }
}

// Sends `signal` to gateway 0, which owns every connection, after a quarter of the load.
FailoverResult run_failover(int signal, std::optional<double> order_rate, const RunOptions& options) {
  Testbed testbed({.gateway_count = 3,
                   .admission_count = 1,
                   .is_log_enabled = true,
                   .client_rtt = kClientRtt,
                   .failover_timeout = kFailoverTimeout,
                   // One terminal's TLS handshake must not delay the orders of another.
                   .has_thread_per_terminal = true},
                  options);
  testbed.connect_terminals(options.connection_count);
  testbed.gather_terminals();
  if (!order_rate) order_rate = find_load_rate(testbed, options);
  const Load load{.duration = options.duration,
                  .order_rates = compute_skewed_rates(options.connection_count, *order_rate),
                  .traced_terminal_count = options.connection_count};

  const Duration initial_cpu_time = testbed.read_node_cpu_time("gateway-0");
  testbed.run_until(testbed.start_load(load) + load.duration / 4);
  const Duration cpu_time = testbed.read_node_cpu_time("gateway-0") - initial_cpu_time;
  const TimePoint failure_time = read_clock();
  testbed.send_signal("gateway-0", signal);
  const LoadResult load_result = testbed.finish_load();
  if (signal == SIGSTOP) {
    testbed.send_signal("gateway-0", SIGCONT);
    testbed.wait_for_replication();
  }
  testbed.verify_logs();

  FailoverResult result{.order_rate = *order_rate,
                        .owner_cpu_percent = 100.0 * cpu_time / (load.duration / 4),
                        .generator_lag_ms = get_p99_ms(load_result.generator_lag),
                        .is_generator_on_time = is_generator_on_time(load_result)};
  for (const auto& [terminal, trace] : load_result.traces) {
    if (const std::optional<Duration> latency = find_outage_latency(trace.orders, failure_time))
      result.delays.record(*latency - kClientRtt);
  }
  return result;
}

}  // namespace

Measurement measure_failover_delay(std::optional<double> order_rate, const RunOptions& options) {
  const FailoverResult killed = run_failover(SIGKILL, order_rate, options);
  const FailoverResult paused = run_failover(SIGSTOP, killed.order_rate, options);
  // The fraction varies by a few percent between trials.
  const bool is_loaded = order_rate || killed.owner_cpu_percent >= 100 * kLoadFraction - 5;
  return {{{"p99_delay", std::max(get_p99_ms(killed.delays), get_p99_ms(paused.delays)), "ms"},
           {"killed_p99", get_p99_ms(killed.delays), "ms"},
           {"killed_p50", get_percentile_ms(killed.delays, 0.5), "ms"},
           {"paused_p99", get_p99_ms(paused.delays), "ms"},
           {"paused_p50", get_percentile_ms(paused.delays, 0.5), "ms"},
           {"sample_count", static_cast<double>(killed.delays.get_count()), "connections"},
           {"order_rate", killed.order_rate, "orders/s"},
           {"generator_lag_p99", std::max(killed.generator_lag_ms, paused.generator_lag_ms), "ms"},
           {"owner_cpu", killed.owner_cpu_percent, "%"}},
          is_loaded && killed.is_generator_on_time && paused.is_generator_on_time};
}

}  // namespace hst::bench
