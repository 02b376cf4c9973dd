#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <optional>
#include <variant>

#include "hst/types.h"
#include "storage/commit.h"

namespace hst::storage::journal {

// Passes batches from the log's caller to its sync worker. Submissions that wait together become one batch.
// The first of them is moved and the others are copied, and none wakes a worker that will look at the queue
// anyway.
class BatchQueue {
 public:
  // It exceeds the longest interval between the batches of a busy owner, so only a node that is almost idle
  // syncs for lazy submissions.
  static constexpr Duration kLazyDelay = std::chrono::milliseconds{5};

  struct Submission {
    std::uint64_t end_position = 0;  // The number of batches so far.
    bool requires_wake = false;
  };
  // Empties `items`.
  Submission push_batch(Bytes& items, Urgency urgency);
  // Makes the waiting batches immediate.
  Submission expedite_batches();
  // Of the waiting batches except the largest, which may have any size.
  std::uint64_t get_size() const { return backlog_size_.load(std::memory_order_relaxed); }

  // The next batch, or the delay after which the worker must ask again. `finished` is the previous batch.
  std::variant<Bytes, Duration> pop_batch(std::optional<Bytes> finished);

 private:
  enum class WorkerState : std::uint8_t {
    kSleeping,
    kLingering,  // It will ask again after kLazyDelay.
    kBusy,       // It will ask again as soon as it may start a commit.
  };

  Submission raise_urgency(Urgency urgency);
  void update_backlog_size();

  std::mutex mutex_;
  std::deque<Bytes> batches_;
  std::vector<Bytes> free_buffers_;
  std::uint64_t size_ = 0;  // Of `batches_`.
  std::atomic<std::uint64_t> backlog_size_ = 0;
  std::uint64_t end_position_ = 0;
  Urgency urgency_ = Urgency::kLazy;  // The highest in `batches_`.
  WorkerState worker_state_ = WorkerState::kSleeping;
};

}  // namespace hst::storage::journal
