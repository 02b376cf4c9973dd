#include "storage/migration/compacted_segment.h"

#include "storage/records.h"

namespace hst::storage::segments {
namespace {

// No record has this type.
constexpr std::uint8_t kRemovedRecord = 0xff;

}  // namespace

std::optional<SegmentTable> decode_segment_table(const Batch& batch) {
  if (batch.header.kind != BatchKind::kTable) return std::nullopt;
  SegmentTable table;
  core::Reader reader(batch.body);
  reader.read(table);
  return reader.is_valid() ? std::optional(std::move(table)) : std::nullopt;
}

std::optional<SegmentTable> read_segment_table(const LogFile& file, const SegmentHeader& header) {
  BatchReader reader(file, header, header.table_offset);
  const std::optional<Batch> batch = reader.read_batch();
  return batch ? decode_segment_table(*batch) : std::nullopt;
}

void restore_record_indexes(Entry& entry) {
  if (entry.kind != kRecordsEntryKind) return;
  Bytes output;
  output.reserve(entry.data.size());
  for (ByteView data = entry.data; !data.empty();) {
    if (data.front() == kRemovedRecord) {
      encode_record(OwnershipRecord{.details = StateRecord{}}, output);
      data = data.subspan(1);
    } else {
      const ByteView start = data;
      if (!decode_record(data)) data = data.last(0);
      output.insert(output.end(), start.begin(), data.begin());
    }
  }
  entry.data = std::move(output);
}

}  // namespace hst::storage::segments
