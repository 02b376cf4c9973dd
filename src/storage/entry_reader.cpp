#include "storage/entry_reader.h"

#include "storage/records.h"

namespace hst::storage {
namespace {

// One for each log that a consumer is reading. Without its hint a read repeats at most one segment.
constexpr std::size_t kMaxHintCount = 256;

Entry convert_unreplicated_batch(const Batch& batch) {
  Entry entry{.position = batch.header.position + 1, .time = batch.header.time};
  visit_records(batch, [&](const DeliveryRecord& record) { encode_record(record, entry.data); });
  return entry;
}

}  // namespace

std::vector<Entry> EntryReader::read_entries(const Extent& extent) {
  const Location start = find_start_location(extent);
  const auto file = file_system_.open_file(get_segment_name(start.segment_number));
  const auto header = file ? read_segment_header(*file, start.segment_number) : std::nullopt;
  if (!header) return {};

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

Location EntryReader::find_start_location(const Extent& extent) const {
  Location location = extent.location;
  for (const Hint& hint : hints_) {
    if (hint.extent_location == extent.location && hint.index <= extent.range.begin)
      location = std::max(location, hint.location);
  }
  return location;
}

}  // namespace hst::storage
