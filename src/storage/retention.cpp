#include "storage/retention.h"

#include "hst/error.h"
#include "storage/entry_reader.h"

namespace hst::storage {

Retention::Retention(LogFileSystem& file_system, Catalog& catalog, const DeliveryLogConfig& config,
                     bool is_replicated)
    : file_system_(file_system),
      catalog_(catalog),
      max_size_(config.retention_size),
      max_age_(config.retention_age),
      mark_(is_replicated ? find_expiry_mark(file_system) : std::nullopt) {
  remove_expiry_marks(file_system, mark_);
  if (is_replicated && !mark_) {
    const std::vector<std::uint64_t> numbers = parse_segment_numbers(file_system.list_files());
    mark_ = ExpiryMark{numbers.empty() ? 0 : numbers.front() - 1};
    store_expiry_mark(file_system, *mark_, *mark_);
  }
  if (mark_) expiry_time_ = mark_->due_time;
}

void Retention::add_finished_segment(const SegmentSummary& segment) {
  finished_size_ += segment.size;
  new_segments_.add_value(segment);
}

std::unique_lock<std::mutex> Retention::lock_segments() {
  std::unique_lock lock(segments_mutex_);
  for (const SegmentSummary& segment : new_segments_.take_values()) segments_.push_back(segment);
  return lock;
}

std::optional<SegmentSummary> Retention::find_next_segment(std::uint64_t number,
                                                           std::uint64_t min_later_size) {
  const auto lock = lock_segments();
  const auto next = std::ranges::upper_bound(segments_, number, {}, &SegmentSummary::number);
  if (next == segments_.end()) return std::nullopt;
  std::uint64_t later_size = 0;
  for (auto later = next + 1; later != segments_.end() && later_size < min_later_size; ++later)
    later_size += later->size;
  return later_size >= min_later_size ? std::optional(*next) : std::nullopt;
}

std::vector<SegmentSummary> Retention::list_segments(std::uint64_t last_number) {
  const auto lock = lock_segments();
  return {segments_.begin(), std::ranges::upper_bound(segments_, last_number, {}, &SegmentSummary::number)};
}

// Either file is valid, so the rename need not be durable.
std::optional<SegmentSummary> Retention::replace_segment(std::uint64_t number, const std::string& name,
                                                         std::uint64_t size) {
  // Freeing its blocks is slow, so the old file stays open until the lock is released.
  const auto old_file = file_system_.open_file(get_segment_name(number));
  const auto lock = lock_segments();
  const auto segment = std::ranges::lower_bound(segments_, number, {}, &SegmentSummary::number);
  if (segment == segments_.end() || segment->number != number) return std::nullopt;
  file_system_.rename_file(name, get_segment_name(number));
  finished_size_ += size - std::exchange(segment->size, size);
  segment->is_compacted = true;
  return *segment;
}

Retention::Result Retention::expire_segments() {
  const auto lock = lock_segments();
  Result result;
  for (; is_oldest_segment_due(); segments_.pop_front()) {
    const SegmentSummary& segment = segments_.front();
    // Before the catalog reports the expiry.
    if (mark_ && is_too_old(segment))
      expiry_time_ = std::max(expiry_time_.load(), segment.last_write_time + max_age_);
    if (Catalog::Expiry expiry = catalog_.expire_segment(segment.number); !expiry.is_expired) {
      result.blocking_generations = std::move(expiry.blocking_generations);
      result.blocked_segment_number = segment.number;
      break;
    }
    if (mark_) {
      const ExpiryMark previous_mark = std::exchange(*mark_, {segment.number, expiry_time_});
      store_expiry_mark(file_system_, *mark_, previous_mark);
    }
    // Each removal is durable before the next, so that a power loss leaves no gap.
    file_system_.expire_file(get_segment_name(segment.number));
    file_system_.sync_directory();
    finished_size_ -= segment.size;
    removed_commit_time_ = segment.last_write_time;
    result.expired_segments.push_back(segment);
  }
  return result;
}

// This node's clock may have been behind when it wrote the segment. The other holders accept what it reports
// as expired, so the entries must also be too old by the times at which their owners created them.
void Retention::raise_oldest_write_time() {
  SegmentSummary& segment = segments_.front();
  if (std::exchange(examined_segment_number_, segment.number) == segment.number) return;
  EntryReader reader(file_system_);
  for (const Extent& extent : catalog_.list_last_entries(segment.number)) {
    try {
      for (const Entry& entry : reader.read_entries(extent))
        segment.last_write_time = std::max(segment.last_write_time, entry.time);
    } catch (const Error&) {
      // An unreadable segment must still expire.
    }
  }
}

bool Retention::is_too_old(const SegmentSummary& segment) const {
  return file_system_.get_time() - segment.last_write_time > max_age_;
}

bool Retention::is_oldest_segment_due() {
  if (segments_.empty()) return false;
  if (get_retained_size() > max_size_) return true;
  if (mark_ && is_too_old(segments_.front())) raise_oldest_write_time();
  return is_too_old(segments_.front());
}

}  // namespace hst::storage
