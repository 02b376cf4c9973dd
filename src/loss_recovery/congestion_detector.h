#pragma once

#include "base/timers.h"

namespace hst::core {

// Detects loss that grows with the sender's rate (protocol.md, "Redundancy budget").
//
// Loss that the sender does not cause, in bursts or not, takes the first packet of a train as often as the
// last. A full queue or a policer takes the last. The detector is a CUSUM sign test on the trains that have
// lost exactly one of the two.
class CongestionDetector {
 public:
  // Random loss reaches the threshold about once in 200,000 such trains.
  static constexpr float kFirstLostEvidence = -3;
  static constexpr float kLastLostEvidence = 1;

  // Returns whether `evidence` has completed a detection.
  bool add_evidence(TimePoint now, float evidence) {
    score_ = std::max(score_ + evidence, 0.0F);
    if (score_ < kThreshold) return false;
    score_ = 0;
    end_time_ = now + kHoldTime;
    return true;
  }
  bool is_congested(TimePoint now) const { return now < end_time_; }

 private:
  static constexpr float kThreshold = 20;
  // For the retransmissions of the overflow, which keep the queue full at first.
  static constexpr Duration kHoldTime = 2s;

  TimePoint end_time_ = kImmediately;
  float score_ = 0;
};

}  // namespace hst::core
