#pragma once

#include <optional>
#include <utility>

#include "base/timers.h"

namespace hst::core {

// Decides when the open batch of records is submitted (protocol.md, "Batching"). A replicated commit costs as
// much CPU as many orders, so they share one when CPU time is scarce. Intervals count from the previous
// submission: an order that follows a pause never waits.
class BatchPacer {
 public:
  // Without `fixed_interval`, the interval follows the load.
  explicit BatchPacer(std::optional<Duration> fixed_interval) : fixed_interval_(fixed_interval) {}

  // A handoff or a resume waits for the open batch.
  void expedite_batch() { is_expedited_ = true; }
  // When a batch of `size` bytes is due, while `uncommitted_count` earlier ones are in progress.
  TimePoint get_submit_time(std::size_t size, std::size_t uncommitted_count) const;
  void handle_submission(TimePoint now) {
    last_submit_time_ = now;
    if (std::exchange(is_expedited_, false)) last_expedited_time_ = now;
  }
  // The open batch has ended without a record, so it has cost no commit.
  void discard_batch() { is_expedited_ = false; }

 private:
  const std::optional<Duration> fixed_interval_;
  TimePoint last_submit_time_ = kImmediately;
  TimePoint last_expedited_time_ = kImmediately;
  bool is_expedited_ = false;
};

}  // namespace hst::core
