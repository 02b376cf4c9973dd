#include "storage/journal/file_format.h"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>

#include "hst/error.h"

namespace hst::storage::journal {
namespace {

// A sector is its payload, a tag, and the checksum of both.
constexpr std::size_t kChecksumOffset = kSectorSize - sizeof(std::uint64_t);
constexpr std::size_t kPayloadSize = kChecksumOffset - sizeof(std::uint64_t);
// The tag is the use number, with this bit in the first sector of a batch.
constexpr std::uint64_t kBatchStartBit = std::uint64_t{1} << 63;
constexpr std::string_view kFileNamePrefix = "journal-";

std::uint64_t compute_sector_checksum(const FileHeader& header, std::uint64_t offset, ByteView sector) {
  return compute_checksum(sector.first(kChecksumOffset), header.salt + offset);
}

void seal_sector(const FileHeader& header, std::uint64_t offset, std::uint64_t tag, MutableByteView sector) {
  store_value(tag, sector.subspan(kPayloadSize));
  store_value(compute_sector_checksum(header, offset, sector), sector.subspan(kChecksumOffset));
}

std::uint64_t compute_file_header_checksum(ByteView sector) {
  return compute_checksum(sector.subspan(sizeof(FileHeader::checksum)));
}

bool has_valid_sizes(const FileHeader& header) {
  return header.block_size > 0 && header.block_size % kSectorSize == 0 &&
         header.size % header.block_size == 0 && header.size / header.block_size > 2;
}

}  // namespace

std::string format_file_name(std::uint64_t number) { return fmt::format("{}{:06}", kFileNamePrefix, number); }

std::vector<std::uint64_t> parse_file_numbers(const std::vector<std::string>& names) {
  std::vector<std::uint64_t> numbers;
  for (const std::string& name : names) {
    if (!name.starts_with(kFileNamePrefix)) continue;
    std::uint64_t number = 0;
    std::from_chars(name.data() + kFileNamePrefix.size(), name.data() + name.size(), number);
    if (name == format_file_name(number)) numbers.push_back(number);
  }
  std::ranges::sort(numbers);
  return numbers;
}

void encode_new_file(const FileHeader& header, std::uint64_t offset, MutableByteView sectors) {
  std::ranges::fill(sectors, 0);
  for (; !sectors.empty(); sectors = sectors.subspan(kSectorSize), offset += kSectorSize) {
    const MutableByteView sector = sectors.first(kSectorSize);
    if (offset == 0 || offset + kSectorSize == header.size) {
      store_value(header, sector);
      store_value(compute_file_header_checksum(sector), sector);
    } else {
      seal_sector(header, offset, /*tag=*/0, sector);
    }
  }
}

std::optional<FileHeader> read_file_header(const LogFile& file, std::uint64_t number) {
  const std::uint64_t file_size = file.get_status().size;
  std::array<std::uint8_t, kSectorSize> sector{};
  if (file_size < kSectorSize) return std::nullopt;
  for (const std::uint64_t offset : {std::uint64_t{0}, file_size - kSectorSize}) {
    if (read_pages(file, offset, sector) != kSectorSize) continue;
    const auto header = load_value<FileHeader>(sector);
    if (header.magic != FileHeader{}.magic || header.checksum != compute_file_header_checksum(sector))
      continue;
    if (header.version != kVersion) {
      throw Error(
          ErrorKind::kStorage,
          fmt::format("delivery log: {} has format version {}, and this build reads versions 1 to {}; "
                      "use the release that wrote it",
                      format_file_name(number), header.version, kVersion));
    }
    if (header.number == number && has_valid_sizes(header)) return header;
  }
  return std::nullopt;
}

std::uint64_t compute_batch_size(std::uint64_t items_size, std::uint64_t block_size) {
  const std::uint64_t sector_count = round_up(sizeof(BatchPrefix) + items_size, kPayloadSize) / kPayloadSize;
  return round_up(sector_count * kSectorSize, block_size);
}

void encode_batch(const FileHeader& header, std::uint64_t use, std::uint64_t offset, BatchPrefix prefix,
                  ByteView items, Bytes& output) {
  prefix.items_size = items.size();
  output.resize(compute_batch_size(items.size(), header.block_size));
  store_value(prefix, output);
  for (std::size_t index = 0; index < output.size(); index += kSectorSize) {
    const MutableByteView sector = MutableByteView(output).subspan(index, kSectorSize);
    const MutableByteView payload = sector.first(kPayloadSize).subspan(index == 0 ? sizeof prefix : 0);
    const std::size_t size = std::min(payload.size(), items.size());
    std::fill(std::copy_n(items.begin(), size, payload.begin()), payload.end(), 0);
    items = items.subspan(size);
    seal_sector(header, offset + index, index == 0 ? use | kBatchStartBit : use, sector);
  }
}

FileImage::FileImage(const LogFile& file, const FileHeader& header)
    : header_(header), bytes_(std::min(file.get_status().size, header.get_end_offset())) {
  const std::size_t size = read_pages(file, 0, bytes_);
  bytes_.resize(size - size % kSectorSize);
}

std::uint64_t FileImage::find_highest_use() const {
  std::uint64_t highest_use = 0;
  for (std::uint64_t offset = header_.get_begin_offset(); offset < bytes_.size(); offset += kSectorSize) {
    const std::uint64_t use = read_unverified_tag(offset) & ~kBatchStartBit;
    if (use > highest_use && read_tag(offset)) highest_use = use;
  }
  return highest_use;
}

FileImage::Batch FileImage::read_batch(std::uint64_t use, std::uint64_t offset) const {
  const auto is_earlier = [&](std::optional<std::uint64_t> tag) {
    return tag && (*tag & ~kBatchStartBit) < use;
  };
  const std::optional<std::uint64_t> first_tag = read_tag(offset);
  if (offset >= header_.get_end_offset() || is_earlier(first_tag)) return {BatchState::kUnfinished};
  if (first_tag != (use | kBatchStartBit)) return {};
  Batch batch{BatchState::kWhole, load_value<BatchPrefix>(ByteView(bytes_).subspan(offset))};
  const std::uint64_t items_size = batch.prefix->items_size;
  if (items_size > bytes_.size() - offset) return {BatchState::kCorrupt, batch.prefix};
  batch.end_offset = offset + compute_batch_size(items_size, header_.block_size);
  batch.items.reserve(items_size);
  const std::uint64_t end_offset = offset + compute_batch_size(items_size, kSectorSize);
  for (std::uint64_t next_offset = offset; next_offset < end_offset; next_offset += kSectorSize) {
    const std::optional<std::uint64_t> tag = next_offset == offset ? use : read_tag(next_offset);
    if (is_earlier(tag)) return {BatchState::kUnfinished, batch.prefix};
    if (tag != use) batch.state = BatchState::kCorrupt;
    if (batch.state == BatchState::kCorrupt) continue;
    const ByteView payload = ByteView(bytes_)
                                 .subspan(next_offset, kPayloadSize)
                                 .subspan(next_offset == offset ? sizeof(BatchPrefix) : 0);
    const ByteView part = payload.first(std::min(payload.size(), items_size - batch.items.size()));
    batch.items.insert(batch.items.end(), part.begin(), part.end());
  }
  return batch;
}

std::optional<std::uint64_t> FileImage::find_batch_offset(std::uint64_t use, std::uint64_t offset) const {
  for (; offset < bytes_.size(); offset += header_.block_size) {
    if (read_unverified_tag(offset) == (use | kBatchStartBit) && read_tag(offset)) return offset;
  }
  return std::nullopt;
}

std::optional<std::uint64_t> FileImage::read_tag(std::uint64_t offset) const {
  if (offset >= bytes_.size()) return std::nullopt;
  const ByteView sector = ByteView(bytes_).subspan(offset, kSectorSize);
  if (load_value<std::uint64_t>(sector.subspan(kChecksumOffset)) !=
      compute_sector_checksum(header_, offset, sector))
    return std::nullopt;
  return read_unverified_tag(offset);
}

std::uint64_t FileImage::read_unverified_tag(std::uint64_t offset) const {
  return load_value<std::uint64_t>(ByteView(bytes_).subspan(offset + kPayloadSize));
}

}  // namespace hst::storage::journal
