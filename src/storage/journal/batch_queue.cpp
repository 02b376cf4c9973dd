#include "storage/journal/batch_queue.h"

#include <algorithm>
#include <utility>

namespace hst::storage::journal {
namespace {

// A disk writes this much in about the time of a slow sync, so a larger batch would save little.
constexpr std::size_t kMaxMergedSize = 16 << 20;
// With the caller's buffer: one that is open, one that waits and one that is being synced.
constexpr std::size_t kMaxFreeBufferCount = 2;
constexpr std::size_t kMaxIdleCapacity = 64 << 10;

}  // namespace

BatchQueue::Submission BatchQueue::push_batch(Bytes& items, Urgency urgency) {
  const std::lock_guard lock(mutex_);
  size_ += items.size();
  if (!batches_.empty() && batches_.back().size() + items.size() <= kMaxMergedSize) {
    batches_.back().insert(batches_.back().end(), items.begin(), items.end());
    items.clear();
  } else {
    if (free_buffers_.empty()) free_buffers_.emplace_back();
    batches_.push_back(std::exchange(items, std::move(free_buffers_.back())));
    free_buffers_.pop_back();
    ++end_position_;
  }
  update_backlog_size();
  return raise_urgency(urgency);
}

// Small batches are merged, so the queue is short.
void BatchQueue::update_backlog_size() {
  std::size_t max_batch_size = 0;
  for (const Bytes& batch : batches_) max_batch_size = std::max(max_batch_size, batch.size());
  backlog_size_.store(size_ - max_batch_size, std::memory_order_relaxed);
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

std::variant<Bytes, Duration> BatchQueue::pop_batch(std::optional<Bytes> finished) {
  // A buffer keeps its capacity, unless that is far more than the batch has used.
  if (finished && finished->capacity() > std::max(16 * finished->size(), kMaxIdleCapacity)) finished.reset();
  if (finished) finished->clear();
  const std::lock_guard lock(mutex_);
  if (finished && free_buffers_.size() < kMaxFreeBufferCount) free_buffers_.push_back(std::move(*finished));

  // It also lingers on an empty queue, because a lazy submission usually follows a commit.
  if (urgency_ == Urgency::kLazy && worker_state_ == WorkerState::kBusy) {
    worker_state_ = WorkerState::kLingering;
    return kLazyDelay;
  }
  if (batches_.empty()) {
    worker_state_ = WorkerState::kSleeping;
    return Duration::max();
  }
  worker_state_ = WorkerState::kBusy;
  Bytes batch = std::move(batches_.front());
  batches_.pop_front();
  size_ -= batch.size();
  update_backlog_size();
  if (batches_.empty()) urgency_ = Urgency::kLazy;
  return batch;
}

}  // namespace hst::storage::journal
