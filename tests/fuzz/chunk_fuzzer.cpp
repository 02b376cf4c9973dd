// The input is a chunk's file, a chunk's header whose hash has passed, a file name, and an entry's records.
#include "storage/chunks/chunk_catalog.h"
#include "storage/chunks/chunk_reader.h"
#include "storage/chunks/chunk_writer.h"
#include "storage/encoding.h"

namespace hst::storage {
namespace {

std::vector<std::uint64_t> list_delivery_indexes(const EntryView& entry) {
  std::vector<std::uint64_t> indexes;
  visit_entry_records(entry, [&](std::uint64_t record_index, const Record& record) {
    if (std::holds_alternative<DeliveryRecord>(record)) indexes.push_back(record_index);
  });
  return indexes;
}

void read_chunk(ByteView file) {
  const std::optional<ChunkReader> reader = ChunkReader::open_bytes(file);
  if (!reader) return;
  std::ignore = reader->is_intact();
  for (const std::uint64_t index : {reader->get_info().range.begin, reader->get_info().range.end - 1}) {
    reader->read_entries(index).visit_entries([](std::uint64_t, const EntryView& entry) {
      list_delivery_indexes(entry);
      return true;
    });
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const ByteView input{data, size};
  read_chunk(input);
  const ChunkPrefix prefix{.header_size = static_cast<std::uint32_t>(size), .hash = compute_checksum(input)};
  Bytes file(sizeof prefix + size);
  std::memcpy(file.data(), &prefix, sizeof prefix);
  std::ranges::copy(input, file.begin() + sizeof prefix);
  read_chunk(file);
  parse_chunk_files({std::string(to_text(input))});

  const EntryView entry{.data = input};
  ChunkWriter writer({}, {}, 0);
  writer.append_entry(entry);
  writer.read_entries(0).visit_entries([&](std::uint64_t, const EntryView& stored) {
    HST_CHECK(list_delivery_indexes(stored) == list_delivery_indexes(entry),
              "a chunk has changed the deliveries of an entry of size={}", size);
    return true;
  });
  return 0;
}

}  // namespace hst::storage
