// The input is used as a snapshot, as a pass and as the records of an entry.
#include "ownership/snapshot_reader.h"
#include "ownership/table_pass.h"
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

// The order of a pass's rows may change, but not its size.
OwnershipTable copy_through_pass(OwnershipTable& table) {
  const Bytes pass = encode_pass(table);
  std::optional<OwnershipTable> copy = decode_pass({&pass, 1});
  HST_CHECK(copy && encode_pass(*copy).size() == pass.size(),
            "a pass with size={} does not restore its table", pass.size());
  return std::move(*copy);
}

void check_pass(const Bytes& pass) {
  if (std::optional<OwnershipTable> table = decode_pass({&pass, 1})) copy_through_pass(*table);
}

void check_records(ByteView records) {
  OwnershipTable table({.index = 1});
  table.apply_entry({.position = 1, .data = records});
  const OwnershipTable copy = copy_through_pass(table);
  while (const std::optional<storage::Record> record = storage::decode_record(records)) {
    const auto key =
        std::visit([](const auto& value) { return OwnershipKey{value.connection, value.epoch}; }, *record);
    const OwnershipRow* expected = table.find_row(key);
    if (expected == nullptr) continue;
    const OwnershipRow* actual = copy.find_row(key);
    HST_CHECK(
        actual != nullptr && actual->end_offset == expected->end_offset && !actual->state == !expected->state,
        "a pass changed the row of connection={}", key.connection.get_value());
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const ByteView input(data, size);
  if (const std::optional<Bytes> pass = convert_snapshot_to_pass(input, /*index=*/1)) check_pass(*pass);
  check_pass({input.begin(), input.end()});
  core::check_round_trip(input, transcode_record);
  check_records(input);
  return 0;
}

}  // namespace hst::replication
