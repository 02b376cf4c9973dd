#pragma once

#include <deque>
#include <mutex>

#include "storage/commit.h"
#include "storage/segment_writer.h"

namespace hst::storage {

// Passes batches from the log's caller to its sync worker. Submissions that wait together become one batch.
// The first of them is moved and the others are copied, and none wakes a worker that will look at the queue
// anyway.
class BatchQueue {
 public:
  // Only batches of `data_kind` are merged. `lazy_delay` is zero if no submission is lazy.
  BatchQueue(BatchKind data_kind, Duration lazy_delay) : data_kind_(data_kind), lazy_delay_(lazy_delay) {}

  struct Submission {
    std::uint64_t end_position = 0;  // The number of batches so far.
    bool requires_wake = false;
  };
  // Empties `buffer`.
  Submission push_batch(BatchKind kind, BatchBuffer& buffer, Urgency urgency);
  // Makes the waiting batches immediate.
  Submission expedite_batches();
  // Of the waiting batches except the largest, which may hold a snapshot of any size.
  std::uint64_t get_size() const { return backlog_size_.load(std::memory_order_relaxed); }

  // The next batch, or the delay after which the worker must ask again. `finished` is the previous batch.
  std::variant<PendingBatch, Duration> pop_batch(std::optional<PendingBatch> finished);

 private:
  enum class WorkerState : std::uint8_t {
    kSleeping,
    kLingering,  // It will ask again after `lazy_delay_`.
    kBusy,       // It will ask again as soon as it may start a commit.
  };

  Submission raise_urgency(Urgency urgency);
  void update_backlog_size();

  const BatchKind data_kind_;
  const Duration lazy_delay_;
  std::mutex mutex_;
  std::deque<PendingBatch> batches_;
  std::vector<BatchBuffer> free_buffers_;
  std::uint64_t size_ = 0;  // Of the bodies in `batches_`.
  std::atomic<std::uint64_t> backlog_size_ = 0;
  std::uint64_t end_position_ = 0;
  Urgency urgency_ = Urgency::kLazy;  // The highest in `batches_`.
  WorkerState worker_state_ = WorkerState::kSleeping;
};

}  // namespace hst::storage
