#include "storage/compactor.h"

#include "hst/error.h"
#include "storage/catalog_file.h"

namespace hst::storage {
namespace {

// A segment is compacted again once at least this part of it has become closed.
constexpr std::uint64_t kClosedSizeDivisor = 16;
// A restart reads the first batches of at most this many compacted segments.
constexpr std::uint64_t kSegmentsPerSnapshot = 16;

std::uint64_t sum_sizes(const std::map<GenerationId, std::uint64_t>& sizes, const auto& is_counted) {
  std::uint64_t sum = 0;
  for (const auto& [id, size] : sizes) sum += is_counted(id) ? size : 0;
  return sum;
}

}  // namespace

void Compactor::request_shrink(const SegmentSummary& segment) {
  ++shrink_request_count_;
  new_shrink_requests_.add_value(segment);
}

bool Compactor::run_step() {
  const bool has_worked = advance_compaction();
  if (!compaction_ && std::exchange(is_shrinking_, false)) {
    shrink_requests_.pop_back();
    --shrink_request_count_;
  }
  return has_worked;
}

bool Compactor::advance_compaction() try {
  if (!compaction_) {
    const std::optional<SegmentSummary> segment = select_segment();
    if (segment) start_compaction(*segment);
    return segment.has_value();
  }
  if (compaction_->write_chunk()) finish_compaction();
  return true;
} catch (const DamagedSegmentError&) {
  abandon_compaction();
  return true;
} catch (const Error&) {
  abandon_compaction();
  // The request remains, or retention would expire more and more entries without freeing their space.
  return !std::exchange(is_shrinking_, false);
}

void Compactor::abandon_compaction() {
  compaction_.reset();
  file_system_.remove_file(SegmentCompaction::kFileName);
}

std::optional<SegmentSummary> Compactor::select_segment() {
  if (shrink_requests_.empty()) shrink_requests_ = new_shrink_requests_.take_values();
  if (!shrink_requests_.empty()) {
    is_shrinking_ = true;
    return shrink_requests_.back();
  }
  while (const auto segment = retention_.find_next_segment(last_number_, uncompacted_size_)) {
    last_number_ = segment->number;
    if (!segment->is_compacted) return segment;
    // An earlier process has compacted it while these snapshots were open.
    if (auto sizes = catalog_.get_snapshot_space().get_sizes(segment->number); !sizes.empty())
      partial_results_.push_back({*segment, std::move(sizes)});
  }
  const auto result = std::ranges::find_if(partial_results_, [&](const PartialResult& candidate) {
    return sum_sizes(candidate.open_sizes, [&](GenerationId id) { return !catalog_.is_open(id); }) >=
           candidate.segment.size / kClosedSizeDivisor;
  });
  if (result == partial_results_.end()) return std::nullopt;
  const SegmentSummary segment = result->segment;
  partial_results_.erase(result);
  return segment;
}

// The last segment of an incarnation stays as it is, as the evidence of how that ended.
void Compactor::start_compaction(const SegmentSummary& segment) {
  visit_first_batch(file_system_, segment.number + 1,
                    [&](const SegmentHeader& next_segment, const Batch& batch) {
                      if (next_segment.incarnation == segment.incarnation)
                        compaction_.emplace(file_system_, catalog_, segment, batch.header.position);
                    });
}

void Compactor::finish_compaction() {
  const SegmentHeader header = compaction_->get_header();
  const std::map<GenerationId, std::uint64_t> open_sizes = compaction_->get_open_sizes();
  compaction_.reset();
  // Their expiry may not be durable yet. A shrink follows once it is.
  if (!is_shrinking_ && catalog_.list_segment_extents(header.number).has_expired_entries)
    return file_system_.remove_file(SegmentCompaction::kFileName);
  if (is_shrinking_) {
    file_system_.archive_file(get_segment_name(header.number));
    // It has the segment's previous size.
    remove_catalog_file(file_system_);
    snapshot_number_ = 0;
  }
  const auto segment =
      retention_.replace_segment(header.number, SegmentCompaction::kFileName, header.size, open_sizes);
  if (!segment) return file_system_.remove_file(SegmentCompaction::kFileName);
  if (sum_sizes(open_sizes, [](GenerationId) { return true; }) >= segment->size / kClosedSizeDivisor)
    partial_results_.push_back({*segment, open_sizes});

  if (is_shrinking_ || header.number > last_number_ ||
      header.number < snapshot_number_ + kSegmentsPerSnapshot)
    return;
  snapshot_number_ = header.number;
  write_catalog_file(file_system_, {header.salt, retention_.list_segments(header.number),
                                    catalog_.take_snapshot(header.number)});
}

}  // namespace hst::storage
