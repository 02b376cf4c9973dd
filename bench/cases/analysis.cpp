#include "bench/cases/analysis.h"

#include <algorithm>

namespace hst::bench {

std::vector<double> compute_skewed_rates(std::size_t connection_count, double total_rate) {
  constexpr double kMaxConnectionRate = 5000;
  std::vector<double> rates((connection_count + 19) / 20);
  double remaining_weight = 0;
  for (std::size_t rank = 1; rank <= rates.size(); ++rank) remaining_weight += 1.0 / rank;
  double assigned_rate = 0;
  for (std::size_t rank = 1; rank <= rates.size(); ++rank) {
    rates[rank - 1] =
        std::min(kMaxConnectionRate, (0.9 * total_rate - assigned_rate) / rank / remaining_weight);
    assigned_rate += rates[rank - 1];
    remaining_weight -= 1.0 / rank;
  }
  rates.resize(connection_count, (total_rate - assigned_rate) / (connection_count - rates.size()));
  return rates;
}

std::vector<double> compute_equal_rates(std::size_t connection_count, double total_rate) {
  return std::vector(connection_count, total_rate / connection_count);
}

double find_highest_rate(double initial_rate, const std::function<bool(double)>& is_sustained) {
  double passed_rate = 0;
  double failed_rate = initial_rate;
  // Small steps, because heavy overload changes loss and RTT estimates for the trials after it.
  for (; is_sustained(failed_rate); failed_rate *= 1.25) passed_rate = failed_rate;
  while (failed_rate - passed_rate > std::max(passed_rate, initial_rate) / 30) {
    const double rate = (passed_rate + failed_rate) / 2;
    (is_sustained(rate) ? passed_rate : failed_rate) = rate;
  }
  return passed_rate;
}

double confirm_rate(double rate, const std::function<bool(double)>& is_sustained) {
  for (int percentage = 100; percentage > 0 && rate > 0; percentage -= 5) {
    if (is_sustained(rate * percentage / 100)) return rate * percentage / 100;
  }
  return 0;
}

Duration find_max_latency(std::span<const OrderTimes> orders, TimePoint begin, TimePoint end) {
  Duration max_latency{};
  for (const auto& [scheduled_time, reply_time] : orders) {
    if (scheduled_time > end || reply_time < begin) continue;
    max_latency = std::max(max_latency, reply_time - scheduled_time);
  }
  return max_latency;
}

std::optional<Duration> find_outage_latency(std::span<const OrderTimes> orders, TimePoint failure_time) {
  const auto first_order = std::ranges::lower_bound(orders, failure_time, {}, &OrderTimes::scheduled_time);
  if (first_order == orders.end()) return std::nullopt;
  return find_max_latency(orders, failure_time, first_order->reply_time);
}

}  // namespace hst::bench
