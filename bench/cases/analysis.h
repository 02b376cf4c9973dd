// The arithmetic of the cases, without I/O.
#pragma once

#include "bench/harness/load.h"

namespace hst::bench {

// 5% of the connections send 90% of the orders, by Zipf's law, each at most 5,000 per second. The others
// share the rest equally. Requires connection_count >= 2.
std::vector<double> compute_skewed_rates(std::size_t connection_count, double total_rate);
std::vector<double> compute_equal_rates(std::size_t connection_count, double total_rate);

// Raises `initial_rate` until `is_sustained` fails, and then bisects to about 3%. Returns the highest rate
// that passed, or 0.
double find_highest_rate(double initial_rate, const std::function<bool(double)>& is_sustained);

// Lowers `rate` in steps of 5% of it until `is_sustained` passes, trying each rate once. Returns that rate,
// or 0.
double confirm_rate(double rate, const std::function<bool(double)>& is_sustained);

// The largest latency of the `orders` that were outstanding at some time in [begin, end].
Duration find_max_latency(std::span<const OrderTimes> orders, TimePoint begin, TimePoint end);
// The largest latency of the `orders` that were outstanding between `failure_time` and the first reply to an
// order scheduled after it. Empty if there is no such order.
std::optional<Duration> find_outage_latency(std::span<const OrderTimes> orders, TimePoint failure_time);

using RateDistribution = decltype(&compute_equal_rates);

}  // namespace hst::bench
