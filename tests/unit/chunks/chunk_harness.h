#pragma once

#include <gtest/gtest.h>

#include "sim/disk/memory_disk.h"
#include "storage/chunks/chunk_reader.h"
#include "storage/chunks/chunk_store.h"
#include "wire/message_buffer.h"

namespace hst::storage {

inline constexpr GenerationId kGeneration{Incarnation{7}, 1};
inline constexpr Incarnation kLog = kGeneration.log;

// One order, between a reply and a change of state.
inline Entry make_order_entry(std::uint64_t index, std::size_t order_size = 100) {
  Entry entry{.term = 1, .position = index, .time = SystemTime{Duration{index}}};
  const Bytes order(order_size, static_cast<std::uint8_t>(index));
  const ConnectionId connection{index + 1};
  encode_record(OwnershipRecord{connection, Epoch{1}, OutputRecord{.data = to_bytes("the reply")}},
                entry.data);
  encode_record(DeliveryRecord{connection, Epoch{1}, {}, StreamOffset{order_size}, order}, entry.data);
  encode_record(OwnershipRecord{connection, Epoch{1}, StateRecord{.data = to_bytes("the state")}},
                entry.data);
  return entry;
}

// Every tenth entry is a mark.
inline Entry make_log_entry(std::uint64_t index, std::size_t order_size = 100) {
  if (index % 10 != 9) return make_order_entry(index, order_size);
  Entry entry{.term = 1, .position = index - 1, .kind = kCommandEntryKind};
  core::append_tagged_message(entry.data, MarkCommand{});
  return entry;
}

inline ChunkWriter make_chunk(IndexRange range, std::size_t order_size = 100) {
  ChunkWriter writer(kGeneration, "owner", range.begin);
  for (std::uint64_t index = range.begin; index < range.end; ++index)
    writer.append_entry(view_entry(make_log_entry(index, order_size)));
  writer.finish_chunk();
  return writer;
}

inline Bytes join_file_parts(const ChunkWriter& writer) {
  Bytes file;
  for (const ByteView part : writer.list_file_parts()) file.insert(file.end(), part.begin(), part.end());
  return file;
}

inline void expect_log_entries(const ChunkEntries& entries, std::size_t order_size = 100) {
  Bytes expected_data;
  for (std::uint64_t index = entries.range.begin; index < entries.range.end; ++index)
    encode_chunk_entry(view_entry(make_log_entry(index, order_size)), expected_data);
  EXPECT_TRUE(entries.data == expected_data) << "from index " << entries.range.begin;
}

}  // namespace hst::storage
