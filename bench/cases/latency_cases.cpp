// What handoffs add to the latency of orders.
#include <fmt/core.h>

#include "bench/cases/analysis.h"
#include "bench/cases/measurements.h"
#include "hst/delivery_log.h"

namespace hst::bench {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kBusyCount = 8;
constexpr double kBusyRate = 2000;
constexpr double kOrdinaryRate = 5;
constexpr Duration kWindowAfterCompletion = 100ms;

// Connects the terminals. Every second one, starting at `first_moved_index`, ends up on gateway 1.
void spread_terminals(Testbed& testbed, std::uint32_t terminal_count, std::uint32_t first_moved_index) {
  testbed.connect_terminals(terminal_count);
  testbed.gather_terminals();
  std::vector<std::uint32_t> terminals;
  for (std::uint32_t index = first_moved_index; index < terminal_count; index += 2)
    terminals.push_back(index);
  testbed.request_handoffs(terminals, 0);
  testbed.wait_for_handoffs();
}

// Moves each busy terminal `round_count` times, and returns the request times by terminal.
std::vector<std::vector<TimePoint>> run_handoff_rounds(Testbed& testbed, TimePoint time, int round_count,
                                                       Duration round_duration, bool is_no_op) {
  std::vector<std::vector<TimePoint>> request_times(kBusyCount);
  for (int round = 0; round < round_count; ++round, time += round_duration) {
    const std::size_t source = is_no_op ? 0 : round % 2;
    for (std::uint32_t terminal = 0; terminal < kBusyCount; ++terminal) {
      testbed.run_until(time + terminal * kWindowAfterCompletion / kBusyCount);
      request_times[terminal].push_back(read_clock());
      testbed.request_handoffs({terminal}, source, is_no_op ? source : 1 - source);
    }
    testbed.wait_for_handoffs();
  }
  return request_times;
}

Measurement measure_delay(Implementation implementation, Duration rtt, bool is_no_op,
                          const RunOptions& options) {
  Testbed testbed({.implementation = implementation,
                   .gateway_count = 2,
                   .admission_count = 1,
                   .is_log_enabled = true,
                   .client_rtt = rtt},
                  options);
  spread_terminals(testbed, kBusyCount + options.connection_count, kBusyCount);

  // Every RTT gets the same number of handoffs, and no two windows of one terminal overlap.
  const auto get_round_duration = [](Duration client_rtt) {
    return 5 * client_rtt + kWindowAfterCompletion + 20ms;
  };
  const int round_count = std::max<int>(1, options.duration / get_round_duration(kClientRtt));
  const Duration round_duration = get_round_duration(rtt);
  Load load{
      .duration = (round_count + 1) * round_duration + 2 * kWindowAfterCompletion,
      .order_rates = compute_skewed_rates(options.connection_count, kOrdinaryRate * options.connection_count),
      .traced_terminal_count = kBusyCount};
  load.order_rates.insert(load.order_rates.begin(), kBusyCount, kBusyRate);
  const TimePoint start_time = testbed.start_load(load);
  const auto request_times =
      run_handoff_rounds(testbed, start_time + round_duration, round_count, round_duration, is_no_op);
  const LoadResult result = testbed.finish_load();

  LatencyHistogram delays;
  bool is_valid = is_generator_on_time(result);
  for (const auto& [terminal, trace] : result.traces) {
    for (int round = 0; round < round_count; ++round) {
      const TimePoint request_time = request_times[terminal][round];
      // The source learns of completion half an RTT after the terminal.
      const TimePoint end_time =
          (is_no_op ? request_time : trace.handoff_times.at(round) + rtt / 2) + kWindowAfterCompletion;
      is_valid &= end_time <= start_time + load.duration;
      delays.record(find_max_latency(trace.orders, request_time, end_time) - rtt);
    }
  }
  testbed.verify_logs();
  return {{{"p99_delay", get_p99_ms(delays), "ms"},
           {"p50_delay", get_percentile_ms(delays, 0.5), "ms"},
           {"sample_count", static_cast<double>(delays.get_count()), "handoffs"}},
          is_valid};
}

}  // namespace

Measurement measure_handoff_delay(Implementation implementation, const RunOptions& options) {
  return measure_delay(implementation, kClientRtt, false, options);
}

Measurement measure_handoff_floor(bool is_no_op, const RunOptions& options) {
  Measurement total{{{"max_p99_delay", 0, "ms"}}};
  for (const Duration rtt : std::initializer_list<Duration>{200us, 5ms, 30ms, 230ms}) {
    const Measurement measurement = measure_delay(Implementation::kHst, rtt, is_no_op, options);
    const double delay = measurement.metrics.front().value;
    if (total.metrics.size() == 1) total.metrics.push_back(measurement.metrics.back());
    total.metrics.push_back({fmt::format("p99_delay_at_{}ms", to_milliseconds(rtt)), delay, "ms"});
    total.metrics.front().value = std::max(total.metrics.front().value, delay);
    total.is_valid &= measurement.is_valid;
  }
  return total;
}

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
  spread_terminals(testbed, options.connection_count, 0);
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
