#pragma once

#include <deque>
#include <utility>

#include "hst/endpoint.h"
#include "hst/metrics.h"
#include "server/load_sampler.h"
#include "server/recent_histogram.h"

namespace hst::server {

// Measures the time from the arrival of orders until they are saved. The orders of one loop iteration share a
// batch, so it follows only the last connection of each iteration.
class OrderLatencyMeter {
 public:
  // `order_count` orders of `handle` have just been consumed.
  void add_orders(ConnectionHandle handle, std::uint64_t order_count) {
    open_batch_.handle = handle;
    open_batch_.order_count += order_count;
  }

  // Call it once in each iteration, after the sessions' turns.
  void update_batches(const Endpoint& endpoint, TimePoint now) {
    if (open_batch_.order_count > 0) {
      open_batch_.end_offset =
          endpoint.get_info(open_batch_.handle).value_or(ConnectionInfo{}).consumed_offset;
      open_batch_.arrival_time = now - endpoint.get_queue_delay();
      batches_.push_back(std::exchange(open_batch_, {}));
    }
    for (; !batches_.empty(); batches_.pop_front()) {
      const Batch& batch = batches_.front();
      // A connection that has ended waits for no commit.
      const std::optional<ConnectionInfo> info = endpoint.get_info(batch.handle);
      if (info && info->acknowledged_offset < batch.end_offset) break;
      histogram_.add_sample(now - batch.arrival_time, batch.order_count);
      recent_histogram_.add_sample(now, now - batch.arrival_time, batch.order_count);
      sampler_.add_orders(now - batch.arrival_time, batch.order_count);
    }
  }

  const DurationHistogram& get_histogram() const { return histogram_; }
  DurationHistogram get_recent_histogram(TimePoint now) const { return recent_histogram_.sum_windows(now); }
  Duration get_recent_delay(TimePoint now) const { return sampler_.get_recent_delay(now); }
  std::optional<Duration> poll_delay(const Endpoint& endpoint, TimePoint now) {
    return sampler_.poll_delay(now, endpoint.get_queue_delay(),
                               batches_.empty() ? Duration{} : now - batches_.front().arrival_time);
  }

 private:
  struct Batch {
    ConnectionHandle handle;
    StreamOffset end_offset;
    TimePoint arrival_time;
    std::uint64_t order_count = 0;
  };

  Batch open_batch_;
  std::deque<Batch> batches_;  // Oldest first. max_uncommitted_bytes limits their number.
  DurationHistogram histogram_;
  RecentHistogram recent_histogram_;
  LoadSampler sampler_;
};

}  // namespace hst::server
