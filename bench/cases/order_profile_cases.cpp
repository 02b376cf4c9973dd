// The whole cost of an order on a resumable connection: one gateway and two members, with three copies.
#include "bench/cases/analysis.h"
#include "bench/cases/measurements.h"
#include "bench/cases/rate_search.h"

namespace hst::bench {
namespace {

using namespace std::chrono_literals;

const ServerLayout kResumableLayout{.admission_count = 2, .is_log_enabled = true, .failover_timeout = 500ms};

struct NodeUsage {
  explicit NodeUsage(const Testbed& testbed)
      : cpu_time(testbed.read_total_cpu_time()), owner_cpu_time(testbed.read_node_cpu_time("gateway-0")) {
    for (const ClusterNode& node : testbed.get_cluster().nodes) {
      written_size += read_written_size(testbed.get_pid(node.name));
      context_switch_count += count_context_switches(testbed.get_pid(node.name));
    }
  }

  Duration cpu_time;
  Duration owner_cpu_time;
  double written_size = 0;
  double context_switch_count = 0;
};

// Runs `load` after a warm-up, and then verifies the logs.
Measurement profile_load(Testbed& testbed, const Load& load) {
  Load warm_up = load;
  warm_up.duration /= 4;
  testbed.run_load(warm_up);
  const NodeUsage initial(testbed);
  const KernelThreadMeter kernel_threads(testbed.get_cpus());
  const LoadResult result = testbed.run_load(load);
  const NodeUsage final(testbed);
  const Duration kernel_cpu_time = kernel_threads.read_cpu_time();
  testbed.verify_logs();

  const std::uint64_t order_count = result.latency.get_count();
  const Duration node_cpu_time = final.cpu_time - initial.cpu_time;
  const auto get_per_order = [&](double total) { return total / static_cast<double>(order_count); };
  return {
      {{"cpu_per_order", get_microseconds_each(node_cpu_time + kernel_cpu_time, order_count), "us"},
       {"node_cpu", get_microseconds_each(node_cpu_time, order_count), "us"},
       {"owner_cpu", get_microseconds_each(final.owner_cpu_time - initial.owner_cpu_time, order_count), "us"},
       {"kernel_thread_cpu", get_microseconds_each(kernel_cpu_time, order_count), "us"},
       {"p50_latency", get_percentile_ms(result.latency, 0.5), "ms"},
       {"p99_latency", get_p99_ms(result.latency), "ms"},
       {"max_latency", get_percentile_ms(result.latency, 1.0), "ms"},
       {"written_per_order", get_per_order(final.written_size - initial.written_size), "bytes"},
       {"switches_per_order", get_per_order(final.context_switch_count - initial.context_switch_count), ""}},
      is_generator_on_time(result)};
}

}  // namespace

Measurement measure_order_profile(const RunOptions& options) {
  Testbed testbed(kResumableLayout, options);
  testbed.connect_terminals(options.connection_count);
  const double rate = kOrdinaryRate * options.connection_count;
  return profile_load(testbed, {options.duration, compute_skewed_rates(options.connection_count, rate)});
}

Measurement measure_order_latency(const RunOptions& options) {
  Testbed testbed(kResumableLayout, options);
  testbed.connect_terminals(options.connection_count);
  testbed.start_polling();
  Measurement measurement = profile_load(
      testbed, {options.duration, compute_equal_rates(options.connection_count, options.busy_order_rate)});
  const auto median = std::ranges::find(measurement.metrics, "p50_latency", &Metric::name);
  std::rotate(measurement.metrics.begin(), median, median + 1);
  return measurement;
}

Measurement measure_order_capacity(const RunOptions& options) {
  ServerLayout layout = kResumableLayout;
  layout.are_all_nodes_pinned = true;
  return search_order_rate(layout, options, compute_equal_rates);
}

}  // namespace hst::bench
