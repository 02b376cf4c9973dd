#pragma once

#include "storage/chunks/chunk_entries.h"
#include "storage/chunks/chunk_format.h"

namespace hst::storage {

// Reads one chunk, and verifies all that it returns. A read that fails with Error counts as damage.
class ChunkReader {
 public:
  // Both are empty if the header is damaged or has another format. This one waits for the disk, as do the
  // result's functions. It is also empty if the file is missing or does not match `name`, and throws Error if
  // the file cannot be opened.
  static std::optional<ChunkReader> open_file(LogFileSystem& file_system, const std::string& name);
  // `file` must outlive the result.
  static std::optional<ChunkReader> open_bytes(ByteView file);

  const ChunkInfo& get_info() const { return info_; }
  const std::string& get_owner_name() const { return owner_name_; }
  // The entries from `index` on, up to about kChunkReadSize or a damaged block. Empty if the chunk lacks
  // `index`, or its block is damaged.
  ChunkEntries read_entries(std::uint64_t index) const;
  // The first index after the block that contains `index`. Requires that the chunk contains `index`.
  std::uint64_t find_block_end(std::uint64_t index) const { return find_block(index)->range.end; }
  // Reads all blocks.
  bool is_intact() const;

 private:
  struct Block {
    IndexRange range;
    std::uint64_t offset = 0;
    std::uint64_t size = 0;
    std::uint64_t checksum = 0;
  };

  ChunkReader(std::unique_ptr<LogFile> file, ByteView bytes) : file_(std::move(file)), bytes_(bytes) {}
  bool read_header();
  std::vector<Block>::const_iterator find_block(std::uint64_t index) const;
  // The result refers to `buffer` or `bytes_`. It is empty unless all `size` bytes are readable.
  ByteView read_bytes(std::uint64_t offset, std::uint64_t size, Bytes& buffer) const;
  // Likewise, and it is empty if the block is damaged.
  ByteView read_block(const Block& block, Bytes& buffer) const;

  std::unique_ptr<LogFile> file_;  // If null, `bytes_` is the file.
  ByteView bytes_;
  std::uint64_t readable_size_ = 0;
  ChunkInfo info_;
  std::string owner_name_;
  std::vector<Block> blocks_;
};

}  // namespace hst::storage
