#pragma once

#include <atomic>
#include <deque>

#include "storage/expiry_mark.h"
#include "storage/expiry_order.h"
#include "storage/log_scanner.h"
#include "storage/mailbox.h"

namespace hst::storage {

// Lists the finished segments, and removes the oldest. Only one worker calls expire_segments() and
// discard_deleted_segments(); the rest is thread-safe.
class Retention {
 public:
  // This process starts with the segment `first_number`.
  Retention(LogFileSystem& file_system, Catalog& catalog, const DeliveryLogConfig& config, bool is_replicated,
            std::uint64_t first_number);

  void add_finished_segment(const SegmentSummary& segment);
  void set_active_size(std::uint64_t size) { active_size_ = size; }
  void set_index_size(std::uint64_t size) { index_size_.store(size, std::memory_order_relaxed); }
  // Of an open generation; 0 once it is released. Only the log's caller may call it.
  void set_snapshot_size(GenerationId id, std::uint64_t size);
  std::uint64_t get_retained_size() const { return finished_size_ + active_size_ + index_size_; }
  bool has_excess_segments() const { return finished_size_ > 0 && exceeds_max_size(); }
  SystemTime get_expiry_time() const { return expiry_time_; }
  // The later segments do not exceed retention_age yet. UINT64_MAX without that setting.
  std::uint64_t get_last_aged_number() const { return last_aged_number_; }
  // The segments up to it had exceeded retention_age when a later one was written that exceeds it now. A step
  // of the clock falsifies only one of those two intervals.
  std::uint64_t get_last_twice_aged_number() const { return last_twice_aged_number_; }
  // Of the last commit in the segments that this process has removed, or zero.
  SystemTime get_removed_commit_time() const { return removed_commit_time_; }
  std::uint64_t get_finished_size() const { return finished_size_; }

  // These three wait for a running expire_segments().
  // The first segment after `number`, if the finished ones after it have at least `min_later_size`.
  std::optional<SegmentSummary> find_next_segment(std::uint64_t number, std::uint64_t min_later_size);
  std::vector<SegmentSummary> list_segments(std::uint64_t last_number);
  // Renames the compacted file `name` to segment `number`. Empty if that has expired. `open_sizes` is
  // SegmentCompaction::get_open_sizes().
  std::optional<SegmentSummary> replace_segment(std::uint64_t number, const std::string& name,
                                                std::uint64_t size, const SnapshotSpace::Sizes& open_sizes);

  struct Result {
    std::vector<SegmentSummary> expired_segments;
    std::vector<GenerationId> blocking_generations;
    std::uint64_t blocked_segment_number = 0;
    // Entries that have expired ahead of their segments. Before its next call, the caller makes these facts
    // durable, and then has those segments compacted.
    std::vector<LogItem> expired_prefixes;
    std::vector<SegmentSummary> shrinkable_segments;
  };
  Result expire_segments();
  // For a replicated log that cannot start. Removes due segments of about `size`, without the steps that need
  // a running log: it asks no other holder, reorders nothing, and passes the segments of open generations.
  std::vector<SegmentSummary> free_space(std::uint64_t size);
  // Makes the catalog forget the segments whose files were deleted, so that repair restores their entries.
  // Returns the open generations that must be written again. It lists the directory only every few seconds.
  std::vector<GenerationId> discard_deleted_segments();

 private:
  bool exceeds_max_size() const;
  void raise_oldest_write_time();
  std::unique_lock<std::mutex> lock_segments();
  bool is_too_old(const SegmentSummary& segment) const;
  bool is_oldest_segment_due();
  std::uint64_t find_last_expired_number() const;
  void remove_segment(const SegmentSummary& segment, std::uint64_t last_expired_number);
  bool is_overdue(const SegmentSummary& segment) const;
  void expire_older_entries(Result& result);

  LogFileSystem& file_system_;
  Catalog& catalog_;
  const std::uint64_t max_size_;
  const Duration max_age_;
  const bool is_replicated_;
  const std::uint64_t first_number_;
  ExpiryMark mark_;                      // The worker's own.
  std::atomic<SystemTime> expiry_time_;  // ExpiryMark::due_time.
  std::atomic<SystemTime> removed_commit_time_;
  std::atomic<std::uint64_t> last_aged_number_ = UINT64_MAX;
  std::atomic<std::uint64_t> last_twice_aged_number_ = 0;
  std::uint64_t examined_segment_number_ = 0;  // The worker's own. See raise_oldest_write_time().
  // The next four are the worker's own.
  ExpiryOrder expiry_order_;
  std::set<std::uint64_t>
      shrinkable_numbers_;                   // Of the segments with expired entries, until they are finished.
  std::set<std::uint64_t> deleted_numbers_;  // A release or a checkpoint can refer to them again.
  SystemTime listing_time_;
  std::map<GenerationId, std::uint64_t> snapshot_sizes_;  // The caller's own.
  std::atomic<std::uint64_t> total_snapshot_size_ = 0;
  Mailbox<SegmentSummary> new_segments_;
  std::mutex segments_mutex_;
  std::deque<SegmentSummary> segments_;  // Oldest first.
  std::atomic<std::uint64_t> finished_size_ = 0;
  std::atomic<std::uint64_t> active_size_ = 0;
  std::atomic<std::uint64_t> index_size_ = 0;
};

}  // namespace hst::storage
