#pragma once

#include <cmath>

#include "base/timers.h"

namespace hst::core {

// How much a sender transmits before it has evidence of a loss: copies of stream data and of control
// messages, and FEC symbols (protocol.md, "Redundancy budget").
class RedundancyBudget {
 public:
  // At 30% loss, a message and this many copies are all lost less than once in a hundred times.
  static constexpr int kMaxCopyCount = 3;
  // For the transmission after a timeout: the estimate after one loss in its shortest history.
  static constexpr double kSuspectedLossRate = 1.0 / 16;

  // A loss that redundancy does not repair costs `retransmission_delay`. `queue_delay` is the sum of the
  // delays that both ends report.
  RedundancyBudget(double loss_rate, Duration retransmission_delay, Duration queue_delay)
      : loss_rate_(std::min(loss_rate, kMaxLossRate)),
        expected_delay_(loss_rate_ * retransmission_delay),
        queue_delay_(queue_delay) {}

  // Whether a copy would be worth its packet between nodes that have CPU time left.
  bool is_path_lossy() const { return expected_delay_ > kPacketCost; }
  // The packets that follow a message only to protect it. Each must save more delay than it causes, and a
  // packet that joins a queue delays the others by about as much as it waits itself.
  int get_copy_count() const {
    int count = 0;
    for (auto delay = expected_delay_; count < kMaxCopyCount && delay > kPacketCost + queue_delay_;
         delay *= loss_rate_) {
      ++count;
    }
    return count;
  }

  // Whether those packets leave a delay that further copies, inside later packets, should remove.
  bool needs_attached_copies() const {
    return is_path_lossy() && expected_delay_ * std::pow(loss_rate_, get_copy_count()) > kPacketCost;
  }

  // Symbols travel inside other packets, so they are worthwhile at any queue delay.
  bool allows_fec() const { return loss_rate_ >= kMinFecLossRate; }
  // Symbol bytes per data byte. Those that arrive replace the mean loss plus two standard deviations.
  double get_fec_ratio() const {
    return (loss_rate_ + 2 * std::sqrt(loss_rate_ * (1 - loss_rate_))) / (1 - loss_rate_);
  }

 private:
  using RealDuration = std::chrono::duration<double, Duration::period>;

  // The most that P5 covers. More redundancy could feed a queue that overflows.
  static constexpr double kMaxLossRate = 0.3;
  // Below it, fewer than one in ten bursts of 300 packets has a loss.
  static constexpr double kMinFecLossRate = 0.0003;
  // About the CPU time of sending a packet and waking its receiver.
  static constexpr Duration kPacketCost = 50us;

  double loss_rate_;
  RealDuration expected_delay_;  // Of a message without redundancy.
  Duration queue_delay_;
};

}  // namespace hst::core
