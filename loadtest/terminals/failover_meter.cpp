#include "loadtest/terminals/failover_meter.h"

#include <algorithm>

namespace hst::terminals {

void FailoverMeter::handle_failure(std::optional<TimePoint> reply_due_time) {
  flush();
  outage_ = Outage{reply_due_time};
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
  if (outage_->recovery_time == kNever && (outage_->reply_due_time || has_waiting_orders)) {
    delays_.record_infinite();
  } else if (outage_->max_latency) {
    delays_.record(*outage_->max_latency);
  }
  outage_.reset();
}

}  // namespace hst::terminals
