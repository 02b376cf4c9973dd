#pragma once

#include "base/timers.h"

namespace hst::core {

// How long a receiver waits for data that can carry its acknowledgement.
inline constexpr Duration kAckDelay = 2ms;
// How much longer a server waits for a reply whose order has yet to commit.
inline constexpr Duration kCommitWait = 5ms;
inline constexpr Duration kLateAckDelay = 250ms;

// For how long the peer withholds an acknowledgement, which is the time of its commit (protocol.md,
// "Timeout"). It follows a slower commit at once, because an early timeout costs packets.
class AnswerDelay {
 public:
  void add_sample(Duration delay) {
    if (delay >= kMaxDelay) return;  // A later packet has repeated a lost acknowledgement.
    const Duration target = std::clamp<Duration>(delay * 3 / 2, kAckDelay, kMaxDelay);
    estimate_ = std::max(target, estimate_ + (target - estimate_) / 8);
  }
  Duration get_estimate() const { return estimate_; }

 private:
  static constexpr Duration kMaxDelay = (kAckDelay + kCommitWait) * 3 / 2;

  Duration estimate_ = kMaxDelay;
};

}  // namespace hst::core
