#include "storage/migration/segment_reader.h"

#include <fmt/core.h>

#include <algorithm>

#include "hst/error.h"

namespace hst::storage::segments {
namespace {

std::optional<SegmentHeader> find_header_copy(const LogFile& file) {
  const std::uint64_t file_size = file.get_status().size;
  std::array<std::uint8_t, kSectorSize> sector;
  if (file_size < kSectorSize) return {};
  for (const std::uint64_t offset : {std::uint64_t{0}, file_size - kSectorSize}) {
    if (read_pages(file, offset, sector) != kSectorSize) break;
    if (const auto header = decode_segment_header(sector)) return header;
  }
  return {};
}

// The sectors of one segment, without the trailing header copy.
struct SectorView {
  ByteView bytes;
  const SegmentHeader& segment;

  std::optional<BatchHeader> find_header(std::uint64_t offset) const {
    if (offset + sizeof(BatchHeader) > bytes.size()) return {};
    return decode_batch_header(bytes.subspan(offset), segment.salt, offset);
  }

  std::optional<Batch> find_batch(std::uint64_t offset) const {
    const auto header = find_header(offset);
    if (!header || get_batch_size(segment, *header) > bytes.size() - offset) return {};
    const ByteView body = bytes.subspan(offset + sizeof(BatchHeader), header->body_size);
    if (!is_body_valid(*header, body)) return {};
    return Batch{*header, offset, body};
  }

  std::uint64_t get_filler_size(std::uint64_t begin, std::uint64_t end) const {
    std::uint64_t size = 0;
    for (std::uint64_t offset = begin; offset < end; offset += kSectorSize) {
      if (is_filler(bytes.subspan(offset, kSectorSize), segment.salt, offset)) size += kSectorSize;
    }
    return size;
  }

  // A batch with a sector that is still filler was never synced, so it was never acknowledged. A batch starts
  // only after the previous one is synced, so nothing can follow a torn one.
  bool is_unwritten_or_torn(std::uint64_t offset) const {
    if (offset >= bytes.size()) return true;
    if (const auto header = find_header(offset)) {
      const std::uint64_t end = offset + get_batch_size(segment, *header);
      return end <= bytes.size() && get_filler_size(offset, end) > 0 &&
             get_filler_size(end, bytes.size()) == bytes.size() - end;
    }
    for (std::uint64_t later_offset = offset; later_offset < bytes.size();
         later_offset += segment.block_size) {
      if (find_header(later_offset)) return false;
    }
    return get_filler_size(offset, offset + kSectorSize) > 0;
  }
};

}  // namespace

std::optional<SegmentHeader> read_segment_header(const LogFile& file, std::uint64_t number) {
  const auto header = find_header_copy(file);
  if (!header) return {};
  if (header->version == 0 || header->version > kFormatVersion) {
    throw Error(
        ErrorKind::kStorage,
        fmt::format("delivery log: {} has format version {}, and this build reads versions 1 to {}; use the "
                    "release that wrote it",
                    get_segment_name(number), header->version, kFormatVersion));
  }
  if (header->number != number || header->size < kSegmentOverhead) return {};
  return header;
}

std::optional<Segment> read_segment(const LogFile& file, std::uint64_t number, Bytes& buffer) {
  const FileStatus status = file.get_status();
  const auto header = read_segment_header(file, number);
  if (!header) return {};

  buffer.resize(std::min(status.size, header->size - kSectorSize));
  const std::size_t read_size = read_pages(file, 0, buffer);
  const SectorView sectors{ByteView(buffer).first(read_size - read_size % kSectorSize), *header};

  Segment segment{.header = *header, .status = status};
  std::uint64_t tail_offset = header->get_first_batch_offset();
  for (std::uint64_t offset = tail_offset; offset < sectors.bytes.size();) {
    if (const auto batch = sectors.find_batch(offset)) {
      segment.has_gap = segment.has_gap || offset != tail_offset;
      segment.batches.push_back(*batch);
      segment.last_write_time = batch->header.time;
      offset += get_batch_size(*header, batch->header);
      tail_offset = offset;
    } else {
      offset += header->block_size;
    }
  }
  if (const auto torn_header = sectors.find_header(tail_offset)) segment.last_write_time = torn_header->time;
  // A compacted segment was durable before it got its name, so only its end marker shows that it is whole.
  segment.is_tail_corrupt =
      status.size != header->size || header->is_compacted() || !sectors.is_unwritten_or_torn(tail_offset);
  return segment;
}

std::optional<Batch> BatchReader::read_batch() {
  if (!fill_window(kSectorSize)) return {};
  const auto header = decode_batch_header(window_, header_.salt, offset_);
  if (!header || !fill_window(get_batch_size(header_, *header))) return {};
  const Batch batch{*header, offset_, window_.subspan(sizeof(BatchHeader), header->body_size)};
  if (!is_body_valid(*header, batch.body)) return {};
  offset_ += get_batch_size(header_, *header);
  window_ = window_.subspan(get_batch_size(header_, *header));
  return batch;
}

// The read size doubles, so that a few batches cost little and many cost few calls.
bool BatchReader::fill_window(std::uint64_t size) {
  constexpr std::uint64_t kMinReadSize = 4 << 10;
  constexpr std::uint64_t kMaxReadSize = 256 << 10;
  if (window_.size() >= size) return true;
  if (offset_ > header_.size || size > header_.size - offset_) return false;
  buffer_.resize(std::max(size, std::clamp(2 * buffer_.size(), kMinReadSize, kMaxReadSize)));
  window_ = ByteView(buffer_).first(read_pages(file_, offset_, buffer_));
  return window_.size() >= size;
}

}  // namespace hst::storage::segments
