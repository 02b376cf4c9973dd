#pragma once

#include <optional>

#include "base/timers.h"
#include "hst/endpoint_config.h"

namespace hst::core {

// Decides when the open batch of records is submitted (protocol.md, "Batching"). A replicated commit costs as
// much CPU as many orders, so orders share one where their clients cannot notice the wait. Intervals count
// from the previous submission: an order that follows a pause never waits.
class BatchPacer {
 public:
  // Without `fixed_interval`, the interval follows the clients' RTTs and the load.
  explicit BatchPacer(std::optional<Duration> fixed_interval) : fixed_interval_(fixed_interval) {}

  // The output for a client with `rtt` waits for the open batch.
  void add_waiter(Duration rtt);
  // A handoff or a resume waits for the open batch.
  void expedite_batch() { open_batch_.is_expedited = true; }
  // When a batch of `size` bytes is due, while `uncommitted_count` earlier ones are in progress.
  TimePoint get_submit_time(std::size_t size, std::size_t uncommitted_count) const;
  void handle_submission(TimePoint now) {
    last_submit_time_ = now;
    if (open_batch_.is_expedited) last_expedited_time_ = now;
    open_batch_ = {};
  }
  // The open batch has ended without a record, so it has cost no commit.
  void discard_waiters() { open_batch_ = {}; }

 private:
  struct OpenBatch {
    Duration client_interval = EndpointConfig::kMaxCommitInterval;  // The shortest among the waiters.
    std::size_t waiter_count = 0;
    bool is_expedited = false;
  };

  const std::optional<Duration> fixed_interval_;
  TimePoint last_submit_time_ = kImmediately;
  TimePoint last_expedited_time_ = kImmediately;
  OpenBatch open_batch_;
};

}  // namespace hst::core
