#pragma once

#include <optional>

#include "hst/types.h"
#include "support/latency_histogram.h"

namespace hst::terminals {

// Measures one terminal's failover delay: for each failure of its owner, the largest excess latency among the
// orders that were outstanding from then until the terminal traded again. Without such an order there is no
// sample.
class FailoverMeter {
 public:
  explicit FailoverMeter(LatencyHistogram& delays) : delays_(delays) {}

  // `reply_due_time` is that of the oldest unanswered order. If its reply is lost, it counts until the
  // recovery.
  void handle_failure(std::optional<TimePoint> reply_due_time);
  // A resume or a new logon has succeeded.
  void handle_recovery(TimePoint now);
  void add_answer(TimePoint scheduled_time, Duration excess_latency);
  // The terminal has ended. Orders that were waiting for a recovery make the delay infinite.
  void flush(bool has_waiting_orders = false);

 private:
  struct Outage {
    std::optional<TimePoint> reply_due_time;
    TimePoint recovery_time = kNever;
    std::optional<Duration> max_latency;
  };

  LatencyHistogram& delays_;
  std::optional<Outage> outage_;
};

}  // namespace hst::terminals
