#include "loadtest/terminals/failover_meter.h"

#include <algorithm>

#include "loadtest/terminals/latency_classifier.h"

namespace hst::terminals {

void FailoverMeter::handle_failure(const SocketAddress& owner, TimePoint now,
                                   std::optional<TimePoint> reply_due_time) {
  flush();
  outage_ = Outage{owner, now, reply_due_time};
}

void FailoverMeter::handle_recovery(TimePoint now) {
  if (!outage_ || outage_->recovery_time != kNever) return;
  outage_->recovery_time = now;
  if (outage_->reply_due_time) add_answer(now, now - *outage_->reply_due_time);
}

void FailoverMeter::add_answer(TimePoint scheduled_time, Duration excess_latency) {
  if (!outage_) return;
  if (scheduled_time > outage_->recovery_time) return flush();
  outage_->max_latency = std::max(outage_->max_latency.value_or(excess_latency), excess_latency);
}

void FailoverMeter::flush(bool has_waiting_orders) {
  if (!outage_) return;
  if (outage_->recovery_time == kNever && (outage_->reply_due_time || has_waiting_orders))
    outage_->max_latency = kInfiniteLatency;
  if (outage_->max_latency) record_latency(delays_, *outage_->max_latency);
  callback_(*outage_);
  outage_.reset();
}

}  // namespace hst::terminals
