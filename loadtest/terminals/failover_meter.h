#pragma once

#include <functional>
#include <optional>

#include "hst/address.h"
#include "hst/types.h"
#include "support/latency_histogram.h"

namespace hst::terminals {

// Measures one terminal's failover delay: for each failure of its owner, the largest excess latency among the
// orders that were outstanding from then until the terminal traded again. Without such an order there is no
// sample.
class FailoverMeter {
 public:
  struct Outage {
    SocketAddress owner;
    TimePoint failure_time;
    std::optional<TimePoint> reply_due_time;
    TimePoint recovery_time = kNever;
    std::optional<Duration> max_latency;
  };
  // Receives each outage that has ended. Its max_latency is the sample, which may be kInfiniteLatency.
  using Callback = std::function<void(const Outage&)>;

  FailoverMeter(LatencyHistogram& delays, Callback callback)
      : delays_(delays), callback_(std::move(callback)) {}

  // `reply_due_time` is that of the oldest unanswered order. If its reply is lost, it counts until the
  // recovery.
  void handle_failure(const SocketAddress& owner, TimePoint now, std::optional<TimePoint> reply_due_time);
  // A resume or a new logon has succeeded.
  void handle_recovery(TimePoint now);
  void add_answer(TimePoint scheduled_time, Duration excess_latency);
  // The terminal has ended. Orders that were waiting for a recovery make the delay infinite.
  void flush(bool has_waiting_orders = false);

 private:
  LatencyHistogram& delays_;
  Callback callback_;
  std::optional<Outage> outage_;
};

}  // namespace hst::terminals
