// The layout of a chunk's file: a ChunkPrefix, a ChunkHeader, and the blocks.
#pragma once

#include "storage/chunks/chunk_info.h"

namespace hst::storage {

inline constexpr std::uint32_t kChunkFormat = 1;
// A block ends with the entry that takes it to this size.
inline constexpr std::size_t kChunkBlockSize = std::size_t{64} << 10;
// A read ends with the block that takes it to this size. That amortizes a request's round trip.
inline constexpr std::size_t kChunkReadSize = std::size_t{192} << 10;

struct ChunkPrefix {
  static constexpr std::array<char, 8> kMagic{'H', 'S', 'T', 'C', 'H', 'U', 'N', 'K'};
  std::array<char, 8> magic = kMagic;
  std::uint32_t format = kChunkFormat;
  std::uint32_t header_size = 0;
  std::uint64_t hash = 0;  // Of the header, which has the checksum of each block.
};

struct ChunkBlockInfo {
  std::uint64_t entry_count = 0;
  std::uint64_t size = 0;
  std::uint64_t checksum = 0;
  HST_WIRE_FIELDS(entry_count, size, checksum)
};

struct ChunkHeader {
  ChunkInfo chunk;         // Its file_size and hash are zero.
  std::string owner_name;  // Of the node that wrote the log. Empty if a converted log names none.
  std::vector<ChunkBlockInfo> blocks;
  HST_WIRE_FIELDS(chunk, owner_name, blocks)
};

}  // namespace hst::storage
