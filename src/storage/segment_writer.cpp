#include "storage/segment_writer.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "hst/error.h"

namespace hst::storage {

// The kSegmentEnd batch and the header copy must still fit after a batch.
std::uint64_t SegmentWriter::get_required_size(const PendingBatch& batch) const {
  return round_up(batch.buffer.get_size(), block_size_) + 2 * block_size_;
}

bool SegmentWriter::fits_active_segment(const PendingBatch& batch) const {
  return write_offset_ + get_required_size(batch) <= active_.header.size &&
         get_time_to_rotation() > Duration::zero();
}

SegmentWriter::StepResult SegmentWriter::advance_commit(PendingBatch& batch) {
  if (state_ == State::kIdle) {
    has_data_ = !batch.buffer.is_empty() && !is_incarnation_start(batch.kind);
    if (try_start_durable_write(batch)) return StepResult::kSyncNeeded;
  }
  if (commit_worker_ != nullptr && state_ != State::kDurableWriteStarted &&
      !commit_worker_->request_blocking_step())
    return StepResult::kSyncNeeded;
  switch (state_) {
    case State::kDurableWriteStarted:
      return finish_durable_write(batch);
    case State::kDurableWriteIncomplete:
      active_.file->write_at(write_offset_, written_blocks_);
      state_ = State::kBatchWritten;
      return StepResult::kSyncNeeded;
    case State::kIdle:
      if (fits_active_segment(batch)) return write_batch(batch, State::kBatchWritten);
      if (has_items(batch.kind)) add_checkpoint(batch);
      [[fallthrough]];
    case State::kAwaitingSpare:
      return start_rotation(batch);
    case State::kMarkerWritten:
      sync_batch();
      return start_segment(batch);
    case State::kBatchWritten:
      sync_batch();
      break;
  }
  publish_batch(batch);
  return StepResult::kCommitted;
}

bool SegmentWriter::try_start_durable_write(PendingBatch& batch) {
  if (commit_worker_ == nullptr || get_required_size(batch) > CommitWorker::kMaxWriteSize ||
      !fits_active_segment(batch))
    return false;
  const std::optional<DirectDescriptor> descriptor = active_.file->find_direct_descriptor();
  if (!descriptor) return false;
  encode_batch(batch);
  commit_worker_->start_write(*descriptor, write_offset_, written_blocks_);
  state_ = State::kDurableWriteStarted;
  return true;
}

SegmentWriter::StepResult SegmentWriter::finish_durable_write(PendingBatch& batch) {
  const int result = commit_worker_->get_write_result();
  if (std::cmp_equal(result, written_blocks_.size())) {
    verify_segment_name();
    publish_batch(batch);
    return StepResult::kCommitted;
  }
  // These results say nothing about the device, so a blocking write repeats the whole batch.
  if (result >= 0 || result == -EAGAIN || result == -EINTR || result == -ECANCELED) {
    state_ = State::kDurableWriteIncomplete;
    return StepResult::kSyncNeeded;
  }
  throw Error(ErrorKind::kStorage,
              fmt::format("delivery log: cannot write {}/{}: {}", file_system_.get_path(), active_.name,
                          std::generic_category().message(-result)));
}

Duration SegmentWriter::get_time_to_rotation() const {
  if (!first_data_time_ || max_segment_age_ == Duration::max()) return Duration::max();
  return max_segment_age_ - std::max(file_system_.get_time() - *first_data_time_, Duration::zero());
}

// The checkpoint shares the batch's sync. It precedes the batch's items, which change the state that it
// records.
void SegmentWriter::add_checkpoint(PendingBatch& batch) {
  const BatchBuffer items =
      batch.kind == BatchKind::kReplicatedStart ? BatchBuffer{} : std::exchange(batch.buffer, {});
  catalog_.encode_checkpoint(batch.buffer);
  checkpoint_size_ = batch.buffer.get_body().size();
  batch.buffer.append_bytes(items.get_body());
}

SegmentWriter::StepResult SegmentWriter::start_rotation(PendingBatch& batch) {
  if (!std::in_range<decltype(BatchHeader::body_size)>(batch.buffer.get_body().size())) {
    throw Error(ErrorKind::kStorage, fmt::format("delivery log: a commit of {} bytes in {} exceeds 4 GiB",
                                                 batch.buffer.get_body().size(), file_system_.get_path()));
  }
  state_ = State::kAwaitingSpare;
  // A checkpoint takes at most about half of its segment. Otherwise each batch would start a segment, and add
  // an extent to the next checkpoint.
  const std::uint64_t reserved_size = checkpoint_size_ - checkpoint_size_ % block_size_;
  std::optional<SegmentFile> spare =
      preparer_.take_spare(block_size_ + get_required_size(batch) + reserved_size);
  if (!spare) return StepResult::kSpareNeeded;
  next_ = std::move(*spare);
  if (!active_.file) return start_segment(batch);
  const SegmentHeader& header = active_.header;
  finished_segment_ = {header.number, header.size, header.incarnation, position_, written_header_.time};
  PendingBatch marker{BatchKind::kSegmentEnd};
  return write_batch(marker, State::kMarkerWritten);
}

SegmentWriter::StepResult SegmentWriter::start_segment(PendingBatch& batch) {
  active_ = std::exchange(next_, {});
  write_offset_ = active_.header.get_first_batch_offset();
  first_data_time_.reset();
  return write_batch(batch, State::kBatchWritten);
}

void SegmentWriter::encode_batch(PendingBatch& batch) {
  written_header_ = {.position = position_,
                     .time = file_system_.get_time(),
                     .body_size = static_cast<std::uint32_t>(batch.buffer.get_body().size()),
                     .kind = batch.kind};
  written_blocks_ = batch.buffer.encode_batch(written_header_, active_.header, write_offset_);
}

SegmentWriter::StepResult SegmentWriter::write_batch(PendingBatch& batch, State next_state) {
  encode_batch(batch);
  active_.file->write_at(write_offset_, written_blocks_);
  state_ = next_state;
  return StepResult::kSyncNeeded;
}

void SegmentWriter::sync_batch() {
  active_.file->sync_data();
  verify_segment_name();
}

// A write to a file that has lost its name succeeds, and no later process finds it.
void SegmentWriter::verify_segment_name() const {
  if (file_system_.find_inode(active_.name) != active_.header.identity.inode) {
    throw Error(ErrorKind::kStorage,
                fmt::format("delivery log: {}/{} was removed, moved or replaced while in use",
                            file_system_.get_path(), active_.name));
  }
}

void SegmentWriter::publish_batch(const PendingBatch& batch) {
  catalog_.apply_batch(active_.header, {written_header_, write_offset_,
                                        batch.buffer.get_body().first(written_header_.body_size)});
  state_ = State::kIdle;
  ++position_;
  write_offset_ += get_batch_size(active_.header, written_header_);
  active_.file->lock_suffix(write_offset_);
  preparer_.set_used_fraction(static_cast<double>(write_offset_) / static_cast<double>(active_.header.size));
  if (has_data_ && !first_data_time_) first_data_time_ = written_header_.time;
  if (batch.kind == BatchKind::kIncarnationEnd) first_data_time_.reset();  // No batch may follow.
}

}  // namespace hst::storage
