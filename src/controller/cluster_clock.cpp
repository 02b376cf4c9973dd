#include "controller/cluster_clock.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace hst::controller {
namespace {

// Bounds the arithmetic. Later and earlier clocks count as these.
constexpr SystemTime kMaxClockTime{std::chrono::years{200}};

constexpr std::size_t kMaxOffsetCount = 16;

class OffsetLists {
 public:
  void add_offsets(const std::pair<Duration, Duration>& early_and_late) {
    early_offsets_.push_back(early_and_late.first);
    late_offsets_.push_back(early_and_late.second);
  }
  // The lower median of the early offsets, and the upper one of the late offsets.
  std::pair<Duration, Duration> find_medians() {
    std::ranges::sort(early_offsets_);
    std::ranges::sort(late_offsets_);
    return {early_offsets_[(early_offsets_.size() - 1) / 2], late_offsets_[late_offsets_.size() / 2]};
  }

 private:
  std::vector<Duration> early_offsets_;
  std::vector<Duration> late_offsets_;
};

}  // namespace

void ClusterClock::add_sample(const std::string& node_name, const std::string& domain, SystemTime time,
                              TimePoint now) {
  const Duration offset =
      std::clamp(time, SystemTime{}, kMaxClockTime).time_since_epoch() - now.time_since_epoch();
  // A smaller difference is the delay of the report.
  constexpr Duration kMinStep = std::chrono::milliseconds{100};
  NodeClock& clock = clocks_[node_name];
  std::deque<Offset>& offsets = clock.offsets;
  if (!offsets.empty() && clock.domain == domain && abs(offset - offsets.back().value) < kMinStep) return;
  clock.domain = domain;
  while (!offsets.empty() && offsets.back().value >= offset) offsets.pop_back();
  // The newest earlier offset gives way, so that the lowest one stays.
  if (offsets.size() == kMaxOffsetCount) offsets.pop_back();
  if (!offsets.empty()) offsets.back().end_time = now;
  offsets.push_back({offset});
  has_new_samples_ = true;
}

void ClusterClock::remove_node(const std::string& node_name) {
  has_new_samples_ |= clocks_.erase(node_name) > 0;
}

void ClusterClock::update_estimate(std::size_t domain_count, Duration retention_age, TimePoint now) {
  const auto is_outdated = [&](TimePoint end_time) {
    return end_time != kNever && now - end_time >= retention_age;
  };
  if (std::exchange(domain_count_, domain_count) == domain_count && !has_new_samples_ &&
      !is_outdated(first_step_time_))
    return;
  has_new_samples_ = false;
  first_step_time_ = kNever;
  std::map<std::string_view, OffsetLists> domains;
  for (auto& [name, clock] : clocks_) {
    while (is_outdated(clock.offsets.front().end_time)) clock.offsets.pop_front();
    first_step_time_ = std::min(first_step_time_, clock.offsets.front().end_time);
    domains[clock.domain].add_offsets({clock.offsets.front().value, clock.offsets.back().value});
  }
  estimate_.reset();
  if (domains.size() < std::clamp<std::size_t>(domain_count, 1, 2)) return;
  OffsetLists cluster;
  for (auto& [domain, offsets] : domains) cluster.add_offsets(offsets.find_medians());
  estimate_ = cluster.find_medians();
}

std::optional<SystemTime> ClusterClock::get_late_time(TimePoint now) const {
  return estimate_ ? std::optional{SystemTime{now.time_since_epoch() + estimate_->second}} : std::nullopt;
}

std::optional<SystemTime> ClusterClock::get_early_time(TimePoint now) const {
  return estimate_ ? std::optional{SystemTime{now.time_since_epoch() + estimate_->first}} : std::nullopt;
}

}  // namespace hst::controller
