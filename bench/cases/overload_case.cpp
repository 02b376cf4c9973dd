// Goodput and latency while orders or logons arrive faster than one core serves them, and afterwards.
#include <algorithm>
#include <numeric>

#include "bench/cases/analysis.h"
#include "bench/cases/measurements.h"
#include "bench/transports/sockets.h"

namespace hst::bench {
namespace {

using namespace std::chrono_literals;

// Multiples of the capacity.
constexpr std::array kSurgeFactors{1, 2, 4};
constexpr double kNormalFactor = 0.25;
// The backlog is served when no more is outstanding than the normal load offers in this time.
constexpr Duration kServedBacklogTime = 100ms;
constexpr Duration kBacklogTimeout = 60s;
constexpr Duration kRecoveryTime = 1s;
// A generator that lags by this share of the surge at p99 has not offered its rate.
constexpr double kMaxLagShare = 0.05;

struct Surge {
  double goodput = 0;
  double p99_ms = 0;
  double backlog_seconds = 0;
  double normal_p99_ms = 0;
  double recovered_p99_ms = 0;
  bool is_valid = true;
};

double compute_p99_ms(const LoadResult& result, TimePoint begin, TimePoint end) {
  LatencyHistogram histogram;
  for (const OrderTimes& times : result.timeline) {
    if (times.scheduled_time >= begin && times.scheduled_time < end)
      histogram.record(times.reply_time - times.scheduled_time);
  }
  return get_p99_ms(histogram);
}

// `normal_load` runs before and after the surge, because a collapse can outlast its cause.
Surge run_surge(Testbed& testbed, Load normal_load, int factor, Duration duration) {
  const auto run_phase = [&](double rate_factor, Duration phase_duration) {
    const TimePoint start_time = read_clock();
    testbed.set_rate_factor(rate_factor);
    testbed.run_until(start_time + phase_duration);
    return start_time;
  };
  normal_load.duration = 24h;
  normal_load.has_timeline = true;
  testbed.run_until(testbed.start_load(normal_load) + duration / 4);
  const TimePoint begin = run_phase(factor / kNormalFactor, duration);
  const TimePoint end = run_phase(1, 0s);
  const double normal_rate =
      std::accumulate(normal_load.order_rates.begin(), normal_load.order_rates.end(), normal_load.logon_rate);
  while (static_cast<double>(testbed.get_outstanding_count()) >
         normal_rate * to_seconds(kServedBacklogTime)) {
    check_condition(read_clock() < end + kBacklogTimeout, "the backlog was not served within 60 s");
    testbed.run_until(read_clock() + 5ms);
  }
  const TimePoint served_time = run_phase(1, kRecoveryTime + duration / 4);
  testbed.set_rate_factor(0);

  const LoadResult result = testbed.finish_load();
  const auto reply_count = std::ranges::count_if(result.timeline, [&](const OrderTimes& times) {
    return times.reply_time >= begin && times.reply_time < end;
  });
  return {.goodput = static_cast<double>(reply_count) / to_seconds(end - begin),
          .p99_ms = compute_p99_ms(result, begin, end),
          .backlog_seconds = to_seconds(served_time - end),
          .normal_p99_ms = compute_p99_ms(result, {}, begin),
          .recovered_p99_ms = compute_p99_ms(result, served_time + kRecoveryTime, kNever),
          .is_valid = get_p99_ms(result.generator_lag) < kMaxLagShare * to_milliseconds(duration)};
}

// The first metric is the lowest ratio of a goodput to the highest one at a lower load.
void measure_surges(Measurement& measurement, const std::string& kind, double capacity,
                    const std::function<Surge(int factor)>& run_factor) {
  const std::string unit = kind + "s/s";
  std::vector<Metric>& metrics = measurement.metrics;
  metrics.push_back({kind + "_capacity", capacity, unit});
  double peak_goodput = 0;
  for (const int factor : kSurgeFactors) {
    const Surge surge = run_factor(factor);
    peak_goodput = std::max(peak_goodput, surge.goodput);
    metrics.front().value = std::min(metrics.front().value, 100 * surge.goodput / peak_goodput);
    measurement.is_valid &= surge.is_valid;
    const std::string prefix = fmt::format("{}_{}x_", kind, factor);
    metrics.insert(metrics.end(), {{prefix + "goodput", surge.goodput, unit},
                                   {prefix + "p99", surge.p99_ms, "ms"},
                                   {prefix + "backlog_time", surge.backlog_seconds, "s"},
                                   {prefix + "p99_before", surge.normal_p99_ms, "ms"},
                                   {prefix + "p99_after", surge.recovered_p99_ms, "ms"}});
  }
}

void measure_order_overload(Measurement& measurement, Implementation implementation,
                            const RunOptions& options) {
  Testbed testbed({.implementation = implementation, .admission_count = 2, .is_log_enabled = true}, options);
  testbed.connect_terminals(options.connection_count);
  const Load closed_loop{.duration = options.duration, .closed_loop_depth = 1};
  testbed.run_load(closed_loop);  // Warm-up.
  const std::uint64_t reply_count =
      testbed.run_load(closed_loop).latency.get_count() - options.connection_count;
  const double capacity = static_cast<double>(reply_count) / to_seconds(closed_loop.duration);
  const Load load{.order_rates = compute_equal_rates(options.connection_count, kNormalFactor * capacity)};
  measure_surges(measurement, "order", capacity,
                 [&](int factor) { return run_surge(testbed, load, factor, options.duration); });
  testbed.verify_logs();
}

void measure_logon_overload(Measurement& measurement, Implementation implementation,
                            const RunOptions& options) {
  const ServerLayout layout{
      .implementation = implementation,
      .gateway_count = 2,
      .admission_count = 1,
      .is_log_enabled = true,
      .pinned_node = implementation == Implementation::kHst ? "admission-0" : "gateway-0"};
  const std::uint32_t warm_up_count = options.connection_count / 8;
  const auto measure_capacity = [&] {
    Testbed testbed(layout, options);
    testbed.connect_terminals(warm_up_count);
    const TimePoint start_time = read_clock();
    testbed.connect_terminals(options.connection_count);
    return (options.connection_count - warm_up_count) / to_seconds(read_clock() - start_time);
  };
  const double capacity = measure_capacity();
  // Each surge gets a new cluster, because its connections stay.
  measure_surges(measurement, "logon", capacity, [&](int factor) {
    Testbed testbed(layout, options);
    testbed.connect_terminals(warm_up_count);
    return run_surge(testbed, {.logon_rate = kNormalFactor * capacity}, factor, options.duration);
  });
}

}  // namespace

Measurement measure_overload(Implementation implementation, const RunOptions& options) {
  Measurement measurement{{{"goodput_of_peak", 100, "%"}}};
  measure_order_overload(measurement, implementation, options);
  measure_logon_overload(measurement, implementation, options);
  return measurement;
}

}  // namespace hst::bench
