// Three local processes that confirm a write when two of them have synced it: HST, Valkey and etcd.
#include <csignal>

#include "bench/cases/analysis.h"
#include "bench/cases/measurements.h"

namespace hst::bench {
namespace {

using namespace std::chrono_literals;

constexpr Duration kStoreFailureTimeout = 100ms;

Measurement make_group_measurement(const WriteRates& concurrent, const WriteRates& sequential,
                                   Duration failover_time) {
  return {{{"commits_per_core", concurrent.per_cpu_second, "writes/s"},
           {"commit_rate", concurrent.per_second, "writes/s"},
           {"commit_latency", to_milliseconds(sequential.latency), "ms"},
           {"failover_time", to_milliseconds(failover_time), "ms"}}};
}

WriteRates measure_hst_writes(std::uint32_t client_count, const RunOptions& options) {
  Testbed testbed({.admission_count = 2, .is_log_enabled = true, .pinned_node = ""}, options);
  testbed.connect_terminals(client_count);
  const Duration initial_cpu_time = testbed.read_total_cpu_time();
  const LatencyHistogram latency =
      testbed.run_load({.duration = options.duration, .closed_loop_depth = 1}).latency;
  const auto count = static_cast<double>(latency.get_count());
  const WriteRates rates{count / to_seconds(options.duration),
                         count / to_seconds(testbed.read_total_cpu_time() - initial_cpu_time),
                         latency.get_percentile(0.5).value()};
  testbed.verify_logs();
  return rates;
}

Duration measure_hst_failover(const RunOptions& options) {
  Testbed testbed({.gateway_count = 2,
                   .admission_count = 1,
                   .is_log_enabled = true,
                   .failover_timeout = kStoreFailureTimeout,
                   .pinned_node = ""},
                  options);
  testbed.connect_terminals(1);
  testbed.gather_terminals();
  const Load load{.duration = 1s, .order_rates = {1000}, .traced_terminal_count = 1};
  testbed.run_until(testbed.start_load(load) + load.duration / 2);
  const TimePoint failure_time = read_clock();
  testbed.send_signal("gateway-0", SIGKILL);
  const LoadResult result = testbed.finish_load();
  testbed.verify_logs();
  return find_outage_latency(result.traces.at(0).orders, failure_time).value();
}

}  // namespace

Measurement measure_log_group(const RunOptions& options) {
  return make_group_measurement(measure_hst_writes(options.connection_count, options),
                                measure_hst_writes(1, options), measure_hst_failover(options));
}

Measurement measure_external_store(StoreFactory start_store, const RunOptions& options) {
  // With the short timeout, full load would cause elections.
  std::unique_ptr<ExternalStore> store = start_store(20 * kStoreFailureTimeout);
  if (!store) return {};
  const WriteRates sequential = store->run_benchmark(1, options.duration);
  const WriteRates concurrent = store->run_benchmark(options.connection_count, options.duration);
  store.reset();
  return make_group_measurement(concurrent, sequential,
                                start_store(kStoreFailureTimeout)->measure_failover());
}

}  // namespace hst::bench
