#pragma once

#include <utility>

#include "base/timers.h"

namespace hst::core {

// Smooths round-trip samples with the gains of RFC 6298.
class RttEstimator {
 public:
  // A quiet connection gets few samples in each epoch, so the initial deviation decides its timeouts. An
  // early one costs only a loss probe.
  explicit RttEstimator(Duration initial_rtt)
      : smoothed_(std::clamp<Duration>(initial_rtt, 1us, 1s)),
        deviation_(smoothed_ / 16),
        minimum_(smoothed_),
        latest_(smoothed_) {}

  void add_sample(Duration sample) {
    latest_ = std::max<Duration>(sample, 1us);
    minimum_ = std::min(minimum_, latest_);
    // The initial RTT was mostly a wait for the handshake. Smoothing it would even increase the deviation.
    if (!std::exchange(has_sample_, true) && 4 * latest_ < smoothed_) {
      smoothed_ = latest_;
      deviation_ = latest_ / 2;
    }
    // One sample that spans a pause of the peer must not delay loss recovery for many round trips.
    const Duration bounded_sample = std::min<Duration>(latest_, 4 * smoothed_ + 20ms);
    deviation_ += (std::chrono::abs(smoothed_ - bounded_sample) - deviation_) / 4;
    smoothed_ += (bounded_sample - smoothed_) / 8;
  }
  void reset_minimum() { minimum_ = latest_; }

  bool has_sample() const { return has_sample_; }
  Duration get_smoothed() const { return smoothed_; }
  Duration get_deviation() const { return deviation_; }
  // The part of the deviation that samples have confirmed.
  Duration get_jitter() const { return std::min(deviation_, std::max(smoothed_, latest_) - get_minimum()); }
  Duration get_minimum() const { return std::min(minimum_, smoothed_); }
  Duration get_latest() const { return latest_; }
  // For retransmission timers: follows a growing queue at once, so that retransmissions do not sustain it.
  Duration get_current() const { return std::max(smoothed_, std::min<Duration>(latest_, 400ms)); }
  // A longer round trip indicates a queue.
  Duration get_queue_threshold() const { return minimum_ + std::max<Duration>(minimum_ / 4, 2ms); }
  // Whether `sample` has met even a shallow queue, which get_queue_threshold() tolerates.
  bool has_queue(Duration sample) const {
    return sample - minimum_ > std::max<Duration>(minimum_ / 32, 500us);
  }
  bool has_queue() const { return has_queue(latest_); }

 private:
  Duration smoothed_;
  Duration deviation_;
  Duration minimum_;
  Duration latest_;
  bool has_sample_ = false;
};

}  // namespace hst::core
