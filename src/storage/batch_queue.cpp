#include "storage/batch_queue.h"

#include <algorithm>

namespace hst::storage {
namespace {

// A disk writes this much in about the time of a slow sync, so a larger batch would save little.
constexpr std::size_t kMaxMergedSize = 16 << 20;
// With the caller's buffer: one that is open, one that waits and one that is being synced.
constexpr std::size_t kMaxFreeBufferCount = 2;

}  // namespace

BatchQueue::Submission BatchQueue::push_batch(BatchKind kind, BatchBuffer& buffer, Urgency urgency) {
  const ByteView body = buffer.get_body();
  const std::lock_guard lock(mutex_);
  size_ += body.size();
  if (kind == data_kind_ && !batches_.empty() && batches_.back().kind == kind &&
      batches_.back().buffer.get_body().size() + body.size() <= kMaxMergedSize) {
    batches_.back().buffer.append_bytes(body);
    buffer.clear();
  } else {
    if (free_buffers_.empty()) free_buffers_.emplace_back();
    batches_.push_back({kind, std::exchange(buffer, std::move(free_buffers_.back()))});
    free_buffers_.pop_back();
    ++end_position_;
  }
  update_backlog_size();
  return raise_urgency(urgency);
}

// Small batches are merged, so the queue is short.
void BatchQueue::update_backlog_size() {
  std::size_t max_body_size = 0;
  for (const PendingBatch& batch : batches_)
    max_body_size = std::max(max_body_size, batch.buffer.get_body().size());
  backlog_size_.store(size_ - max_body_size, std::memory_order_relaxed);
}

BatchQueue::Submission BatchQueue::expedite_batches() {
  const std::lock_guard lock(mutex_);
  return batches_.empty() ? Submission{end_position_} : raise_urgency(Urgency::kImmediate);
}

BatchQueue::Submission BatchQueue::raise_urgency(Urgency urgency) {
  urgency_ = std::max(urgency_, urgency);
  const bool requires_wake = worker_state_ == WorkerState::kSleeping || urgency == Urgency::kImmediate ||
                             (worker_state_ == WorkerState::kLingering && urgency == Urgency::kNormal);
  if (requires_wake) worker_state_ = WorkerState::kBusy;
  return {end_position_, requires_wake};
}

std::variant<PendingBatch, Duration> BatchQueue::pop_batch(std::optional<PendingBatch> finished) {
  if (finished) finished->buffer.clear();
  const std::lock_guard lock(mutex_);
  if (finished && free_buffers_.size() < kMaxFreeBufferCount)
    free_buffers_.push_back(std::move(finished->buffer));

  // It also lingers on an empty queue, because a lazy submission usually follows a commit.
  if (urgency_ == Urgency::kLazy && worker_state_ == WorkerState::kBusy && lazy_delay_ > Duration::zero()) {
    worker_state_ = WorkerState::kLingering;
    return lazy_delay_;
  }
  if (batches_.empty()) {
    worker_state_ = WorkerState::kSleeping;
    return Duration::max();
  }
  worker_state_ = WorkerState::kBusy;
  PendingBatch batch = std::move(batches_.front());
  batches_.pop_front();
  size_ -= batch.buffer.get_body().size();
  update_backlog_size();
  if (batches_.empty()) urgency_ = Urgency::kLazy;
  return batch;
}

}  // namespace hst::storage
