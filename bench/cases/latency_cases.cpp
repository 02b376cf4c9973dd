// The lower bound of a cutover, and what handoffs add to the latency of other connections.
#include "bench/cases/analysis.h"
#include "bench/cases/measurements.h"
#include "hst/delivery_log.h"

namespace hst::bench {

using namespace std::chrono_literals;

Measurement measure_stall_floor(const RunOptions&) {
  const TemporaryDirectory directory;
  DeliveryLog log(directory.get_path() / "log");
  const Bytes order(160);
  LatencyHistogram sync_times;
  for (StreamOffset offset; sync_times.get_count() < 500; offset += order.size()) {
    log.append_record({ConnectionId{1}, Epoch{1}, offset, offset + order.size(), order});
    const TimePoint start_time = read_clock();
    log.flush_records();
    sync_times.record(read_clock() - start_time);
  }
  const double sync_ms = get_percentile_ms(sync_times, 0.5);
  return {{{"floor", 1.5 * to_milliseconds(kServerRtt) + sync_ms, "ms"}, {"log_sync", sync_ms, "ms"}}};
}

Measurement measure_background_latency(bool has_drain, const RunOptions& options) {
  Testbed testbed(
      {.gateway_count = 2, .admission_count = 1, .is_log_enabled = true, .client_rtt = kClientRtt}, options);
  testbed.spread_terminals(options.connection_count, 0);
  std::vector<std::uint32_t> moved_terminals;
  for (std::uint32_t index = 1; index < options.connection_count; index += 2)
    moved_terminals.push_back(index);

  constexpr Duration kWarmUpDuration = 100ms;
  const Load load{
      .duration = kWarmUpDuration + 1s,
      .order_rates = compute_skewed_rates(options.connection_count, kOrdinaryRate * options.connection_count),
      .traced_terminal_count = options.connection_count};
  LatencyHistogram latencies;
  LoadResult total;
  Duration max_drain_duration{};
  for (const TimePoint end_time = read_clock() + options.duration; read_clock() < end_time;) {
    const TimePoint drain_time = testbed.start_load(load) + kWarmUpDuration;
    testbed.run_until(drain_time);
    if (has_drain) testbed.request_handoffs(moved_terminals, 0);
    testbed.wait_for_handoffs();
    const TimePoint completion_time = has_drain ? read_clock() : kNever;
    const LoadResult result = testbed.finish_load();
    if (has_drain) max_drain_duration = std::max(max_drain_duration, completion_time - drain_time);
    total.generator_lag.merge(result.generator_lag);
    for (const auto& [terminal, trace] : result.traces) {
      for (const auto& [scheduled_time, reply_time] : trace.orders) {
        if (terminal % 2 == 0 && reply_time >= drain_time && scheduled_time <= completion_time)
          latencies.record(reply_time - scheduled_time - kClientRtt);
      }
    }
    if (has_drain) testbed.request_handoffs(moved_terminals, 1);
    testbed.wait_for_handoffs();
  }
  testbed.verify_logs();
  return {{{"p99_excess_latency", get_p99_ms(latencies), "ms"},
           {"sample_count", static_cast<double>(latencies.get_count()), "orders"},
           {"max_drain_duration", to_seconds(max_drain_duration), "s"}},
          is_generator_on_time(total)};
}

}  // namespace hst::bench
