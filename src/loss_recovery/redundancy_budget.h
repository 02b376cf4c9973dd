#pragma once

#include <cmath>

#include "loss_recovery/loss_estimator.h"

namespace hst::core {

// How much a sender transmits before it has evidence of a loss: copies of stream data and of control
// messages, and FEC symbols (protocol.md, "Redundancy budget").
class RedundancyBudget {
 public:
  // At 30% loss, a message and this many copies are all lost less than once in a thousand times.
  static constexpr int kMaxCopyCount = 5;
  // A sender with more messages in a second is busy. A quiet one may send this many copies in a second.
  static constexpr double kBusyMessageRate = 32;
  // For the transmission after a timeout: the estimate after one loss in its shortest history.
  static constexpr double kSuspectedLossRate = 1.0 / 16;

  struct Conditions {
    double loss_rate = 0;
    Duration base_rtt{};     // Without queues.
    Duration queue_delay{};  // At both ends or in the network.
    double message_rate = kBusyMessageRate;
    bool carries_batches = false;  // A lost packet delays many messages.
  };

  explicit RedundancyBudget(const Conditions& conditions)
      : carries_batches_(conditions.carries_batches),
        loss_rate_(std::min(conditions.loss_rate, kMaxLossRate)),
        expected_delay_(loss_rate_ * (conditions.base_rtt + kRetransmissionMargin)) {
    // A packet that joins a queue delays the others by about as much as it waits itself. Quiet senders add
    // little to a queue, and have no next message that would repair a loss.
    const double load_share = std::clamp(conditions.message_rate / kBusyMessageRate, kMinPriceShare, 1.0);
    const double saturation = std::min(1.0 * conditions.queue_delay / kSaturatedQueueDelay, 1.0);
    const double price_share =
        std::max(conditions.carries_batches ? kBatchPriceShare : load_share, saturation);
    packet_price_ = kPacketCost + price_share * conditions.queue_delay;
    const auto busy_count =
        std::clamp<Duration::rep>(conditions.base_rtt / kRttPerCopy, 1, kMaxBusyCopyCount);
    max_copy_count_ =
        std::clamp(static_cast<int>(1 / load_share), static_cast<int>(busy_count), kMaxCopyCount);
  }

  // Whether a copy would be worth its packet between nodes that have CPU time left.
  bool is_path_lossy() const { return expected_delay_ > kPacketCost; }
  // The packets that follow a message only to protect it. Each must save more delay than it causes.
  int get_copy_count() const {
    int count = 0;
    for (auto delay = expected_delay_; count < max_copy_count_ && delay > packet_price_;
         delay *= loss_rate_) {
      ++count;
    }
    return count;
  }

  // Whether those packets leave a delay that further copies, inside later packets, should remove. Under heavy
  // loss the next message often precedes the last of them, and takes their turn.
  bool needs_attached_copies() const {
    return is_loss_heavy() || expected_delay_ * std::pow(loss_rate_, get_copy_count()) > kPacketCost;
  }

  bool is_loss_heavy() const { return loss_rate_ >= kHeavyLossRate; }

  // Symbols travel inside other packets, so they are worthwhile at any queue delay. A batch leaves no room in
  // its packets, so its symbols only replace its copies.
  bool allows_fec() const { return carries_batches_ ? get_copy_count() > 0 : loss_rate_ >= kMinFecLossRate; }
  // Symbol bytes per data byte. Those that arrive replace the mean loss plus two standard deviations.
  double get_fec_ratio() const {
    const double ratio = (loss_rate_ + 2 * std::sqrt(loss_rate_ * (1 - loss_rate_))) / (1 - loss_rate_);
    return carries_batches_ ? std::min<double>(ratio, get_copy_count()) : ratio;
  }

 private:
  using RealDuration = std::chrono::duration<double, Duration::period>;

  // The most that P5 covers. More redundancy could feed a queue that overflows.
  static constexpr double kMaxLossRate = 0.3;
  // Below it, fewer than one in ten bursts of 300 packets has a loss.
  static constexpr double kMinFecLossRate = 0.0003;
  // About the CPU time of sending a packet and waking its receiver.
  static constexpr Duration kPacketCost = 50us;
  // The shares of the queue delay that the quietest sender pays, and one whose packets carry batches.
  static constexpr double kMinPriceShare = 1.0 / 16;
  static constexpr double kBatchPriceShare = 1.0 / 4;
  // Such a queue is saturated, so every sender pays all of it.
  static constexpr Duration kSaturatedQueueDelay = 160ms;
  // How much longer than a round trip a retransmission takes.
  static constexpr Duration kRetransmissionMargin = 3ms;
  // On a short path, retransmissions remove the tail with fewer packets than further copies would.
  static constexpr Duration kRttPerCopy = 10ms;
  static constexpr int kMaxBusyCopyCount = 3;

  bool carries_batches_;
  double loss_rate_;
  RealDuration expected_delay_;  // Of a message without redundancy.
  RealDuration packet_price_;
  int max_copy_count_;
};

}  // namespace hst::core
