#include "storage/compacted_segment.h"

#include "storage/records.h"

namespace hst::storage {
namespace {

// No record has this type.
constexpr std::uint8_t kRemovedRecord = 0xff;

bool serves_only_resume(const Record& record) {
  const auto* ownership = std::get_if<OwnershipRecord>(&record);
  return ownership != nullptr && (std::holds_alternative<OutputRecord>(ownership->details) ||
                                  std::holds_alternative<StateRecord>(ownership->details));
}

// Moves the first record of `data` to `output`, or all of `data` if this release cannot decode that record.
// Returns false, and leaves `output` unchanged, if `is_removed` selects the record.
bool move_record(ByteView& data, Bytes& output, bool (*is_removed)(const Record&)) {
  const ByteView start = data;
  const std::optional<Record> record = decode_record(data);
  if (!record) data = data.last(0);
  if (record && is_removed(*record)) return false;
  output.insert(output.end(), start.begin(), data.begin());
  return true;
}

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

void remove_resume_data(Entry& entry) {
  if (entry.kind == kSnapshotEntryKind) entry.data.clear();
  if (entry.kind != kRecordsEntryKind) return;
  Bytes output;
  output.reserve(entry.data.size());
  std::size_t kept_size = 0;
  for (ByteView data = entry.data; !data.empty();) {
    if (move_record(data, output, serves_only_resume)) {
      kept_size = output.size();
    } else {
      output.push_back(kRemovedRecord);
    }
  }
  output.resize(kept_size);
  entry.data = std::move(output);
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
      move_record(data, output, [](const Record&) { return false; });
    }
  }
  entry.data = std::move(output);
}

}  // namespace hst::storage
