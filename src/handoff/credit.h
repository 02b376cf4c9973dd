#pragma once

#include "base/timers.h"

namespace hst::core {

// Paces the handoffs that a server starts and accepts (protocol.md, "Credit").
//
// Credit returns with time and not with completions, because a handoff causes the same work whether its
// client is near, distant or silent.
class HandoffCredit {
 public:
  // A TLS handshake costs each server about as much CPU time as this many handoffs.
  static constexpr int kLinkCost = 4;

  HandoffCredit();

  bool is_available() const { return balance_ > 0; }
  TimePoint get_deadline() const { return is_available() ? kNever : return_time_; }
  // What queues have recently added to the RTT between clients and their targets. Zero if it is negligible.
  Duration get_path_delay() const;

  // `queue_delay` is this server's.
  void advance_time(TimePoint now, Duration queue_delay) {
    if (now >= return_time_) return_credit(now, queue_delay);
  }
  // Does nothing unless is_available(), so a caller that does not wait leaves no debt.
  void take_credit(int count = 1) { balance_ -= is_available() ? count : 0; }
  // A client's RTT to its source before the handoff, and to its target during it.
  void add_rtt_sample(Duration source_rtt, Duration target_rtt);

 private:
  void return_credit(TimePoint now, Duration queue_delay);

  double balance_;
  double quota_;  // What returns at a time without a delay.
  TimePoint return_time_ = kImmediately;
  TimePoint exhaustion_time_ = kImmediately;  // When credit last returned to an empty balance.
  TimePoint sample_time_ = kImmediately;
  Duration path_delay_{};
  Duration tolerated_delay_;
};

}  // namespace hst::core
