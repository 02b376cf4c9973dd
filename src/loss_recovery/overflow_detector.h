#pragma once

#include "loss_recovery/rtt_estimator.h"

namespace hst::core {

// Suspends redundancy that may be the cause of the loss which it answers. In a shallow queue, the delay of
// such an overflow stays below the queue threshold.
class OverflowDetector {
 public:
  bool is_redundancy_suspended() const { return state_ == State::kSuspended; }

  void handle_rtt_sample(TimePoint now, const RttEstimator& rtt, Duration network_rtt) {
    if (rtt.has_steady_queue(network_rtt)) {
      // A busy stream has kSampleCount samples in one round trip, and their jitter is not independent.
      if (sample_count_ == 0 && state_ == State::kWatching) transition_time_ = now + rtt.get_minimum();
      if (sample_count_ < kSampleCount) ++sample_count_;
      return;
    }
    sample_count_ = loss_count_ = 0;
    if (state_ == State::kRefuted) state_ = State::kWatching;
  }
  void handle_lost(TimePoint now, TimePoint sent_time, bool has_met_queue) {
    if (!has_met_queue) *this = {};
    if (state_ == State::kRefuted || sample_count_ < kSampleCount || sent_time <= transition_time_) return;
    if (++loss_count_ < kLossCount) return;
    state_ = state_ == State::kWatching ? State::kSuspended : State::kRefuted;
    transition_time_ = now + kDrainTime;
    loss_count_ = 0;
  }

 private:
  enum class State : std::uint8_t {
    kWatching,
    kSuspended,
    kRefuted,  // The queue and the loss have continued without redundancy.
  };

  // Jitter that hides an empty queue nine times in ten reaches this once in 1,000 runs.
  static constexpr std::uint8_t kSampleCount = 64;
  static constexpr std::uint8_t kLossCount = 16;
  // For the retransmissions of the overflow, which keep the queue full at first.
  static constexpr Duration kDrainTime = 1s;

  TimePoint transition_time_ = TimePoint::min();  // Earlier packets say nothing about the current state.
  // Both count since the queue was last empty.
  std::uint8_t sample_count_ = 0;
  std::uint8_t loss_count_ = 0;
  State state_ = State::kWatching;
};

}  // namespace hst::core
