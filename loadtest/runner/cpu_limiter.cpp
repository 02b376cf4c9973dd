#include "loadtest/runner/cpu_limiter.h"

#include "support/units.h"

namespace hst::runner {
namespace {

constexpr Duration kLimitInterval = std::chrono::milliseconds{1};
// The kernel updates the CPU time of a running process once per tick, which lasts 4 ms on Debian.
constexpr Duration kMaxAllowance = std::chrono::milliseconds{4};

}  // namespace

void CpuLimiter::start_measurement(NodeIndex node) { measurement_starts_[node] = take_sample(node); }

void CpuLimiter::start_limit(NodeIndex node, const scenario::LimitCpu& event) {
  const Sample sample = take_sample(node);
  double core_share = event.core_share.value_or(0);
  if (event.load) {
    const Sample& start = measurement_starts_.at(node);
    core_share =
        to_seconds(sample.cpu_time - start.cpu_time) / to_seconds(sample.time - start.time) / *event.load;
  }
  if (limits_.empty()) loop_.add_timer(sample.time + kLimitInterval, [this] { enforce_limits(); });
  limits_[node] = {core_share, sample.time + event.duration, sample};
}

void CpuLimiter::enforce_limits() {
  for (auto& [node, limit] : limits_) {
    const Sample previous = std::exchange(limit.sample, take_sample(node));
    // The CPU time of a node starts again when it restarts.
    const Duration used_time = std::max(limit.sample.cpu_time - previous.cpu_time, Duration{});
    const auto granted_time =
        std::chrono::duration_cast<Duration>(limit.core_share * (limit.sample.time - previous.time));
    limit.allowance = std::min(limit.allowance + granted_time - used_time, kMaxAllowance);
    nodes_.set_throttled(node, limit.allowance < Duration{} && limit.sample.time < limit.end_time);
  }
  std::erase_if(limits_, [](const auto& entry) { return entry.second.sample.time >= entry.second.end_time; });
  if (!limits_.empty()) loop_.add_timer(read_clock() + kLimitInterval, [this] { enforce_limits(); });
}

}  // namespace hst::runner
