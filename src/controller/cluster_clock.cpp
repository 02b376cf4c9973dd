#include "controller/cluster_clock.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace hst::controller {
namespace {

// Bounds the arithmetic. Later and earlier clocks count as these.
constexpr SystemTime kMaxClockTime{std::chrono::years{200}};

// The lower and the upper median.
std::pair<Duration, Duration> find_medians(std::vector<Duration> values) {
  std::ranges::sort(values);
  return {values[(values.size() - 1) / 2], values[values.size() / 2]};
}

}  // namespace

void ClusterClock::add_sample(const std::string& node_name, const std::string& domain, SystemTime time,
                              TimePoint now) {
  const Duration offset =
      std::clamp(time, SystemTime{}, kMaxClockTime).time_since_epoch() - now.time_since_epoch();
  // A smaller difference is the delay of the report.
  constexpr Duration kMinStep = std::chrono::milliseconds{100};
  const auto [entry, is_new] = samples_.try_emplace(node_name);
  if (!is_new && entry->second.domain == domain && abs(offset - entry->second.offset) < kMinStep) return;
  entry->second = {domain, offset};
  has_new_samples_ = true;
}

void ClusterClock::remove_node(const std::string& node_name) {
  has_new_samples_ |= samples_.erase(node_name) > 0;
}

void ClusterClock::update_estimate(std::size_t domain_count, Duration retention_age, TimePoint now) {
  while (early_offsets_.size() > 1 && now - early_offsets_.front().end_time >= retention_age)
    early_offsets_.pop_front();
  if (std::exchange(domain_count_, domain_count) == domain_count && !has_new_samples_) return;
  has_new_samples_ = false;
  std::map<std::string_view, std::vector<Duration>> domain_offsets;
  for (const auto& [name, sample] : samples_) domain_offsets[sample.domain].push_back(sample.offset);
  late_offset_.reset();
  if (domain_offsets.size() < std::clamp<std::size_t>(domain_count, 1, 2)) return;
  std::vector<Duration> lower_offsets;
  std::vector<Duration> upper_offsets;
  for (auto& [domain, offsets] : domain_offsets) {
    const auto [lower, upper] = find_medians(std::move(offsets));
    lower_offsets.push_back(lower);
    upper_offsets.push_back(upper);
  }
  late_offset_ = find_medians(std::move(upper_offsets)).second;
  // Without an age, only the present estimate matters.
  if (retention_age == Duration::max()) early_offsets_.clear();
  const Duration early_offset = find_medians(std::move(lower_offsets)).first;
  while (!early_offsets_.empty() && early_offsets_.back().offset >= early_offset) early_offsets_.pop_back();
  if (!early_offsets_.empty()) early_offsets_.back().end_time = std::min(early_offsets_.back().end_time, now);
  early_offsets_.push_back({early_offset});
}

std::optional<SystemTime> ClusterClock::get_late_time(TimePoint now) const {
  return late_offset_ ? std::optional{SystemTime{now.time_since_epoch() + *late_offset_}} : std::nullopt;
}

std::optional<SystemTime> ClusterClock::get_early_time(TimePoint now) const {
  if (!late_offset_) return std::nullopt;
  return SystemTime{now.time_since_epoch() + early_offsets_.front().offset};
}

}  // namespace hst::controller
