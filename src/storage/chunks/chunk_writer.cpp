#include "storage/chunks/chunk_writer.h"

#include "storage/chunks/partial_chunk_file.h"
#include "storage/encoding.h"
#include "wire/message_buffer.h"

namespace hst::storage {

ChunkWriter::ChunkWriter(GenerationId generation, std::string owner_name, std::uint64_t first_index)
    : info_{.log = generation.log,
            .range = {first_index, first_index},
            .generation = generation.number,
            .max_time = SystemTime::min()},
      owner_name_(std::move(owner_name)) {}

void ChunkWriter::append_entry(const EntryView& entry) {
  if (blocks_.empty() || blocks_.back().data.size() >= kChunkBlockSize) {
    if (!blocks_.empty()) finish_block();
    blocks_.push_back({.range = {info_.range.end}});
    // A busy log's blocks are allocated once, with room for their last entry.
    if (blocks_.size() > 1)
      blocks_.back().data.reserve(kChunkBlockSize + std::min(entry.data.size(), kChunkBlockSize));
  }
  Block& block = blocks_.back();
  const std::size_t previous_size = block.data.size();
  encode_chunk_entry(entry, block.data);
  info_.file_size += block.data.size() - previous_size;
  block.range.end = ++info_.range.end;
  info_.last_position = entry.position;
  info_.max_time = std::max(info_.max_time, entry.time);
}

void ChunkWriter::finish_block() {
  Block& block = blocks_.back();
  if (block.data.capacity() - block.data.size() > kChunkBlockSize / 2) block.data.shrink_to_fit();
  block.checksum = compute_checksum(block.data);
}

void ChunkWriter::finish_chunk() {
  HST_CHECK(!blocks_.empty() && header_.empty(), "the chunk at first_index={} is empty or finished",
            info_.range.begin);
  finish_block();
  ChunkHeader header{info_, owner_name_};
  header.chunk.file_size = 0;
  for (const Block& block : blocks_)
    header.blocks.push_back({block.range.end - block.range.begin, block.data.size(), block.checksum});
  header_.resize(sizeof(ChunkPrefix));
  core::append_values(header_, header);
  const ByteView encoded_header = ByteView(header_).subspan(sizeof(ChunkPrefix));
  info_.hash = compute_checksum(encoded_header);
  info_.file_size += header_.size();
  const ChunkPrefix prefix{.header_size = static_cast<std::uint32_t>(encoded_header.size()),
                           .hash = info_.hash};
  std::memcpy(header_.data(), &prefix, sizeof prefix);
}

ChunkEntries ChunkWriter::read_entries(std::uint64_t index) const {
  ChunkEntries entries{{index, index}};
  if (!info_.range.contains(index)) return entries;
  auto block = std::ranges::upper_bound(blocks_, index, {}, [](const Block& next) { return next.range.end; });
  for (; block != blocks_.end() && entries.data.size() < kChunkReadSize; ++block)
    entries.append_block(block->data, block->range);
  return entries;
}

std::vector<ByteView> ChunkWriter::list_file_parts() const {
  std::vector<ByteView> parts{header_};
  for (const Block& block : blocks_) parts.emplace_back(block.data);
  return parts;
}

void write_chunk_file(LogFileSystem& file_system, const ChunkWriter& chunk) {
  PartialChunkFile file(file_system, chunk.get_info(), chunk.list_file_parts());
  while (!file.write_parts(SIZE_MAX)) {
  }
}

}  // namespace hst::storage
