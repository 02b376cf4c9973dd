#include "storage/retention.h"

#include <fmt/core.h>

#include "hst/error.h"
#include "storage/entry_reader.h"

namespace hst::storage {
namespace {

// A directory of 1 TiB has 65,536 segments, and listing it takes about 1% of this.
constexpr Duration kListingInterval = std::chrono::seconds{5};
// A quarter of a default segment, which compaction writes again to free this space.
constexpr std::uint64_t kMinShrinkSize = 4 << 20;

// An empty file that marks a segment which was due, but which free_space() had to keep.
std::string get_overdue_file_name(std::uint64_t segment_number) {
  return fmt::format("overdue-{}", segment_number);
}

}  // namespace

Retention::Retention(LogFileSystem& file_system, Catalog& catalog, const DeliveryLogConfig& config,
                     bool is_replicated, std::uint64_t first_number)
    : file_system_(file_system),
      catalog_(catalog),
      max_size_(config.retention_size),
      max_age_(config.retention_age),
      is_replicated_(is_replicated),
      first_number_(first_number),
      expiry_order_(file_system, catalog),
      listing_time_(file_system.get_time()) {
  const std::vector<std::uint64_t> numbers = parse_segment_numbers(file_system.list_files());
  std::optional<ExpiryMark> stored_mark = find_expiry_mark(file_system);
  if (stored_mark && stored_mark->segment_number >= first_number) stored_mark.reset();  // Of another history.
  remove_expiry_marks(file_system, stored_mark);
  mark_ = stored_mark.value_or(ExpiryMark{numbers.empty() ? 0 : numbers.front() - 1});
  if (!stored_mark) store_expiry_mark(file_system, mark_, mark_);
  expiry_time_ = mark_.due_time;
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
                                                         std::uint64_t size,
                                                         const SnapshotSpace::Sizes& open_sizes) {
  // Freeing its blocks is slow, so the old file stays open until the lock is released.
  const auto old_file = file_system_.open_file(get_segment_name(number));
  const auto lock = lock_segments();
  const auto segment = std::ranges::lower_bound(segments_, number, {}, &SegmentSummary::number);
  if (segment == segments_.end() || segment->number != number) return std::nullopt;
  file_system_.rename_file(name, get_segment_name(number));
  finished_size_ += size - std::exchange(segment->size, size);
  catalog_.get_snapshot_space().handle_compaction(number, open_sizes);
  segment->is_compacted = true;
  return *segment;
}

void Retention::set_snapshot_size(GenerationId id, std::uint64_t size) {
  total_snapshot_size_ = total_snapshot_size_ + size - std::exchange(snapshot_sizes_[id], size);
  if (size == 0) snapshot_sizes_.erase(id);
}

// No expiry or rewrite frees the open generations' snapshots, so they count as at most a quarter of the
// limit. Those of closed generations do not count, because compaction frees them.
bool Retention::exceeds_max_size() const {
  const std::uint64_t open_size = total_snapshot_size_;
  // Recovery does not find the snapshots in the segments beyond recovery_size.
  const std::uint64_t stored_size = std::max(open_size, catalog_.get_snapshot_space().get_total_size());
  const std::uint64_t exempt_size = stored_size - std::min(open_size, max_size_ / 4);
  const std::uint64_t retained_size = get_retained_size();
  return retained_size - std::min(retained_size, exempt_size) > max_size_;
}

Retention::Result Retention::expire_segments() {
  const auto lock = lock_segments();
  if (max_age_ != Duration::max()) {
    const auto recent =
        std::ranges::find_if_not(segments_, [&](const auto& segment) { return is_too_old(segment); });
    const auto get_preceding_number = [&](const auto& end) {
      return end == segments_.begin() ? 0 : std::prev(end)->number;
    };
    last_aged_number_ = get_preceding_number(recent);
    last_twice_aged_number_ =
        get_preceding_number(std::find_if_not(segments_.begin(), recent, [&](const auto& segment) {
          return std::prev(recent)->last_write_time - segment.last_write_time > max_age_;
        }));
  }
  Result result;
  for (; is_oldest_segment_due(); segments_.pop_front()) {
    const SegmentSummary& segment = segments_.front();
    const bool is_coordinated = is_replicated_ && !is_overdue(segment);
    const bool is_due_by_size = has_excess_segments();
    if (is_coordinated && is_due_by_size) {
      expire_older_entries(result);
      if (!result.shrinkable_segments.empty()) break;
    }
    // Before the catalog reports the expiry.
    const SystemTime previous_expiry_time = expiry_time_;
    if (is_replicated_ && is_too_old(segment) && !catalog_.is_age_confirmed(segment.number))
      expiry_time_ = std::max(expiry_time_.load(), segment.last_write_time + max_age_);
    if (Catalog::Expiry expiry = catalog_.expire_segment(segment.number, is_coordinated && !is_due_by_size);
        !expiry.is_expired) {
      expiry_time_ = previous_expiry_time;
      result.blocking_generations = std::move(expiry.blocking_generations);
      result.blocked_segment_number = segment.number;
      break;
    }
    remove_segment(segment, find_last_expired_number());
    result.expired_segments.push_back(segment);
  }
  return result;
}

std::vector<SegmentSummary> Retention::free_space(std::uint64_t size) {
  const auto lock = lock_segments();
  std::vector<SegmentSummary> expired_segments;
  std::vector<std::uint64_t> overdue_numbers;
  for (auto segment = segments_.begin();
       size > 0 && segment != segments_.end() && (exceeds_max_size() || is_too_old(*segment));) {
    if (!catalog_.expire_unneeded_segment(segment->number)) {
      overdue_numbers.push_back(segment->number);
      size += (segment++)->size;  // Its entries must be written again.
      continue;
    }
    if (is_too_old(*segment))
      expiry_time_ = std::max(expiry_time_.load(), segment->last_write_time + max_age_);
    remove_segment(*segment, segment->number);
    size -= std::min(size, segment->size);
    expired_segments.push_back(*segment);
    segment = segments_.erase(segment);
  }
  // Only now, because an empty file can need free space.
  for (const std::uint64_t number : overdue_numbers) file_system_.create_file(get_overdue_file_name(number));
  return expired_segments;
}

// free_space() has removed a later segment. A segment that was moved back from an archive is not overdue.
bool Retention::is_overdue(const SegmentSummary& segment) const {
  return is_replicated_ && segment.number < mark_.segment_number &&
         file_system_.find_inode(get_overdue_file_name(segment.number));
}

void Retention::remove_segment(const SegmentSummary& segment, std::uint64_t last_expired_number) {
  const ExpiryMark previous_mark =
      std::exchange(mark_, {std::max(mark_.segment_number, last_expired_number), expiry_time_});
  store_expiry_mark(file_system_, mark_, previous_mark);
  // Each removal is durable before the next, so that a power loss leaves no gap beyond the mark.
  if (const std::string name = get_segment_name(segment.number); file_system_.find_inode(name))
    file_system_.expire_file(name);
  file_system_.sync_directory();
  if (const std::string name = get_overdue_file_name(segment.number); file_system_.find_inode(name))
    file_system_.remove_file(name);
  finished_size_ -= segment.size;
  catalog_.get_snapshot_space().remove_segment(segment.number);
  removed_commit_time_ = segment.last_write_time;
}

// For the expiry of the oldest segment. The numbers between two incarnations belong to unused spares. Unlike
// the checkpoints of a replicated log, nothing else would tell those from deleted segments.
std::uint64_t Retention::find_last_expired_number() const {
  const SegmentSummary& segment = segments_.front();
  if (is_replicated_) return segment.number;
  if (segments_.size() == 1) return std::max(segment.number, first_number_ - 1);
  return segments_[1].incarnation == segment.incarnation ? segment.number : segments_[1].number - 1;
}

// Expires the oldest entries until compaction can free space, or until the first segment has the oldest.
void Retention::expire_older_entries(Result& result) {
  std::uint64_t expired_size = 0;
  const auto has_finished_shrinkable_segment = [&] {
    return !shrinkable_numbers_.empty() && *shrinkable_numbers_.begin() <= segments_.back().number;
  };
  // Space that is already unused comes first. Otherwise many small logs share one compaction.
  const std::uint64_t min_size =
      has_finished_shrinkable_segment() ? 0 : std::min(max_size_ / 32, kMinShrinkSize);
  while (!has_finished_shrinkable_segment() || expired_size < min_size) {
    const std::optional<ExpiryOrder::Prefix> prefix =
        expiry_order_.find_next_prefix(segments_.front().number);
    if (!prefix) break;
    expired_size += expiry_order_.measure_size(prefix->run, min_size);
    result.expired_prefixes.push_back(catalog_.expire_prefix(prefix->run));
    shrinkable_numbers_.insert(prefix->run.back().location.segment_number);
    removed_commit_time_ = std::max(removed_commit_time_.load(), prefix->time);
  }
  for (; has_finished_shrinkable_segment(); shrinkable_numbers_.erase(shrinkable_numbers_.begin())) {
    const auto matches =
        std::ranges::equal_range(segments_, *shrinkable_numbers_.begin(), {}, &SegmentSummary::number);
    std::ranges::copy(matches, std::back_inserter(result.shrinkable_segments));
  }
}

std::vector<GenerationId> Retention::discard_deleted_segments() try {
  const SystemTime now = file_system_.get_time();
  if (!is_replicated_ || std::chrono::abs(now - listing_time_) < kListingInterval) return {};
  listing_time_ = now;
  const auto lock = lock_segments();
  const std::vector<std::uint64_t> numbers = parse_segment_numbers(file_system_.list_files());
  std::erase_if(segments_, [&](const SegmentSummary& segment) {
    // The path may lead to another directory by now, while this log's is still open.
    if (std::ranges::binary_search(numbers, segment.number) ||
        file_system_.open_file(get_segment_name(segment.number)))
      return false;
    deleted_numbers_.insert(segment.number);
    finished_size_ -= segment.size;
    catalog_.get_snapshot_space().remove_segment(segment.number);
    return true;
  });
  if (deleted_numbers_.empty()) return {};
  return catalog_.discard_segments(deleted_numbers_);
} catch (const Error&) {
  return {};  // The failure may be temporary, like a lack of descriptors.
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
  if (exceeds_max_size() || is_overdue(segments_.front())) return true;
  if (is_replicated_ && is_too_old(segments_.front())) raise_oldest_write_time();
  return is_too_old(segments_.front());
}

}  // namespace hst::storage
