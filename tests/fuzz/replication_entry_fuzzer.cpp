// The input is used twice: as a snapshot entry, and as the records of an entry.
#include "ownership/ownership_table.h"
#include "storage/records.h"
#include "tests/fuzz/round_trip.h"

namespace hst::replication {
namespace {

std::optional<Bytes> transcode_record(ByteView input) {
  const std::optional<storage::Record> record = storage::decode_record(input);
  if (!record) return std::nullopt;
  Bytes encoding;
  std::visit([&](const auto& alternative) { storage::encode_record(alternative, encoding); }, *record);
  return encoding;
}

// The order of a snapshot's rows may change, but not its size.
OwnershipTable copy_through_snapshot(const OwnershipTable& table) {
  const Bytes snapshot = table.encode_snapshot();
  std::optional<OwnershipTable> copy = OwnershipTable::decode_snapshot(snapshot);
  HST_CHECK(copy && copy->encode_snapshot().size() == snapshot.size(),
            "a snapshot with size={} does not restore its table", snapshot.size());
  return std::move(*copy);
}

void check_records(ByteView records) {
  OwnershipTable table;
  table.apply_records(/*index=*/1, /*position=*/1, records);
  const OwnershipTable copy = copy_through_snapshot(table);
  while (const std::optional<storage::Record> record = storage::decode_record(records)) {
    const auto key =
        std::visit([](const auto& value) { return OwnershipKey{value.connection, value.epoch}; }, *record);
    const OwnershipRow* expected = table.find_row(key);
    if (expected == nullptr) continue;
    const OwnershipRow* actual = copy.find_row(key);
    HST_CHECK(
        actual != nullptr && actual->end_offset == expected->end_offset && !actual->state == !expected->state,
        "a snapshot changed the row of connection={}", key.connection.get_value());
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const ByteView input(data, size);
  if (const auto table = OwnershipTable::decode_snapshot(input)) copy_through_snapshot(*table);
  core::check_round_trip(input, transcode_record);
  check_records(input);
  return 0;
}

}  // namespace hst::replication
