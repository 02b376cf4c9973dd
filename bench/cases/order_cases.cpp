// Throughput and CPU cost of orders and bulk data.
#include "bench/cases/analysis.h"
#include "bench/cases/measurements.h"
#include "bench/cases/rate_search.h"

namespace hst::bench {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kBulkReplySize = 64 << 10;

// AF_XDP needs an Ethernet interface, and all implementations get the same network.
Measurement search_unlogged_order_rate(ServerLayout layout, const RunOptions& options,
                                       RateDistribution compute_rates) {
  const std::unique_ptr<VethPair> veth_pair = is_xdp_permitted() ? VethPair::try_create() : nullptr;
  if (!veth_pair && layout.socket_type == SocketType::kXdp) return {};
  layout.veth_pair = veth_pair.get();
  layout.max_generator_thread_count =
      20;  // A terminal takes several times the CPU of the server for an order.
  return search_order_rate(layout, options, compute_rates);
}

}  // namespace

Measurement search_order_rate(const ServerLayout& layout, const RunOptions& options,
                              RateDistribution compute_rates) {
  Testbed testbed(layout, options);
  testbed.connect_terminals(options.connection_count);
  // The kernel threads of the disk need idle CPUs.
  if (!layout.is_log_enabled) testbed.start_polling();
  RateSearch search(testbed, options.connection_count, compute_rates);
  const double short_trial_rate = search.find_rate(options.duration / 10);
  const double rate =
      confirm_rate(short_trial_rate, std::bind_front(&RateSearch::is_sustained, &search, options.duration));
  testbed.verify_logs();
  const Trial& trial = search.get_last_passed_trial();
  return {{{"order_rate", rate, "orders/s"},
           {"short_trial_rate", short_trial_rate, "orders/s"},
           {"p99_latency", trial.p99_ms, "ms"},
           {"cpu_per_order", trial.cpu_us_per_order, "us"}},
          trial.is_generator_on_time && search.get_last_failed_trial().is_generator_on_time};
}

Measurement measure_order_rate(Implementation implementation, const RunOptions& options) {
  return search_unlogged_order_rate({implementation}, options, compute_equal_rates);
}

Measurement measure_xdp_order_rate(const RunOptions& options) {
  return search_unlogged_order_rate({.socket_type = SocketType::kXdp}, options, compute_equal_rates);
}

Measurement measure_order_rate_skewed(Implementation implementation, const RunOptions& options) {
  return search_unlogged_order_rate({implementation}, options, compute_skewed_rates);
}

Measurement measure_order_rate_log(Implementation implementation, const RunOptions& options) {
  return search_order_rate(
      {.implementation = implementation, .is_log_enabled = true, .are_all_nodes_pinned = true}, options,
      compute_equal_rates);
}

Measurement measure_owner_order_rate(const RunOptions& options) {
  return search_order_rate({.is_log_enabled = true}, options, compute_equal_rates);
}

Measurement measure_order_cpu(Implementation implementation, const RunOptions& options) {
  return measure_order_cpu_at(std::nullopt, implementation, options);
}

Measurement measure_order_cpu_at(std::optional<Duration> client_rtt, Implementation implementation,
                                 const RunOptions& options) {
  Testbed testbed({.implementation = implementation, .is_log_enabled = true, .client_rtt = client_rtt},
                  options);
  testbed.connect_terminals(options.connection_count);
  const std::vector<double> rates = compute_skewed_rates(options.connection_count, kVenueGatewayRate);
  testbed.run_load({options.duration / 8, rates});
  const Trial trial = run_trial(testbed, {options.duration, rates});
  testbed.verify_logs();
  return {{{"cpu_per_order", trial.cpu_us_per_order, "us"},
           {"owner_cpu_per_order", trial.owner_cpu_us_per_order, "us"},
           {"p99_latency", trial.p99_ms - to_milliseconds(client_rtt.value_or(0s)), "ms"}},
          trial.is_generator_on_time};
}

Measurement measure_bulk(Implementation implementation, const RunOptions& options) {
  Testbed testbed({implementation}, options);
  testbed.connect_terminals(1);
  Load load{.duration = options.duration / 8,
            .closed_loop_depth = 32,
            .min_reply_size = kBulkReplySize,
            .max_reply_size = kBulkReplySize};
  testbed.run_load(load);
  load.duration = options.duration;
  const Duration initial_cpu_time = testbed.read_node_cpu_time("gateway-0");
  const LoadResult result = testbed.run_load(load);
  const Duration cpu_time = testbed.read_node_cpu_time("gateway-0") - initial_cpu_time;
  return {{{"throughput", 8e-9 * result.reply_bytes / to_seconds(options.duration), "Gbit/s"},
           {"server_cpu", 100.0 * cpu_time / options.duration, "%"}}};
}

Measurement measure_bulk_handoff(Implementation implementation, const RunOptions& options) {
  constexpr double kOfferedBitRate = 1e9;
  constexpr Duration kHandoffInterval = 100ms;
  Testbed testbed({.implementation = implementation, .gateway_count = 2}, options);
  testbed.connect_terminals(1);
  testbed.gather_terminals();
  const TimePoint start_time = testbed.start_load({.duration = options.duration,
                                                   .order_rates = {kOfferedBitRate / 8 / kBulkReplySize},
                                                   .min_reply_size = kBulkReplySize,
                                                   .max_reply_size = kBulkReplySize});
  int handoff_count = 0;
  while (read_clock() < start_time + options.duration) {
    testbed.request_handoffs({0}, handoff_count++ % 2);
    testbed.wait_for_handoffs();
    testbed.run_until(start_time + handoff_count * kHandoffInterval);
  }
  const LoadResult result = testbed.finish_load();
  return {{{"delivered", 100.0 * result.reply_bytes / kBulkReplySize / result.latency.get_count(), "%"},
           {"handoff_rate", handoff_count / to_seconds(options.duration), "handoffs/s"},
           {"p99_latency", get_p99_ms(result.latency), "ms"}}};
}

}  // namespace hst::bench
