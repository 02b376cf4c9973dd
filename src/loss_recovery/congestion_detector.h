#pragma once

#include "base/timers.h"
#include "wire/frames.h"

namespace hst::core {

// Detects loss that grows with the sender's rate (protocol.md, "Redundancy budget").
//
// Loss that the sender does not cause, in bursts or not, takes the first packet of a train as often as the
// last. A full queue or a policer takes the last. The detector is a CUSUM sign test on the trains that have
// lost exactly one of the two.
class CongestionDetector {
 public:
  // Returns whether `trains` have completed a detection. Each counts with `weight`.
  bool add_trains(TimePoint now, const TrainLossFrame& trains, float weight = 1) {
    const int evidence = trains.last_lost_count - kFirstLostWeight * trains.first_lost_count;
    score_ = std::max(score_ + weight * static_cast<float>(evidence), 0.0F);
    if (score_ < kThreshold) return false;
    score_ = 0;
    end_time_ = now + kHoldTime;
    return true;
  }
  bool is_congested(TimePoint now) const { return now < end_time_; }

 private:
  // With these, random loss causes a detection less than once in 200,000 such trains.
  static constexpr int kFirstLostWeight = 3;
  static constexpr float kThreshold = 20;
  // For the retransmissions of the overflow, which keep the queue full at first.
  static constexpr Duration kHoldTime = 2s;

  TimePoint end_time_ = kImmediately;
  float score_ = 0;
};

}  // namespace hst::core
