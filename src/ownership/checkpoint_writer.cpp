#include "ownership/checkpoint_writer.h"

namespace hst::replication {
namespace {

// Images then add a sixteenth to the bytes written.
constexpr std::uint64_t kEntryToImageRatio = 16;
// A restart reads the entries since the last pass, so the ratio falls for a table of more than 16 MiB.
constexpr std::uint64_t kMaxIntervalExcess = std::uint64_t{240} << 20;
// Encoding a row takes about 0.6 us, so a pass of small rows leaves nine tenths of the loop to the orders.
constexpr Duration kIntervalPerRow = std::chrono::microseconds{8};
// A part grows with the entries of its interval, which would lengthen the next interval without a limit.
constexpr Duration kMaxPartInterval = std::chrono::milliseconds{4};
// After a sync of 1 s, the next part is as large as with the default cache.
constexpr std::uint64_t kCacheSizePerMillisecond = 1 << 10;

}  // namespace

void CheckpointWriter::adopt_recovered(std::uint64_t index, std::uint64_t size) {
  index_ = index;
  image_size_ = size;
}

void CheckpointWriter::handle_entry(const storage::EntryView& entry) {
  later_entry_size_ += get_entry_size(entry.data.size());
  if (pass_) pass_->append_entry(entry);
}

std::uint64_t CheckpointWriter::get_interval_size() const {
  return std::min(kEntryToImageRatio * image_size_, image_size_ + kMaxIntervalExcess);
}

// The storage keeps an earlier generation until a pass covers it.
bool CheckpointWriter::is_pass_due(const Replica& replica, const ReplicaWriter& writer) const {
  return is_requested_ || writer.needs_pass() || index_ <= replica.get_begin_index() ||
         later_entry_size_ >= std::max(cache_size_, get_interval_size());
}

void CheckpointWriter::run_update(OwnershipTable& table, Replica& replica, ReplicaWriter& writer) {
  if (pass_ && pass_->has_overflowed()) {
    pass_.reset();
    is_requested_ = true;
  }
  // With capacity, the writer has passed every applied entry to the storage, unless it needs this pass.
  if (!queue_.has_capacity() || (writer.needs_pass() && !writer.poll_replaceable(replica))) return;
  const Incarnation log = replica.get_generation().log;
  if (!pass_) {
    if (!is_pass_due(replica, writer)) return;
    is_requested_ = false;
    pass_.emplace(table);
    storage_.begin_pass(log);
    next_part_time_ = schedule_.get_time();
  } else if (!queue_.is_durable(part_submission_) || !schedule_.poll_deadline(next_part_time_)) {
    return;
  }
  const std::int64_t earlier_row_count = pass_->get_row_count();
  // A member that waits for its pass acknowledges nothing, so no commit of this log is delayed by the size.
  // It does not vote either, so slow syncs must not multiply with the many parts of a small cache.
  const auto sync_delay =
      std::chrono::ceil<std::chrono::milliseconds>(schedule_.get_time() - next_part_time_);
  const auto delay_size = static_cast<std::uint64_t>(sync_delay.count()) * kCacheSizePerMillisecond;
  const ByteView part =
      pass_->take_part(writer.needs_pass() ? 4 * get_part_size(std::max(cache_size_, delay_size))
                                           : get_part_size(cache_size_));
  storage_.append_pass_part(log, part);
  part_submission_ = queue_.add_change(part.size());
  const std::int64_t row_count = writer.needs_pass() ? 0 : pass_->get_row_count() - earlier_row_count;
  next_part_time_ =
      schedule_.get_time() + std::clamp(row_count * kIntervalPerRow, kPartInterval, kMaxPartInterval);
  if (!pass_->is_finished()) return;

  storage_.end_pass(log);
  index_ = table.get_index();
  image_size_ = pass_->get_image_size();
  later_entry_size_ = 0;
  pass_.reset();
  if (writer.needs_pass()) writer.replace_stored_copy(replica);
  release_entries(replica, writer);
}

// Recovery needs the entry before `index_` as the replica's first. A rewrite repeats those in memory.
void CheckpointWriter::release_entries(const Replica& replica, ReplicaWriter& writer) const {
  if (index_ > 0) writer.release_entries(std::min(index_ - 1, replica.get_first_index()));
}

}  // namespace hst::replication
