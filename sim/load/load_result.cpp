#include "sim/load/load_result.h"

#include <numeric>

#include "sim/simulator/measurement.h"

namespace hst::sim {
namespace {

void print_latencies(const std::vector<LoadResult>& results) {
  std::map<std::string, std::vector<Duration>> samples;
  std::map<std::string, Duration> worst_p99s;
  for (const LoadResult& result : results) {
    for (const auto& [name, latencies] : result.latencies) {
      if (latencies.empty()) continue;
      samples[name].insert(samples[name].end(), latencies.begin(), latencies.end());
      worst_p99s[name] = std::max(worst_p99s[name], compute_percentile(latencies, 99));
    }
  }
  fmt::print("{:48}{:>10}{:>10}{:>10}{:>12}{:>10}\n", "ms", "p50", "p90", "p99", "worst p99", "samples");
  for (const auto& [name, latencies] : samples) {
    fmt::print("{:48}{:>10.1f}{:>10.1f}{:>10.1f}{:>12.1f}{:10}\n", name,
               to_milliseconds(compute_percentile(latencies, 50)),
               to_milliseconds(compute_percentile(latencies, 90)),
               to_milliseconds(compute_percentile(latencies, 99)), to_milliseconds(worst_p99s[name]),
               latencies.size());
  }
}

void print_values(const std::vector<LoadResult>& results) {
  std::map<std::string, std::vector<double>> samples;
  for (const LoadResult& result : results) {
    for (const auto& [name, value] : result.values) samples[name].push_back(value);
  }
  fmt::print("\n{:48}{:>10}{:>10}{:>10}\n", "", "mean", "min", "max");
  for (const auto& [name, values] : samples) {
    fmt::print("{:48}{:10.2f}{:10.2f}{:10.2f}\n", name,
               std::reduce(values.begin(), values.end()) / static_cast<double>(values.size()),
               std::ranges::min(values), std::ranges::max(values));
  }
}

void print_traffic(const std::vector<LoadResult>& results) {
  std::map<std::string, LoadResult::Traffic> totals;
  for (const LoadResult& result : results) {
    for (const auto& [phase, traffic] : result.traffic) {
      LoadResult::Traffic& total = totals[phase];
      total.order_count += traffic.order_count;
      total.handoff_count += traffic.handoff_count;
      for (const auto& [kind, count] : traffic.packets) {
        total.packets[kind].datagram_count += count.datagram_count;
        total.packets[kind].size += count.size;
      }
    }
  }
  const auto divide = [](std::uint64_t count, std::uint64_t divisor) {
    return divisor == 0 ? 0 : static_cast<double>(count) / static_cast<double>(divisor);
  };
  fmt::print("\n{:48}{:>10}{:>12}{:>10}\n", "datagrams", "per order", "per handoff", "size");
  for (const auto& [phase, total] : totals) {
    for (const auto& [kind, count] : total.packets) {
      const double per_order = divide(count.datagram_count, total.order_count);
      const double per_handoff = divide(count.datagram_count, total.handoff_count);
      if (per_order < 0.002 && per_handoff < 0.05) continue;
      fmt::print("{:48}{:10.3f}{:12.2f}{:10.0f}\n", fmt::format("{} {}", phase, kind), per_order, per_handoff,
                 divide(count.size, count.datagram_count));
    }
  }
}

}  // namespace

void print_results(const std::vector<LoadResult>& results, bool includes_packets) {
  print_latencies(results);
  print_values(results);
  if (includes_packets) print_traffic(results);
}

}  // namespace hst::sim
