#include "loss_recovery/loss_estimator.h"

#include <bit>
#include <cmath>

namespace hst::core {
namespace {

// A connection with 100 packets/s then resolves a rate of 0.2%, and an idle one forgets its past.
constexpr Duration kHalfLife = 4s;
constexpr float kLatestPacketCount = 32;

}  // namespace

LossEstimator::LossEstimator(const PathEstimate& estimate)
    : counts_{std::max(static_cast<float>(estimate.loss_counts.lost),
                       kMinPacketCount * decode_loss_rate(estimate.loss_rate)),
              static_cast<float>(estimate.loss_counts.total)} {}

bool LossEstimator::add_packet(TimePoint now, bool is_lost) {
  halve_expired_counts(now);
  latest_losses_ = latest_losses_ << 1U | (is_lost ? 1U : 0U);
  counts_.add_packet(is_lost);
  // At a steady rate, under one loss in a hundred completes such a cluster.
  const Counts latest{static_cast<float>(std::popcount(latest_losses_)), kLatestPacketCount};
  if (latest.lost > 3 + 2 * latest.total * get_measured_rate()) counts_ = latest;
  // A CUSUM test for half of the rate. Even bursts of three losses rarely cause a deficit of eight.
  improved_counts_.add_packet(is_lost);
  const double deficit = improved_counts_.total * get_measured_rate() / 2 - improved_counts_.lost;
  const bool has_improved = deficit > 8;
  // One old loss among the few latest packets would justify copies for seconds.
  if (has_improved) counts_ = {};
  if (has_improved || deficit <= 0) improved_counts_ = {};
  return has_improved;
}

// A quiet path's own count lags by half a minute, so it starts again when the loss of the others changes.
void LossEstimator::set_prior(double rate) {
  constexpr float kMaxQuietPacketCount = 256;
  const double own_rate = get_measured_rate();
  const bool has_loss_begun = rate >= kHeavyLossRate && rate > 2 * std::max<double>(prior_, own_rate);
  const bool has_loss_ended = prior_ >= kHeavyLossRate && rate < prior_ / 4 && own_rate < 3 * prior_;
  if ((has_loss_begun || has_loss_ended) && counts_.total < kMaxQuietPacketCount) *this = {};
  prior_ = static_cast<float>(rate);
}

void LossEstimator::remove_losses(int count) {
  counts_.lost = std::max(counts_.lost - static_cast<float>(count), 0.0F);
  for (; count > 0 && latest_losses_ != 0; --count) latest_losses_ &= latest_losses_ - 1;
}

void LossEstimator::halve_expired_counts(TimePoint now) {
  if (halving_time_ == kNever) halving_time_ = now + kHalfLife;
  if (now < halving_time_) return;
  const auto exponent = static_cast<int>(std::min<Duration::rep>(1 + (now - halving_time_) / kHalfLife, 64));
  counts_.total = std::ldexp(counts_.total, -exponent);
  counts_.lost = std::ldexp(counts_.lost, -exponent);
  improved_counts_ = {};
  latest_losses_ = 0;
  halving_time_ = now + kHalfLife;
}

double LossEstimator::get_rate() const {
  // The prior counts like two losses and the packets in which similar paths have them.
  constexpr double kPriorLostCount = 2;
  if (prior_ == 0) return get_measured_rate();
  return std::max(get_measured_rate(),
                  (counts_.lost + kPriorLostCount) / (counts_.total + kPriorLostCount / prior_));
}

std::uint64_t LossEstimator::get_sampling_interval() const {
  return 1 + static_cast<std::uint64_t>(counts_.total / kLatestPacketCount);
}

void LossEstimator::export_state(PathEstimate& estimate) const {
  estimate.loss_rate = encode_loss_rate(get_rate());
  estimate.loss_counts = {static_cast<std::uint32_t>(counts_.lost),
                          static_cast<std::uint32_t>(counts_.total)};
}

}  // namespace hst::core
