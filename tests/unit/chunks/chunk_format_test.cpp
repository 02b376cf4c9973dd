#include "tests/unit/chunks/chunk_harness.h"

namespace hst::storage {
namespace {

std::vector<std::pair<std::uint64_t, Bytes>> list_stored_records(const Entry& entry) {
  Bytes data;
  encode_chunk_entry(view_entry(entry), data);
  ByteView rest = data;
  std::vector<std::pair<std::uint64_t, Bytes>> records;
  visit_entry_records(
      decode_chunk_entry(rest).value(), [&](std::uint64_t record_index, const Record& record) {
        Bytes& encoded = records.emplace_back(record_index, Bytes()).second;
        std::visit([&](const auto& alternative) { encode_record(alternative, encoded); }, record);
      });
  return records;
}

TEST(ChunkFormatTest, RecordsKeepTheirIndexesWithoutResumeData) {
  Entry entry;
  ActivationRecord activation{StreamOffset{5}, {Incarnation{3}, 4}};
  Bytes expected_activation;
  encode_record(OwnershipRecord{ConnectionId{1}, Epoch{2}, activation}, expected_activation);
  activation.resume_secret_hash = Secret{1, 2, 3};
  encode_record(OwnershipRecord{ConnectionId{1}, Epoch{2}, activation}, entry.data);
  for (int count = 0; count < 300; ++count)
    encode_record(OwnershipRecord{.details = StateRecord{}}, entry.data);
  Bytes delivery;
  encode_record(DeliveryRecord{ConnectionId{1}, Epoch{2}, {}, StreamOffset{5}, to_bytes("order")}, delivery);
  entry.data.insert(entry.data.end(), delivery.begin(), delivery.end());

  const std::vector<std::pair<std::uint64_t, Bytes>> expected{{0, expected_activation}, {301, delivery}};
  EXPECT_EQ(list_stored_records(entry), expected);
}

TEST(ChunkFormatTest, EntryKeepsItsUnconfirmedBitAndLosesItsSnapshot) {
  const Entry entry{5 | kUnconfirmedTermBit, 9, kSnapshotEntryKind, Bytes(50, 1), SystemTime{Duration{77}}};
  Bytes data;
  encode_chunk_entry(view_entry(entry), data);
  ByteView rest = data;
  const EntryView stored = decode_chunk_entry(rest).value();
  EXPECT_TRUE(stored.is_unconfirmed());
  EXPECT_EQ(std::tie(stored.position, stored.kind, stored.time),
            std::tie(entry.position, entry.kind, entry.time));
  EXPECT_TRUE(stored.data.empty());
}

// Holders of different releases must write the same bytes. A change needs a new kChunkFormat.
TEST(ChunkFormatTest, BytesDoNotChange) {
  EXPECT_EQ(format_chunk_name(make_chunk({0, 10}).get_info()),
            "chunk-0000000000000007-0000000000000000-a-1-8-8-46e-117848808f6b34a3");
}

TEST(ChunkFormatTest, NameEncodesTheChunk) {
  const ChunkInfo chunk = make_chunk({20, 30}).get_info();
  const std::string name = format_chunk_name(chunk);
  EXPECT_EQ(parse_chunk_name(name), chunk);
  for (std::size_t size = 0; size < name.size(); ++size) EXPECT_FALSE(parse_chunk_name(name.substr(0, size)));
  EXPECT_FALSE(parse_chunk_name(name + ".duplicate"));
}

TEST(ChunkFormatTest, ReadStartsAtAnyIndex) {
  constexpr std::size_t kOrderSize = 20'000;
  const ChunkWriter writer = make_chunk({100, 150}, kOrderSize);
  const Bytes file = join_file_parts(writer);
  const ChunkReader reader = ChunkReader::open_bytes(file).value();
  EXPECT_EQ(reader.get_info(), writer.get_info());
  for (std::uint64_t index = 99; index <= 150; ++index) {
    for (const ChunkEntries& entries : {reader.read_entries(index), writer.read_entries(index)}) {
      EXPECT_EQ(entries.range.begin, index);
      EXPECT_EQ(entries.is_empty(), index == 99 || index == 150);
      EXPECT_LT(entries.data.size(), kChunkReadSize + kChunkBlockSize + 2 * kOrderSize);
      expect_log_entries(entries, kOrderSize);
    }
  }
}

TEST(ChunkFormatTest, DetectsEveryFlippedBitAndWrongSize) {
  const Bytes intact_file = join_file_parts(make_chunk({0, 3}, 10));
  const auto is_intact = [](const Bytes& file) {
    const std::optional<ChunkReader> reader = ChunkReader::open_bytes(file);
    return reader && reader->is_intact();
  };
  ASSERT_TRUE(is_intact(intact_file));
  for (std::size_t bit = 0; bit < 8 * intact_file.size(); ++bit) {
    Bytes file = intact_file;
    file[bit / 8] ^= 1U << (bit % 8);
    EXPECT_FALSE(is_intact(file)) << "bit " << bit;
  }
  for (std::size_t size = 0; size < intact_file.size() + 3; ++size) {
    Bytes file = intact_file;
    file.resize(size);
    EXPECT_EQ(is_intact(file), size == intact_file.size()) << "size " << size;
  }
}

TEST(ChunkCatalogTest, FindsEntriesAmongOverlappingChunks) {
  ChunkCatalog catalog;
  const ChunkInfo outer{kLog, {0, 100}};
  const ChunkInfo inner{kLog, {40, 50}};
  const ChunkInfo later{kLog, {120, 130}};
  for (const ChunkInfo& chunk : {outer, inner, later}) EXPECT_TRUE(catalog.add_chunk(chunk));
  EXPECT_EQ(catalog.find_chunk(kLog, 10), outer);
  EXPECT_EQ(catalog.find_chunk(kLog, 100), std::nullopt);
  EXPECT_EQ(catalog.list_chunks(kLog, {45, 120}), (std::vector{inner, outer}));

  EXPECT_TRUE(catalog.remove_chunk(outer));
  for (std::uint64_t index = 0; index < 140; ++index)
    EXPECT_EQ(catalog.get_indexes(kLog).contains(index),
              inner.range.contains(index) || later.range.contains(index));
}

}  // namespace
}  // namespace hst::storage
