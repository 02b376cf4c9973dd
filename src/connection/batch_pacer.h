#pragma once

#include <optional>

#include "base/timers.h"
#include "hst/types.h"

namespace hst::core {

// Decides when the open batch of records is submitted (protocol.md, "Batching"). A replicated commit costs as
// much CPU as many orders, so a token bucket limits the rate of commits. An order that follows a pause never
// waits.
class BatchPacer {
 public:
  // `fixed_interval` replaces the token bucket, and the interval that follows the load.
  explicit BatchPacer(std::optional<Duration> fixed_interval) : fixed_interval_(fixed_interval) {}

  void handle_input(ConnectionId connection);
  // A handoff or a resume waits for the open batch.
  void expedite_batch() { is_expedited_ = true; }
  // Until this time only an expedited or a full batch is due, so orders can stay unread.
  TimePoint get_pause_end_time(std::size_t uncommitted_count) const;
  // When a batch of `size` bytes is due, while `uncommitted_count` earlier ones are in progress.
  TimePoint get_submit_time(std::size_t size, std::size_t uncommitted_count) const;
  void handle_submission(TimePoint now, std::size_t size);
  // The open batch has ended without a record, so it has cost no commit.
  void discard_batch() { is_expedited_ = false; }

 private:
  const std::optional<Duration> fixed_interval_;
  TimePoint last_submit_time_ = kImmediately;
  TimePoint last_expedited_time_ = kImmediately;
  TimePoint next_token_time_ = kImmediately;
  ConnectionId last_connection_;
  std::size_t connection_change_count_ = 0;  // In the open batch.
  bool is_busy_ = false;  // The last batch was paced, and had orders of several connections.
  bool is_expedited_ = false;
};

}  // namespace hst::core
