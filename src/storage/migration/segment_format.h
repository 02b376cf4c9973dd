// The on-disk structures of docs/internals/migration.md, "Format of segments".
#pragma once

#include <algorithm>
#include <optional>

#include "hst/delivery_log.h"
#include "storage/encoding.h"
#include "wire/message_buffer.h"

namespace hst::storage::segments {

// Version 2 adds the batch kinds of replicated logs, and version 3 the block size and compaction.
inline constexpr std::uint64_t kFormatVersion = 3;
// The first and the last sector of a segment each hold a copy of its header.
inline constexpr std::size_t kSegmentOverhead = 2 * kSectorSize;

struct SegmentHeader {
  std::uint64_t checksum = 0;  // Of the rest of the sector.
  std::array<char, 8> magic = {'H', 'S', 'T', '-', 'D', 'L', 'O', 'G'};
  std::uint64_t version = kFormatVersion;
  std::uint64_t number = 0;
  std::uint64_t size = 0;
  Incarnation incarnation;
  // Random. It seeds the checksums and the filler, so that no payload can imitate a batch or a filler sector.
  std::uint64_t salt = 0;
  FileIdentity identity;
  // Every batch starts on a multiple of it, and the header copies have their own blocks.
  std::uint64_t block_size = kSectorSize;
  // Both are zero unless the segment is compacted.
  std::uint64_t table_offset = 0;
  SystemTime last_write_time;

  bool is_compacted() const { return table_offset != 0; }
  std::uint64_t get_first_batch_offset() const { return std::max<std::uint64_t>(block_size, kSectorSize); }
};
static_assert(sizeof(SegmentHeader) == 96);

enum class BatchKind : std::uint32_t {
  kIncarnationStart = 1,  // The body is one Predecessor.
  kRecords = 2,
  kSegmentEnd = 3,  // The incarnation continues in the next segment, which is already durable.
  kIncarnationEnd = 4,
  kReplicatedStart = 5,  // One Predecessor, and then the items of a checkpoint.
  kItems = 6,
  // Only in a compacted segment.
  kEntries = 7,
  kTable = 8,  // One SegmentTable.
};

constexpr bool is_incarnation_start(BatchKind kind) {
  return kind == BatchKind::kIncarnationStart || kind == BatchKind::kReplicatedStart;
}
constexpr bool has_items(BatchKind kind) {
  return kind == BatchKind::kReplicatedStart || kind == BatchKind::kItems;
}

// A batch is one write and one sync. It starts on a block boundary and is padded with zeros to the next, so
// no commit writes to a block that holds an earlier one.
struct BatchHeader {
  std::uint64_t checksum = 0;  // Of the rest of the header.
  std::uint64_t body_checksum = 0;
  // The number of earlier batches in the incarnation. kSegmentEnd does not count, so a record's position is
  // known before its commit decides whether to rotate.
  std::uint64_t position = 0;
  SystemTime time;
  std::uint32_t body_size = 0;
  BatchKind kind = BatchKind::kRecords;
};
static_assert(sizeof(BatchHeader) == 40);

// What recovery concluded about the newest incarnation that it found.
struct Predecessor {
  Incarnation incarnation;         // Zero if there was none.
  std::uint64_t end_position = 0;  // Zero if acknowledged batches may be missing.
};
static_assert(sizeof(Predecessor) == 16);

constexpr std::uint64_t get_batch_size(const SegmentHeader& segment, const BatchHeader& header) {
  return round_up(sizeof(BatchHeader) + header.body_size, segment.block_size);
}

std::string get_segment_name(std::uint64_t number);
// In ascending order. Other files are ignored.
std::vector<std::uint64_t> parse_segment_numbers(const std::vector<std::string>& names);

// The sector of a copy of `header`.
Bytes encode_segment_header(const SegmentHeader& header);
// Accepts any version: the first three fields and the checksum rule never change.
std::optional<SegmentHeader> decode_segment_header(ByteView sector);
// Whether `sector`, which is at `offset`, has never been overwritten.
bool is_filler(ByteView sector, std::uint64_t salt, std::uint64_t offset);

std::optional<BatchHeader> decode_batch_header(ByteView sector, std::uint64_t salt, std::uint64_t offset);
bool is_body_valid(const BatchHeader& header, ByteView body);
// Removes the first record from `body`. Empty if `body` does not start with a whole record.
std::optional<DeliveryRecord> decode_batch_record(ByteView& body);

}  // namespace hst::storage::segments
