#pragma once

#include "storage/retention.h"
#include "storage/segment_compaction.h"

namespace hst::storage {

// Compacts the finished segments, oldest first. One worker calls it.
class Compactor {
 public:
  Compactor(LogFileSystem& file_system, const Catalog& catalog, Retention& retention,
            std::uint64_t uncompacted_size)
      : file_system_(file_system),
        catalog_(catalog),
        retention_(retention),
        uncompacted_size_(uncompacted_size) {}

  // Thread-safe. Whether the log is large enough for run_step() to have work.
  bool may_have_work() const { return retention_.get_finished_size() > uncompacted_size_; }
  // Both are thread-safe. A segment from which retention has expired entries is compacted before any other.
  void request_shrink(const SegmentSummary& segment);
  bool has_shrink_requests() const { return shrink_request_count_ > 0; }
  // Returns false if there was nothing to do. A segment that it fails to compact stays as it is.
  // It also returns false if the file system has failed a shrink, which the next call repeats.
  bool run_step();

 private:
  // A compacted segment that holds entries of generations that were open.
  struct PartialResult {
    SegmentSummary segment;
    std::map<GenerationId, std::uint64_t> open_sizes;
  };

  bool advance_compaction();
  void abandon_compaction();
  std::optional<SegmentSummary> select_segment();
  void start_compaction(const SegmentSummary& segment);
  void finish_compaction();

  LogFileSystem& file_system_;
  const Catalog& catalog_;
  Retention& retention_;
  const std::uint64_t uncompacted_size_;
  std::uint64_t last_number_ = 0;  // No earlier segment awaits its first compaction.
  std::vector<PartialResult> partial_results_;
  std::optional<SegmentCompaction> compaction_;
  std::uint64_t snapshot_number_ = 0;  // The last segment of the catalog file that this process wrote.
  Mailbox<SegmentSummary> new_shrink_requests_;
  std::vector<SegmentSummary> shrink_requests_;
  std::atomic<std::size_t> shrink_request_count_ = 0;  // Including the one in progress.
  bool is_shrinking_ = false;
};

}  // namespace hst::storage
