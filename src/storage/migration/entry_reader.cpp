#include "storage/migration/entry_reader.h"

#include "storage/migration/compacted_segment.h"
#include "storage/records.h"

namespace hst::storage::segments {
namespace {

// One for each log that a consumer is reading. Without its hint a read repeats at most one segment.
constexpr std::size_t kMaxHintCount = 256;

Entry convert_unreplicated_batch(const Batch& batch) {
  Entry entry{.position = batch.header.position + 1, .time = batch.header.time};
  visit_records(batch, [&](const DeliveryRecord& record) { encode_record(record, entry.data); });
  return entry;
}

// The entries up to the first unreadable batch. `row` is from the segment's table.
std::vector<Entry> read_table_row(const LogFile& file, const SegmentHeader& header, const Extent& row) {
  std::vector<Entry> entries;
  for (BatchReader reader(file, header, row.location.batch_offset);
       entries.size() < row.range.end - row.range.begin;) {
    const std::optional<Batch> batch = reader.read_batch();
    if (!batch) break;
    if (batch->header.kind != BatchKind::kEntries) {
      entries.push_back(convert_unreplicated_batch(*batch));
      continue;
    }
    for (core::Reader body(batch->body); !body.get_remainder().empty();) {
      body.read(entries.emplace_back());
      if (!body.is_valid()) return {};
    }
  }
  return entries;
}

}  // namespace

std::vector<Entry> EntryReader::read_entries(const Extent& extent) {
  const Location start = find_start_location(extent);
  const auto file = file_system_.open_file(get_segment_name(start.segment_number));
  const auto header = file ? read_segment_header(*file, start.segment_number) : std::nullopt;
  if (!header) return {};
  if (header->is_compacted()) return read_compacted_entries(*file, *header, extent);

  std::vector<Entry> entries;
  std::size_t size = 0;
  Hint hint{extent.location, extent.range.begin, start};
  const auto is_complete = [&] { return hint.index == extent.range.end || size >= kMaxResultSize; };
  const auto add_entry = [&](Entry entry, Location location) {
    size += sizeof(Entry) + entry.data.size();
    entries.push_back(std::move(entry));
    ++hint.index;
    hint.location = location;
  };
  for (BatchReader reader(*file, *header, start.batch_offset); !is_complete();) {
    const std::optional<Batch> batch = reader.read_batch();
    if (!batch) break;
    if (has_items(batch->header.kind)) {
      visit_items(*batch, [&](const Item& item, std::uint64_t item_offset) {
        const Location location{start.segment_number, batch->offset, item_offset};
        const auto* candidate = std::get_if<EntryItem>(&item);
        if (candidate && location >= start && !is_complete() && candidate->index == hint.index &&
            candidate->generation == extent.generation && candidate->is_copy == extent.is_copy) {
          add_entry(copy_entry(candidate->entry), location);
        }
      });
    } else if (header->incarnation == extent.generation.log && batch->header.position == hint.index) {
      add_entry(convert_unreplicated_batch(*batch), {start.segment_number, batch->offset});
    }
  }
  hints_.push_front(hint);
  if (hints_.size() > kMaxHintCount) hints_.pop_back();
  return entries;
}

std::vector<Entry> EntryReader::read_compacted_entries(const LogFile& file, const SegmentHeader& header,
                                                       const Extent& extent) const {
  const SegmentTable table = read_segment_table(file, header).value_or(SegmentTable{});
  const auto find_row = [&](const std::vector<Extent>& rows) {
    const auto row = std::ranges::find_if(rows, [&](const Extent& candidate) {
      return candidate.generation == extent.generation && candidate.is_copy == extent.is_copy &&
             candidate.range.contains(extent.range.begin);
    });
    return row == rows.end() ? nullptr : &*row;
  };
  const Extent* whole_row = find_row(table.open_extents);
  const Extent* row =
      whole_row != nullptr || requires_resume_data_ ? whole_row : find_row(table.closed_extents);
  if (row == nullptr) return {};

  std::vector<Entry> entries = read_table_row(file, header, *row);
  entries.resize(std::min<std::uint64_t>(entries.size(), extent.range.end - row->range.begin));
  entries.erase(entries.begin(),
                entries.begin() + std::min(std::ssize(entries), static_cast<std::ptrdiff_t>(
                                                                    extent.range.begin - row->range.begin)));
  if (whole_row == nullptr) std::ranges::for_each(entries, restore_record_indexes);
  return entries;
}

Location EntryReader::find_start_location(const Extent& extent) const {
  Location location = extent.location;
  for (const Hint& hint : hints_) {
    if (hint.extent_location == extent.location && hint.index <= extent.range.begin)
      location = std::max(location, hint.location);
  }
  return location;
}

}  // namespace hst::storage::segments
