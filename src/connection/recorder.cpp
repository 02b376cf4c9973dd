#include "connection/recorder.h"

#include <utility>

namespace hst::core {
namespace {

// What a record costs beside its payload: its header in the store, and its hold.
constexpr std::size_t kRecordOverhead = 80;

}  // namespace

Recorder::Recorder(DeliveryStore* store, std::size_t max_uncommitted_size)
    : store_(store),
      replicated_store_(dynamic_cast<ReplicatedStore*>(store)),
      max_uncommitted_size_(max_uncommitted_size),
      committed_position_(store == nullptr ? 0 : store->poll_committed_position()) {}

void Recorder::append_record(const DeliveryRecord& record) {
  store_->append_record(record);
  open_size_ += kRecordOverhead + record.payload.size();
}

void Recorder::append_record(const OwnershipRecord& record, std::size_t payload_size) {
  replicated_store_->append_ownership_record(record);
  open_size_ += kRecordOverhead + payload_size;
}

BatchNumber Recorder::hold_output(const HeldOutput& output) {
  if (is_holding_open_output() && holds_.back().output.handle == output.handle) {
    holds_.back().output = output;
  } else {
    holds_.push_back({get_open_batch(), output});
  }
  return holds_.back().batch;
}

void Recorder::submit_batch(TimePoint now) {
  if (open_size_ > 0) submitted_position_ = store_->submit_batch();
  batches_.push_back({submitted_position_, open_size_, now});
  submitted_size_ += std::exchange(open_size_, 0);
}

void Recorder::poll_commits(TimePoint now) {
  committed_position_ = store_->poll_committed_position();
  for (; !batches_.empty() && batches_.front().position <= committed_position_; batches_.pop_front()) {
    submitted_size_ -= batches_.front().size;
    committed_batch_ = BatchNumber{committed_batch_.get_value() + 1};
  }
  const bool can_commit = replicated_store_ == nullptr || replicated_store_->can_commit();
  isolation_time_ = can_commit ? kNever : std::min(isolation_time_, now);
}

std::optional<Recorder::HeldOutput> Recorder::poll_released_output() {
  if (holds_.empty() || !is_committed(holds_.front().batch)) return std::nullopt;
  const HeldOutput output = holds_.front().output;
  holds_.pop_front();
  return output;
}

bool Recorder::update_stall() {
  const bool is_stalled = open_size_ + submitted_size_ >= max_uncommitted_size_ || isolation_time_ != kNever;
  return std::exchange(is_stalled_, is_stalled) && !is_stalled;
}

}  // namespace hst::core
