#pragma once

#include "storage/log_scanner.h"

namespace hst::storage {

// Writes one incarnation's batches into prewritten segments, so that a sync has no file metadata to commit.
class SegmentWriter {
 public:
  SegmentWriter(LogFileSystem& file_system, Incarnation incarnation, std::uint64_t first_number,
                std::uint64_t max_segment_size);

  static std::uint64_t get_first_segment_size(std::uint64_t max_segment_size);

  // Must follow the construction and each finished segment. The spare is written on another thread, after
  // `removal_task`, if valid, has freed the space for it.
  void start_preparing_spare(std::shared_future<void> removal_task);
  // Makes `batch` durable and clears it. Returns the segment that was finished to make space, if any.
  std::optional<SegmentSummary> commit_batch(BatchKind kind, BatchBuffer& batch);
  // The number of durable batches.
  std::uint64_t get_position() const { return position_; }
  std::uint64_t get_segment_size() const { return active_.header.size; }

 private:
  struct SegmentFile {
    SegmentHeader header;
    std::unique_ptr<LogFile> file;
  };

  void write_batch(BatchKind kind, BatchBuffer& batch);
  SegmentSummary rotate_segment(std::uint64_t min_size);
  SegmentFile create_segment(std::uint64_t number, std::uint64_t size) const;

  LogFileSystem& file_system_;
  const Incarnation incarnation_;
  const std::uint64_t max_segment_size_;
  SegmentFile active_;
  std::uint64_t write_offset_ = kSectorSize;
  std::uint64_t position_ = 0;
  SegmentFile spare_;             // Owned by the task until `spare_task_` is ready.
  std::future<void> spare_task_;  // Last, so that its destructor joins the task first.
};

}  // namespace hst::storage
