#include "storage/migration/segment_format.h"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>

namespace hst::storage::segments {
namespace {

struct RecordHeader {
  ConnectionId connection;
  Epoch epoch;
  StreamOffset begin_offset;
  StreamOffset end_offset;
  std::uint64_t payload_size = 0;
};
static_assert(sizeof(RecordHeader) == 40);

using FillerSector = std::array<std::uint64_t, kSectorSize / sizeof(std::uint64_t)>;

// It depends on `offset`, so neither a zeroed nor a misdirected sector looks unwritten.
FillerSector make_filler(std::uint64_t salt, std::uint64_t offset) {
  FillerSector filler;
  filler.fill((salt + offset) | 1);
  return filler;
}

// Both headers start with the checksum of their remaining bytes.
std::uint64_t compute_header_checksum(ByteView header, std::uint64_t seed = 0) {
  return compute_checksum(header.subspan(sizeof(std::uint64_t)), seed);
}

}  // namespace

std::string get_segment_name(std::uint64_t number) { return fmt::format("{:012}.segment", number); }

std::vector<std::uint64_t> parse_segment_numbers(const std::vector<std::string>& names) {
  std::vector<std::uint64_t> numbers;
  for (const std::string& name : names) {
    std::uint64_t number = 0;
    std::from_chars(name.data(), name.data() + name.size(), number);
    if (name == get_segment_name(number)) numbers.push_back(number);
  }
  std::ranges::sort(numbers);
  return numbers;
}

Bytes encode_segment_header(const SegmentHeader& header) {
  Bytes sector(kSectorSize);
  store_value(header, sector);
  store_value(compute_header_checksum(sector), sector);
  return sector;
}

std::optional<SegmentHeader> decode_segment_header(ByteView sector) {
  auto header = load_value<SegmentHeader>(sector);
  if (header.magic != SegmentHeader{}.magic || header.checksum != compute_header_checksum(sector)) return {};
  if (header.block_size == 0) header.block_size = kSectorSize;  // Before version 3.
  return header;
}

bool is_filler(ByteView sector, std::uint64_t salt, std::uint64_t offset) {
  return std::ranges::equal(sector, view_value(make_filler(salt, offset)));
}

std::optional<BatchHeader> decode_batch_header(ByteView sector, std::uint64_t salt, std::uint64_t offset) {
  const auto header = load_value<BatchHeader>(sector);
  if (header.checksum != compute_header_checksum(view_value(header), salt + offset)) return {};
  return header;
}

bool is_body_valid(const BatchHeader& header, ByteView body) {
  if (compute_checksum(body) != header.body_checksum) return false;
  switch (header.kind) {
    case BatchKind::kIncarnationStart:
      return body.size() == sizeof(Predecessor);
    case BatchKind::kRecords:
      while (!body.empty()) {
        if (!decode_batch_record(body)) return false;
      }
      return true;
    case BatchKind::kReplicatedStart:
      return body.size() >= sizeof(Predecessor);
    case BatchKind::kItems:
    case BatchKind::kEntries:
    case BatchKind::kTable:
      return true;
    case BatchKind::kSegmentEnd:
    case BatchKind::kIncarnationEnd:
      return body.empty();
  }
  return false;
}

std::optional<DeliveryRecord> decode_batch_record(ByteView& body) {
  if (body.size() < sizeof(RecordHeader)) return {};
  const auto header = load_value<RecordHeader>(body);
  if (header.payload_size > body.size() - sizeof(RecordHeader)) return {};
  const ByteView payload = body.subspan(sizeof(RecordHeader), header.payload_size);
  body = body.subspan(sizeof(RecordHeader) + payload.size());
  return DeliveryRecord{header.connection, header.epoch, header.begin_offset, header.end_offset, payload};
}

}  // namespace hst::storage::segments
