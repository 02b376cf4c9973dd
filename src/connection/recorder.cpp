#include "connection/recorder.h"

#include <utility>

namespace hst::core {
namespace {

// What a record costs beside its payload: its header in the store, and its hold.
constexpr std::size_t kRecordOverhead = 80;

}  // namespace

// One copy needs no pacing by default: everything submitted during a sync shares the next.
Recorder::Recorder(const EndpointConfig& config)
    : store_(config.delivery_store),
      replicated_store_(dynamic_cast<ReplicatedStore*>(store_)),
      max_uncommitted_size_(config.max_uncommitted_bytes),
      pacer_(replicated_store_ != nullptr ? config.commit_interval : config.commit_interval.value_or(0s)),
      committed_position_(store_ == nullptr ? 0 : store_->poll_committed_position()) {}

void Recorder::append_record(const DeliveryRecord& record) {
  store_->append_record(record);
  pacer_.handle_input(record.connection);
  open_size_ += kRecordOverhead + record.payload.size();
}

void Recorder::append_record(const OwnershipRecord& record, std::size_t payload_size) {
  replicated_store_->append_ownership_record(record);
  open_size_ += kRecordOverhead + payload_size;
  if (std::holds_alternative<OutputRecord>(record.details)) open_output_size_ += payload_size;
}

BatchNumber Recorder::hold_output(const HeldOutput& output) {
  if (is_holding_open_output() && holds_.back().output.handle == output.handle) {
    holds_.back().output = output;
  } else {
    holds_.push_back({get_open_batch(), output});
  }
  return holds_.back().batch;
}

TimePoint Recorder::get_submit_time() const {
  if (open_size_ == 0) return is_holding_open_output() ? kImmediately : kNever;
  // During a stall no order can join the batch.
  return is_stalled_ ? kImmediately : pacer_.get_submit_time(open_size_, uncommitted_count_);
}

void Recorder::submit_batch(TimePoint now) {
  if (open_size_ > 0) {
    submitted_position_ = store_->submit_batch();
    ++uncommitted_count_;
    pacer_.handle_submission(now, open_size_);
  } else {
    pacer_.discard_batch();
  }
  batches_.push_back({submitted_position_, open_size_, now, open_output_size_});
  submitted_output_size_ += std::exchange(open_output_size_, 0);
  submitted_size_ += std::exchange(open_size_, 0);
}

void Recorder::poll_commits(TimePoint now) {
  committed_position_ = store_->poll_committed_position();
  for (; !batches_.empty() && batches_.front().position <= committed_position_; batches_.pop_front()) {
    submitted_size_ -= batches_.front().size;
    submitted_output_size_ -= batches_.front().output_size;
    if (batches_.front().size > 0) {
      --uncommitted_count_;
      backlog_.add_commit(now, now - batches_.front().submit_time);
    }
    committed_batch_ = BatchNumber{committed_batch_.get_value() + 1};
  }
  if (replicated_store_ != nullptr) {
    retained_output_size_ = replicated_store_->get_retained_output_size();
    const LogGroup* group = replicated_store_->find_group(replicated_store_->get_incarnation());
    member_count_ = group != nullptr ? group->members.size() : 0;
  }
  isolation_time_ = can_commit() ? kNever : std::min(isolation_time_, now);
}

std::optional<Recorder::HeldOutput> Recorder::poll_released_output() {
  if (holds_.empty() || !is_committed(holds_.front().batch)) return std::nullopt;
  const HeldOutput output = holds_.front().output;
  holds_.pop_front();
  return output;
}

std::optional<std::uint64_t> Recorder::find_position(BatchNumber batch) const {
  if (is_committed(batch)) return committed_position_;
  if (batch == get_open_batch()) return std::nullopt;
  return batches_[batch.get_value() - committed_batch_.get_value() - 1].position;
}

bool Recorder::update_stall() {
  const bool is_stalled = open_size_ + submitted_size_ >= max_uncommitted_size_ || isolation_time_ != kNever;
  return std::exchange(is_stalled_, is_stalled) && !is_stalled;
}

}  // namespace hst::core
