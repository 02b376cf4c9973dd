#include "storage/chunks/chunk_reader.h"

#include "hst/error.h"
#include "storage/encoding.h"

namespace hst::storage {

std::optional<ChunkReader> ChunkReader::open_file(LogFileSystem& file_system, const std::string& name) {
  ChunkReader reader(file_system.open_file(name), {});
  if (!reader.file_) return std::nullopt;
  reader.readable_size_ = reader.file_->get_status().size;
  if (!reader.read_header() || !name.starts_with(format_chunk_name(reader.info_))) return std::nullopt;
  return reader;
}

std::optional<ChunkReader> ChunkReader::open_bytes(ByteView file) {
  ChunkReader reader(nullptr, file);
  reader.readable_size_ = file.size();
  return reader.read_header() ? std::optional(std::move(reader)) : std::nullopt;
}

bool ChunkReader::read_header() {
  Bytes buffer;
  ChunkPrefix prefix;
  const ByteView prefix_bytes = read_bytes(0, sizeof prefix, buffer);
  if (prefix_bytes.empty()) return false;
  std::memcpy(&prefix, prefix_bytes.data(), sizeof prefix);
  if (prefix.magic != ChunkPrefix::kMagic || prefix.format != kChunkFormat) return false;
  const ByteView header_bytes = read_bytes(sizeof prefix, prefix.header_size, buffer);
  if (compute_checksum(header_bytes) != prefix.hash) return false;
  core::Reader reader(header_bytes);
  ChunkHeader header;
  reader.read(header);

  info_ = header.chunk;
  owner_name_ = std::move(header.owner_name);
  info_.hash = prefix.hash;
  info_.file_size = sizeof prefix + prefix.header_size;
  std::uint64_t index = info_.range.begin;
  for (const auto& [entry_count, size, checksum] : header.blocks) {
    const Block block{{index, index + entry_count}, info_.file_size, size, checksum};
    if (block.range.end <= index || entry_count > size || block.offset + size < size) return false;
    blocks_.push_back(block);
    index = block.range.end;
    info_.file_size += size;
  }
  return reader.is_valid() && !blocks_.empty() && index == info_.range.end;
}

ChunkEntries ChunkReader::read_entries(std::uint64_t index) const {
  ChunkEntries entries{{index, index}};
  if (!info_.range.contains(index)) return entries;
  Bytes buffer;
  entries.data.reserve(std::min<std::uint64_t>(info_.file_size, kChunkReadSize + 2 * kChunkBlockSize));
  for (auto block = find_block(index); block != blocks_.end() && entries.data.size() < kChunkReadSize;
       ++block) {
    if (const ByteView data = read_block(*block, buffer); !data.empty())
      entries.append_block(data, block->range);
    if (entries.range.end != block->range.end) break;
  }
  return entries;
}

bool ChunkReader::is_intact() const {
  Bytes buffer;
  return readable_size_ == info_.file_size &&
         std::ranges::none_of(blocks_, [&](const Block& block) { return read_block(block, buffer).empty(); });
}

std::vector<ChunkReader::Block>::const_iterator ChunkReader::find_block(std::uint64_t index) const {
  return std::ranges::upper_bound(blocks_, index, {}, [](const Block& block) { return block.range.end; });
}

ByteView ChunkReader::read_bytes(std::uint64_t offset, std::uint64_t size, Bytes& buffer) const try {
  if (offset > readable_size_ || size > readable_size_ - offset) return {};
  if (!file_) return bytes_.subspan(offset, size);
  buffer.resize(size);
  return file_->read_at(offset, buffer) == size ? ByteView(buffer) : ByteView();
} catch (const Error&) {
  return {};
}

ByteView ChunkReader::read_block(const Block& block, Bytes& buffer) const {
  const ByteView data = read_bytes(block.offset, block.size, buffer);
  return compute_checksum(data) == block.checksum ? data : ByteView();
}

}  // namespace hst::storage
