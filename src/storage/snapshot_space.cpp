#include "storage/snapshot_space.h"

#include <utility>

#include "storage/compacted_segment.h"

namespace hst::storage {
namespace {

// Stands for the end of a segment that stays unused because the next batch, with a snapshot, did not fit.
constexpr GenerationId kUnusedSpace{};

}  // namespace

void SnapshotSpace::add_batch(const SegmentHeader& segment, const Batch& batch) {
  finished_segment_.reset();
  if (segment.is_compacted()) return add_compacted_batch(segment, batch);
  if (batch.header.kind == BatchKind::kSegmentEnd) return;
  if (segment.number != last_batch_.segment_number &&
      last_batch_.successor == std::pair(segment.incarnation, batch.header.position)) {
    finished_segment_ = last_batch_;
  }
  last_batch_ = {segment.number,
                 {segment.incarnation, batch.header.position + 1},
                 segment.size - batch.offset - get_batch_size(segment, batch.header)};
}

void SnapshotSpace::add_entry(const EntryItem& item) {
  if (item.entry.kind != kSnapshotEntryKind || item.entry.data.empty()) return;
  set_size(last_batch_.segment_number, item.generation, item.entry.data.size());
  if (finished_segment_)
    set_size(finished_segment_->segment_number, kUnusedSpace, finished_segment_->unused_size);
}

// A snapshot is the first entry of its generation, and therefore of a batch.
void SnapshotSpace::add_compacted_batch(const SegmentHeader& segment, const Batch& batch) {
  if (batch.header.kind == BatchKind::kEntries) {
    EntryView entry;
    core::Reader reader(batch.body);
    reader.read(entry);
    if (reader.is_valid() && entry.kind == kSnapshotEntryKind && !entry.data.empty())
      unattributed_sizes_[batch.offset] = entry.data.size();
    return;
  }
  const std::map<std::uint64_t, std::uint64_t> sizes = std::exchange(unattributed_sizes_, {});
  if (sizes.empty()) return;
  for (const Extent& extent : decode_segment_table(batch).value_or(SegmentTable{}).open_extents) {
    if (const auto size = sizes.find(extent.location.batch_offset); size != sizes.end())
      set_size(segment.number, extent.generation, size->second);
  }
}

void SnapshotSpace::set_size(std::uint64_t segment_number, GenerationId id, std::uint64_t size) {
  const std::lock_guard lock(mutex_);
  total_size_ += size - std::exchange(sizes_[segment_number][id], size);
}

void SnapshotSpace::handle_compaction(std::uint64_t segment_number, const Sizes& open_sizes) {
  const std::lock_guard lock(mutex_);
  const auto sizes = sizes_.find(segment_number);
  if (sizes == sizes_.end()) return;
  std::erase_if(sizes->second, [&](const auto& entry) {
    const bool is_freed = !open_sizes.contains(entry.first);
    if (is_freed) total_size_ -= entry.second;
    return is_freed;
  });
  if (sizes->second.empty()) sizes_.erase(sizes);
}

SnapshotSpace::Sizes SnapshotSpace::get_sizes(std::uint64_t segment_number) const {
  const std::lock_guard lock(mutex_);
  const auto sizes = sizes_.find(segment_number);
  return sizes == sizes_.end() ? Sizes{} : sizes->second;
}

}  // namespace hst::storage
