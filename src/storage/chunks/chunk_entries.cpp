#include "storage/chunks/chunk_entries.h"

#include "wire/message_buffer.h"

namespace hst::storage {
namespace {

// The stored kind of an unconfirmed entry has this bit.
constexpr std::uint8_t kUnconfirmedKindBit = 0x40;

struct StoredEntry {
  std::uint8_t kind = 0;
  std::uint64_t position = 0;
  SystemTime time;
  ByteView data;
  HST_WIRE_FIELDS(kind, position, time, data)
};

void append_removed_records(std::size_t count, Bytes& output) {
  for (std::size_t run_length = 0; count > 0; count -= run_length) {
    run_length = std::min<std::size_t>(count, UINT8_MAX - kRemovedRecordsBase);
    output.push_back(static_cast<std::uint8_t>(kRemovedRecordsBase + run_length));
  }
}

void append_history_records(ByteView records, Bytes& output) {
  std::size_t removed_count = 0;
  while (!records.empty()) {
    const ByteView start = records;
    const std::optional<Record> record = decode_record(records);
    // What this release cannot decode may be orders, so it stays.
    if (!record) records = records.last(0);
    const auto* ownership = record ? std::get_if<OwnershipRecord>(&*record) : nullptr;
    const OwnershipRecord::Details* details = ownership ? &ownership->details : nullptr;
    if (std::get_if<OutputRecord>(details) || std::get_if<StateRecord>(details)) {
      ++removed_count;
      continue;
    }
    append_removed_records(std::exchange(removed_count, 0), output);
    if (const auto* activation = std::get_if<ActivationRecord>(details)) {
      encode_record(OwnershipRecord{ownership->connection, ownership->epoch,
                                    ActivationRecord{activation->begin_offset, activation->predecessor}},
                    output);
    } else {
      output.insert(output.end(), start.begin(), records.begin());
    }
  }
}

}  // namespace

void encode_chunk_entry(const EntryView& entry, Bytes& output) {
  StoredEntry stored{
      static_cast<std::uint8_t>(entry.kind | (entry.is_unconfirmed() ? kUnconfirmedKindBit : 0)),
      entry.position, entry.time, entry.kind == kSnapshotEntryKind ? ByteView() : entry.data};
  Bytes records;
  if (entry.kind == kRecordsEntryKind) {
    records.reserve(entry.data.size());
    append_history_records(entry.data, records);
    stored.data = records;
  }
  core::append_values(output, stored);
}

std::optional<EntryView> decode_chunk_entry(ByteView& input) {
  core::Reader reader(input);
  StoredEntry stored;
  reader.read(stored);
  if (!reader.is_valid()) return std::nullopt;
  input = reader.get_remainder();
  return EntryView{(stored.kind & kUnconfirmedKindBit) != 0 ? kUnconfirmedTermBit : 0, stored.position,
                   static_cast<std::uint8_t>(stored.kind & ~kUnconfirmedKindBit), stored.data, stored.time};
}

void ChunkEntries::append_block(ByteView block, IndexRange block_range) {
  for (std::uint64_t index = block_range.begin; index < range.end; ++index) {
    if (!decode_chunk_entry(block)) return;
  }
  data.insert(data.end(), block.begin(), block.end());
  range.end = block_range.end;
}

}  // namespace hst::storage
