#include "loadtest/scenario/link.h"

#include <cmath>

namespace hst::scenario {

Link apply_update(Link link, const LinkUpdate& update) {
  link.rtt = update.rtt.value_or(link.rtt);
  link.jitter = update.jitter.value_or(link.jitter);
  link.loss = update.loss.value_or(link.loss);
  link.burst_loss = update.burst_loss.value_or(link.burst_loss);
  link.duplication = update.duplication.value_or(link.duplication);
  link.duplicate_delay = update.duplicate_delay.value_or(link.duplicate_delay);
  link.reordering = update.reordering.value_or(link.reordering);
  link.reorder_delay = update.reorder_delay.value_or(link.reorder_delay);
  link.mtu = update.mtu.value_or(link.mtu);
  link.bandwidth = update.bandwidth.value_or(link.bandwidth);
  link.queue_size = update.queue_size.value_or(link.queue_size);
  link.nat = update.nat.value_or(link.nat);
  link.nat_timeout = update.nat_timeout.value_or(link.nat_timeout);
  return link;
}

bool has_impairment(const Link& link) {
  return link.rtt.max > Duration::zero() || link.jitter > Duration::zero() || link.loss > 0 ||
         link.burst_loss.loss > 0 || link.duplication > 0 || link.reordering > 0 || link.mtu > 0 ||
         link.bandwidth > 0 || link.nat != Nat::kNone;
}

Duration get_base_rtt(const Link& link, std::uint64_t seed, std::uint32_t terminal_index) {
  // A golden-ratio sequence spreads any run of consecutive terminals evenly over the range, including the few
  // busiest terminals of a skewed class.
  constexpr std::uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
  const double fraction = std::ldexp(static_cast<double>((seed + terminal_index) * kGoldenRatio), -64);
  return link.rtt.min + std::chrono::duration_cast<Duration>((link.rtt.max - link.rtt.min) * fraction);
}

}  // namespace hst::scenario
