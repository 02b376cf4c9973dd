#include "loadtest/report/host_usage.h"

#include "support/units.h"

namespace hst::report {
namespace {

void visit_samples(const HostResult& host, TimeWindow window, const auto& visitor) {
  using std::chrono::milliseconds;
  for (const HostSample& sample : host.activity.samples) {
    const Duration end_time = milliseconds{sample.end_unix_ms} - Duration{host.activity.start_unix_ns};
    if (std::max(window.begin_s, to_seconds(end_time - milliseconds{sample.duration_ms})) <
        std::min(window.end_s, to_seconds(end_time)))
      visitor(sample);
  }
}

double divide_or_zero(std::uint64_t dividend, std::uint64_t divisor) {
  return divisor > 0 ? static_cast<double>(dividend) / static_cast<double>(divisor) : 0;
}

}  // namespace

void HostUsage::add_host(const HostResult& host, TimeWindow window) {
  visit_samples(host, window, [this](const HostSample& sample) {
    elapsed_ms += sample.duration_ms;
    cores.merge(sample.cores);
    for (const auto& [name, times] : sample.processes)
      (is_proxy_process(name)       ? proxies_ms
       : is_terminals_process(name) ? terminals_ms
                                    : nodes_ms) += times.get_cpu_ms();
    for (const std::uint32_t time_us : sample.controls.round_trips_us)
      controls.round_trip_time.record(std::chrono::microseconds{time_us});
    for (const std::uint32_t time_us : sample.controls.syncs_us)
      controls.sync_duration.record(std::chrono::microseconds{time_us});
    controls.lost_probe_count += sample.controls.lost_probe_count;
  });
}

double HostUsage::get_core_share(std::uint64_t time_ms) const {
  return divide_or_zero(time_ms, cores.get_total_ms());
}

void LoopUsage::add_host(const HostResult& host, TimeWindow window, const ProcessFilter& is_selected) {
  visit_samples(host, window, [&](const HostSample& sample) {
    for (const auto& [name, process_times] : sample.processes) {
      if (!is_selected(name)) continue;
      elapsed_ms += sample.duration_ms;
      times.merge(process_times);
    }
  });
}

double LoopUsage::get_share(std::uint64_t time_ms) const { return divide_or_zero(time_ms, elapsed_ms); }

bool is_proxy_process(const std::string& process_name) { return process_name.starts_with("proxy-"); }

bool is_terminals_process(const std::string& process_name) { return process_name.starts_with("terminals-"); }

HostUsage measure_host(const HostResult& host, TimeWindow window) {
  HostUsage usage;
  usage.add_host(host, window);
  return usage;
}

Controls measure_controls(const RunResults& run, TimeWindow window) {
  HostUsage usage;
  for (const HostResult& host : run.hosts) usage.add_host(host, window);
  return std::move(usage.controls);
}

double get_percentile_seconds(const LatencyHistogram& histogram, double fraction) {
  if (const std::optional<Duration> value = histogram.get_percentile(fraction)) return to_seconds(*value);
  return histogram.get_count() > 0 ? std::numeric_limits<double>::infinity() : 0;
}

}  // namespace hst::report
