#include "handoff/credit.h"

namespace hst::core {
namespace {

// Handoffs that start together share their wake-ups, peer-link packets and commits.
constexpr Duration kReturnInterval = 5ms;
// A fifth of a core at the 100 us of a handoff, and about half of it at 30% loss.
constexpr double kInitialQuota = 10;
// The quota doubles in 140 ms. Most of a handoff's work, and its RTT sample, follow within that time.
constexpr double kQuotaGrowth = 1.025;
// 6,000 connections still leave within the default timeout of a drain.
constexpr double kMinCredit = 1;
// Just above the least delay that the signal reports.
constexpr Duration kMinToleratedDelay = 10ms;
// Longer than any pause within one drain, because every message is repeated twice in this time.
constexpr Duration kStateLifetime = 2 * kMaxRepeatInterval;

}  // namespace

HandoffCredit::HandoffCredit()
    : balance_(kInitialQuota), quota_(kInitialQuota), tolerated_delay_(kMinToleratedDelay) {}

Duration HandoffCredit::get_path_delay() const { return path_delay_ > kAnswerMargin / 2 ? path_delay_ : 0s; }

void HandoffCredit::return_credit(TimePoint now, Duration queue_delay) {
  return_time_ = now + kReturnInterval;
  if (now - kStateLifetime > sample_time_) path_delay_ = 0s;
  const Duration delay = std::max(queue_delay, path_delay_);
  if (!is_available()) {
    exhaustion_time_ = now;
    if (delay < tolerated_delay_) quota_ *= kQuotaGrowth;
  } else if (now - kStateLifetime > exhaustion_time_) {
    quota_ = kInitialQuota;
    // Other work has caused this delay. Handoffs may double it, so that they get a share of a busy server.
    tolerated_delay_ = kMinToleratedDelay + 2 * delay;
  }
  balance_ = std::min(balance_, 0.0) +
             std::max(kMinCredit, quota_ * tolerated_delay_ / std::max(delay, tolerated_delay_));
}

// Unlike a handoff's duration, an RTT sample does not grow with packet loss.
void HandoffCredit::add_rtt_sample(Duration source_rtt, Duration target_rtt) {
  sample_time_ = return_time_;
  path_delay_ += (std::clamp(target_rtt - source_rtt, -kAnswerMargin, kMaxRepeatInterval) - path_delay_) / 8;
}

}  // namespace hst::core
