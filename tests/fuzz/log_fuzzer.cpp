// Checksums stop random bytes early, so the input is used twice: as a batch body whose checksum has passed,
// and as a list of edits to a valid log.

#include "base/check.h"
#include "sim/disk/memory_disk.h"
#include "storage/migration/segment_format.h"

namespace hst {
namespace {

const DeliveryLogConfig kConfig{.segment_size = 4096};
constexpr ConnectionId kConnection{7};
constexpr Epoch kEpoch{1};
constexpr std::uint64_t kRecordCount = 6;

Bytes make_payload(std::uint64_t offset) { return Bytes(150 * offset, static_cast<std::uint8_t>(offset)); }

void decode_records(ByteView body) {
  for (ByteView rest = body; const auto record = storage::segments::decode_batch_record(rest); body = rest) {
    HST_CHECK(record->payload.size() + rest.size() < body.size(), "payload_size={} exceeds body_size={}",
              record->payload.size(), body.size());
  }
}

struct Edit {
  std::uint8_t file_index;
  std::uint8_t kind;
  std::uint16_t offset;
  std::uint16_t operand;
};

// Overwrites a byte, overwrites a sector with another one, or truncates the file.
void apply_edit(sim::MemoryDisk::Snapshot& files, const Edit& edit) {
  Bytes& bytes = std::next(files.begin(), edit.file_index % files.size())->second.bytes;
  const std::size_t sector_count = bytes.size() / storage::kSectorSize;
  if (sector_count == 0) return;
  const auto get_sector = [&](std::size_t index) {
    return &bytes[index % sector_count * storage::kSectorSize];
  };
  if (edit.kind % 3 == 0) {
    bytes[edit.offset % bytes.size()] = edit.operand;
  } else if (edit.kind % 3 == 1) {
    std::memmove(get_sector(edit.offset), get_sector(edit.operand), storage::kSectorSize);
  } else {
    bytes.resize(edit.offset % bytes.size());
  }
}

// Recovery may lose records and answer kUnknown, but must return no wrong record or offset.
void recover_edited_log(ByteView edits) {
  sim::MemoryDisk disk(1);
  std::optional<DeliveryLog> log(std::in_place, disk, kConfig);
  const OwnershipId ownership{kConnection, kEpoch, log->get_incarnation()};
  const std::uint64_t first_position = log->poll_committed_position();
  for (std::uint64_t offset = 0; offset < kRecordCount; ++offset) {
    log->append_record(
        {kConnection, kEpoch, StreamOffset{offset}, StreamOffset{offset + 1}, make_payload(offset)});
    log->flush_records();
  }
  const DeliveryStore::ObservedPositions positions{first_position, log->poll_committed_position()};
  log.reset();

  sim::MemoryDisk::Snapshot files = disk.take_snapshot();
  for (; edits.size() >= sizeof(Edit); edits = edits.subspan(sizeof(Edit))) {
    apply_edit(files, storage::load_value<Edit>(edits));
  }
  disk.restore_snapshot(files, sim::MemoryDisk::RestoreMode::kBlockLevel);
  replay_delivery_log(disk, [](const ReplayedRecord& record) {
    const std::uint64_t offset = record.begin_offset.get_value();
    HST_CHECK(offset < kRecordCount && to_text(record.payload) == to_text(make_payload(offset)),
              "replay returned a modified record at offset={}", offset);
  });
  const DeliveryAnswer answer = log.emplace(disk, kConfig).find_delivery(ownership, positions);
  HST_CHECK(answer.state == DeliveryState::kUnknown || answer.end_offset == StreamOffset{kRecordCount},
            "the recovered log answers end_offset={}, expected {}", answer.end_offset.get_value(),
            kRecordCount);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  decode_records({data, size});
  recover_edited_log({data, size});
  return 0;
}

}  // namespace hst
