// The input and the output of one period of load.
#pragma once

#include <deque>
#include <map>

#include "support/latency_histogram.h"

namespace hst::bench {

struct Load {
  Duration duration{};
  std::vector<double> order_rates;  // Poisson arrivals per second, by terminal index.
  // For throughput only: each terminal keeps this number of orders outstanding.
  std::uint32_t closed_loop_depth = 0;
  std::uint32_t min_reply_size = 65;
  std::uint32_t max_reply_size = 226;
  std::uint32_t traced_terminal_count = 0;  // The terminals below this index record a TerminalTrace.
  double logon_rate = 0;      // Poisson arrivals of new terminals per second, instead of orders.
  bool has_timeline = false;  // Whether to fill LoadResult::timeline.
};

struct OrderTimes {
  TimePoint scheduled_time;
  TimePoint reply_time;  // kNever for an unanswered order.
};

struct TerminalTrace {
  std::vector<OrderTimes> orders;        // In sequence order.
  std::vector<TimePoint> handoff_times;  // When the terminal saw each handoff complete.
};

struct LoadResult {
  LatencyHistogram latency;         // From the scheduled time.
  LatencyHistogram generator_lag;   // From the scheduled time until the order was written.
  std::uint64_t reply_bytes = 0;    // Verified within Load::duration.
  std::uint64_t payload_bytes = 0;  // Of all orders and the replies that they request.
  std::map<std::uint32_t, TerminalTrace> traces;
  std::deque<OrderTimes> timeline;  // Of all orders and logons, unsorted.
};

}  // namespace hst::bench
