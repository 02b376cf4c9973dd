// Each function makes one repetition of one case for one implementation. docs/internals/benchmarks.md has the
// method.
#pragma once

#include <limits>

#include "bench/cases/analysis.h"
#include "bench/harness/testbed.h"
#include "bench/stores/external_store.h"
#include "support/units.h"

namespace hst::bench {

inline constexpr double kInfinity = std::numeric_limits<double>::infinity();
inline constexpr Duration kClientRtt = std::chrono::milliseconds{30};
// 2,000,000 orders/s on 600 gateways.
inline constexpr double kVenueGatewayRate = 3333;
inline constexpr double kOrdinaryRate = 5;       // Mean orders/s of a connection.
inline constexpr double kMaxGeneratorLagMs = 1;  // At p99.

struct Metric {
  std::string name;
  double value = 0;
  std::string unit;
};

struct Measurement {
  std::vector<Metric>
      metrics;           // The first is the case's result. Empty if the system does not permit the case.
  bool is_valid = true;  // False if the load generator limited the result.
};

inline double get_percentile_ms(const LatencyHistogram& histogram, double fraction) {
  const std::optional<Duration> percentile = histogram.get_percentile(fraction);
  return percentile ? to_milliseconds(*percentile) : kInfinity;
}

inline double get_p99_ms(const LatencyHistogram& histogram) { return get_percentile_ms(histogram, 0.99); }

inline bool is_generator_on_time(const LoadResult& result) {
  return get_p99_ms(result.generator_lag) <= kMaxGeneratorLagMs;
}

inline double get_microseconds_each(Duration total, std::uint64_t count) {
  return 1e6 * to_seconds(total) / static_cast<double>(count);
}

using MeasureFunction = Measurement(Implementation, const RunOptions&);

// order_profile_cases.cpp
Measurement measure_order_profile(const RunOptions& options);
Measurement measure_order_latency(const RunOptions& options);
Measurement measure_order_capacity(const RunOptions& options);

// order_cases.cpp
Measurement search_order_rate(const ServerLayout& layout, const RunOptions& options,
                              RateDistribution compute_rates);
MeasureFunction measure_order_rate;
Measurement measure_xdp_order_rate(const RunOptions& options);
MeasureFunction measure_order_rate_skewed;
MeasureFunction measure_order_rate_log;
Measurement measure_owner_order_rate(const RunOptions& options);
MeasureFunction measure_order_cpu;
// Without `client_rtt`, no proxy delays any link.
Measurement measure_order_cpu_at(std::optional<Duration> client_rtt, Implementation implementation,
                                 const RunOptions& options);
MeasureFunction measure_bulk;
MeasureFunction measure_bulk_handoff;

// connection_cases.cpp
MeasureFunction measure_idle_memory;
// An empty `node_count` selects RunOptions::connection_count.
Measurement measure_idle_cpu(std::optional<std::uint32_t> node_count, const RunOptions& options);
MeasureFunction measure_logon_rate;
MeasureFunction measure_handoff_cpu;
MeasureFunction measure_handoff_rate;

// handoff_delay_cases.cpp
MeasureFunction measure_handoff_delay;
// `tcp_algorithm` is the name of the kernel's congestion controller.
Measurement measure_lossy_handoff_delay(Implementation implementation, const std::string& tcp_algorithm,
                                        const RelayLoss& loss, const RunOptions& options);
// The traffic and the drain of the `venue` case, with one RTT. See RelayLoss for `transmission_count`.
Measurement measure_relayed_venue(Implementation implementation, std::size_t transmission_count,
                                  const RunOptions& options);
Measurement measure_handoff_floor(bool is_no_op, const RunOptions& options);

// latency_cases.cpp
Measurement measure_stall_floor(const RunOptions& options);
Measurement measure_background_latency(bool has_drain, const RunOptions& options);

// failover_case.cpp
// An empty `order_rate` selects 80% of the gateway's capacity.
Measurement measure_failover_delay(std::optional<double> order_rate, const RunOptions& options);

// log_group_case.cpp
using StoreFactory = std::unique_ptr<ExternalStore> (*)(Duration failure_timeout);
Measurement measure_log_group(const RunOptions& options);
Measurement measure_external_store(StoreFactory start_store, const RunOptions& options);

// overload_case.cpp
MeasureFunction measure_overload;

// fairness_case.cpp
// `algorithm` is the name of the kernel's congestion controller.
Measurement measure_tcp_fairness(const std::string& algorithm, const RunOptions& options);

// scenario_cases.cpp
Measurement measure_slow_disk(bool has_fault, const RunOptions& options);
Measurement measure_handoff_duration(const RunOptions& options);
Measurement measure_drain(const RunOptions& options);
Measurement measure_wire_overhead(const RunOptions& options);

// load_control_cases.cpp
enum class VenueVariant : std::uint8_t { kSuddenLoss, kSteadyLoss, kNoHandoffs };
Measurement measure_venue(VenueVariant variant, const RunOptions& options);
// An empty `core_share` selects the scenario's limit, which is relative to the gateways' usage.
Measurement measure_recovery(std::optional<double> core_share, const RunOptions& options);
Measurement measure_slow_node(std::optional<double> core_share, const RunOptions& options);

// command_cases.cpp
Measurement measure_connect_command(const RunOptions& options);
Measurement measure_ctl_command(const RunOptions& options);
Measurement measure_log_command(const RunOptions& options);
Measurement measure_history_check(const RunOptions& options);

// interface_case.cpp
enum class ClientInterface : std::uint8_t { kCpp, kC, kPython, kConnect };
Measurement measure_interface(ClientInterface interface, const RunOptions& options);

// log_copy_cases.cpp
Measurement measure_repair(const RunOptions& options);
Measurement measure_log_growth(const RunOptions& options);
Measurement measure_feed(const RunOptions& options);

// tcp_repair.cpp
Measurement measure_tcp_repair(const RunOptions& options);

}  // namespace hst::bench
