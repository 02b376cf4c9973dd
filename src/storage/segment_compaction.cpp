#include "storage/segment_compaction.h"

#include <fmt/core.h>

namespace hst::storage {
namespace {

bool is_segment_intact(const LogFile& file, const SegmentHeader& header) {
  BatchReader reader(file, header, header.get_first_batch_offset());
  while (const std::optional<Batch> batch = reader.read_batch()) {
    if (batch->header.kind == BatchKind::kSegmentEnd) return true;
  }
  return false;
}

}  // namespace

SegmentCompaction::SegmentCompaction(LogFileSystem& file_system, const Catalog& catalog,
                                     const SegmentSummary& segment, std::uint64_t end_position)
    : end_position_(end_position),
      source_(file_system.open_file(get_segment_name(segment.number))),
      header_{.number = segment.number},
      entry_reader_(file_system),
      chunk_(kSectorSize) {
  const auto source_header = source_ ? read_segment_header(*source_, segment.number) : std::nullopt;
  if (!source_header) throw_damage_error();
  BatchReader reader(*source_, *source_header, source_header->get_first_batch_offset());
  const std::optional<Batch> first_batch = reader.read_batch();
  if (!first_batch) throw_damage_error();

  output_ = file_system.create_file(kFileName);
  header_ = *source_header;
  header_.version = kFormatVersion;
  header_.identity = output_->get_status().identity;
  header_.block_size = 1;
  header_.last_write_time = segment.last_write_time;
  position_ = first_batch->header.position;
  if (!has_items(first_batch->header.kind)) {
    batch_reader_.emplace(*source_, *source_header, first_batch->offset);
    return;
  }
  // The output has only the catalog's entries. After damage, the source may have others that are readable.
  extents_ = catalog.list_segment_extents(segment.number);
  if (extents_.has_discarded_entries || !is_segment_intact(*source_, *source_header)) throw_damage_error();
  append_checkpoint(*first_batch);
  std::ranges::reverse(extents_.closed);
  std::ranges::reverse(extents_.open);
}

bool SegmentCompaction::write_chunk() {
  const bool is_complete = batch_reader_ ? append_record_batches() : append_entries();
  if (is_complete) append_end();
  output_->write_at(written_size_, chunk_);
  written_size_ += chunk_.size();
  if (is_complete) output_->write_at(0, ByteView(chunk_).last(kSectorSize));
  chunk_.clear();
  output_->sync_data();
  output_->drop_cache();
  return is_complete;
}

bool SegmentCompaction::append_entries() {
  const bool is_open = extents_.closed.empty();
  std::vector<Extent>& extents = is_open ? extents_.open : extents_.closed;
  if (extents.empty()) return true;
  std::vector<Entry> entries = entry_reader_.read_entries(extents.back());
  if (entries.empty()) throw_damage_error();
  Bytes body;
  for (Entry& entry : entries) {
    if (!is_open) remove_resume_data(entry);
    core::append_values(body, entry);
  }

  Extent& written = (is_open ? table_.open_extents : table_.closed_extents).emplace_back(extents.back());
  written.range.end = written.range.begin + entries.size();
  written.location = get_location();
  if (is_open) open_sizes_[written.generation] += body.size();
  append_batch(BatchKind::kEntries, body);
  extents.back().range.begin = written.range.end;
  if (written.range.end == extents.back().range.end) extents.pop_back();
  return false;
}

bool SegmentCompaction::append_record_batches() {
  Extent extent{.generation = {header_.incarnation}, .range = {position_}, .location = get_location()};
  for (; position_ < end_position_ && chunk_.size() < EntryReader::kMaxResultSize; ++position_) {
    const std::optional<Batch> batch = batch_reader_->read_batch();
    if (!batch || batch->header.position != position_) throw_damage_error();
    append_batch(batch->header, batch->body);
  }
  extent.range.end = position_;
  table_.closed_extents.push_back(extent);
  return position_ >= end_position_;
}

// The items from the first entry on are not needed: the next segment's checkpoint has their effect.
void SegmentCompaction::append_checkpoint(const Batch& first_batch) {
  std::uint64_t size = first_batch.body.size();
  visit_items(first_batch, [&](const Item& item, std::uint64_t item_offset) {
    if (std::holds_alternative<EntryItem>(item)) size = std::min(size, item_offset);
  });
  append_batch(first_batch.header, first_batch.body.first(size));
}

void SegmentCompaction::append_batch(BatchKind kind, ByteView body) {
  append_batch({.position = end_position_, .time = header_.last_write_time, .kind = kind}, body);
}

void SegmentCompaction::append_batch(const BatchHeader& header, ByteView body) {
  BatchBuffer buffer;
  buffer.append_bytes(body);
  const ByteView bytes = buffer.encode_batch(header, header_, get_location().batch_offset);
  chunk_.insert(chunk_.end(), bytes.begin(), bytes.end());
}

void SegmentCompaction::append_end() {
  header_.table_offset = get_location().batch_offset;
  Bytes body;
  core::append_values(body, table_);
  append_batch(BatchKind::kTable, body);
  append_batch(BatchKind::kSegmentEnd, {});
  header_.size = round_up(get_location().batch_offset, kSectorSize) + kSectorSize;
  chunk_.resize(header_.size - written_size_);
  encode_new_segment(header_, 0, MutableByteView(chunk_).last(kSectorSize));
}

void SegmentCompaction::throw_damage_error() const {
  throw DamagedSegmentError(
      fmt::format("delivery log: {} is damaged or missing", get_segment_name(header_.number)));
}

}  // namespace hst::storage
