#pragma once

#include <cmath>

#include "base/timers.h"
#include "recovery/loss_history.h"
#include "wire/packet_header.h"

namespace hst::core {

// What an endpoint's peer links show together. One late link means loss or a failed peer. Several mean that
// the network or the machines are overloaded, which repetitions and replaced peers would make worse.
class LinkLoad {
 public:
  void add_rtt_sample(Route link, Duration rtt, TimePoint now) {
    if (std::exchange(latest_link_, link) != link) earlier_sample_ = latest_sample_;
    latest_sample_ = {rtt, now};
    const Duration common_rtt = std::min(get_common_rtt(now), kSampleLifetime / kRttsPerAnswer);
    if (common_rtt >= get_peak_rtt(now)) peak_sample_ = {common_rtt, now};
  }
  // The lower RTT of the two links that were measured last. Zero if they were not measured recently.
  Duration get_common_rtt(TimePoint now) const {
    return now - earlier_sample_.time > kSampleLifetime ? 0s
                                                        : std::min(latest_sample_.rtt, earlier_sample_.rtt);
  }
  // The highest recent common RTT. The time for which a process waits for a core varies widely.
  Duration get_peak_rtt(TimePoint now) const {
    if (peak_sample_.rtt == 0s) return 0s;
    return std::chrono::duration_cast<Duration>(peak_sample_.rtt *
                                                std::exp2(-1.0 * (now - peak_sample_.time) / kPeakHalfLife));
  }
  // Call it for each sent packet. A link that rarely sends has an outdated rate, and little weight.
  void add_loss_sample(std::uint16_t link_loss_rate, TimePoint now) {
    loss_rate = (loss_rate * (kLossAverageLength - 1) + link_loss_rate) / kLossAverageLength;
    if (has_heavy_loss()) heavy_loss_time_ = now;
  }
  bool has_heavy_loss() const { return loss_rate > kHeavyLossRate * UINT16_MAX; }
  // A link that has suspended its redundancy reports no loss, so the average can be low for a while.
  bool had_heavy_loss(TimePoint now) const { return heavy_loss_time_ > now - kSampleLifetime; }

  // A queue delays one peer much more than the two that the common RTT compares. Without loss, the intervals
  // between a new link's repetitions therefore double up to this time.
  Duration get_max_doubled_interval(TimePoint now) const {
    return loss_rate == 0 ? std::min(8 * get_peak_rtt(now), kMaxRepeatInterval) : 0s;
  }

  TimePoint peer_overload_time = kImmediately;  // When a peer last reported a scheduling delay.
  int opening_link_count = 0;
  // The average over the recent packets of all links, as in PathEstimate. A new link starts with it.
  std::uint16_t loss_rate = 0;

 private:
  struct Sample {
    Duration rtt{};
    TimePoint time;
  };

  // It bounds how much later than usual a failed peer is noticed.
  static constexpr Duration kSampleLifetime = 10s;
  // At 30% loss one exchange in a hundred needs seven attempts, and each takes about two RTTs.
  static constexpr int kRttsPerAnswer = 14;
  static constexpr int kLossAverageLength = 16;  // Four messages with their copies.
  static constexpr Duration kPeakHalfLife = 1s;  // An idle node samples two links in this time.

  TimePoint heavy_loss_time_ = TimePoint::min();
  Route latest_link_ = 0;
  Sample latest_sample_;
  Sample earlier_sample_;  // Of another link.
  Sample peak_sample_;
};

}  // namespace hst::core
