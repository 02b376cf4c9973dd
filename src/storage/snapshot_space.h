#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "storage/items.h"

namespace hst::storage {

// The bytes that snapshots occupy in each segment, of open and closed generations, until compaction or
// retention frees them. Thread-safe.
class SnapshotSpace {
 public:
  using Sizes = std::map<GenerationId, std::uint64_t>;

  // For each batch, in the order of the log.
  void add_batch(const SegmentHeader& segment, const Batch& batch);
  // For each entry of the batch that was added last.
  void add_entry(const EntryItem& item);
  // Compaction has left only the snapshots of the generations in `open_sizes`.
  void handle_compaction(std::uint64_t segment_number, const Sizes& open_sizes);
  void remove_segment(std::uint64_t segment_number) { handle_compaction(segment_number, {}); }

  std::uint64_t get_total_size() const { return total_size_; }
  Sizes get_sizes(std::uint64_t segment_number) const;

 private:
  struct LastBatch {
    std::uint64_t segment_number = 0;
    std::pair<Incarnation, std::uint64_t> successor;  // The incarnation and position that leave no gap.
    std::uint64_t unused_size = 0;                    // Of the segment, after this batch.
  };

  void add_compacted_batch(const SegmentHeader& segment, const Batch& batch);
  void set_size(std::uint64_t segment_number, GenerationId id, std::uint64_t size);

  // The next three are used only by the thread that adds batches.
  LastBatch last_batch_;
  std::optional<LastBatch> finished_segment_;  // Set if `last_batch_` has started a segment.
  // Of the snapshots in a compacted segment, by batch offset. Only its table names their generations.
  std::map<std::uint64_t, std::uint64_t> unattributed_sizes_;

  mutable std::mutex mutex_;
  std::map<std::uint64_t, Sizes> sizes_;  // By segment number.
  std::atomic<std::uint64_t> total_size_ = 0;
};

}  // namespace hst::storage
