#pragma once

#include "storage/chunks/chunk_entries.h"
#include "storage/chunks/chunk_format.h"

namespace hst::storage {

// Builds one chunk in memory. Its bytes depend only on the arguments.
class ChunkWriter {
 public:
  ChunkWriter(GenerationId generation, std::string owner_name, std::uint64_t first_index);

  void append_entry(const EntryView& entry);
  // Requires an entry. Only const functions may follow.
  void finish_chunk();

  // Until the chunk is finished, `hash` is zero and `file_size` counts only the blocks.
  const ChunkInfo& get_info() const { return info_; }
  // The entries from `index` on, up to about kChunkReadSize. Empty unless the chunk contains `index`.
  ChunkEntries read_entries(std::uint64_t index) const;
  // Their concatenation is the file of the finished chunk.
  std::vector<ByteView> list_file_parts() const;

 private:
  struct Block {
    IndexRange range;
    Bytes data;
    std::uint64_t checksum = 0;  // Zero in the last block, until the chunk is finished.
  };

  void finish_block();

  ChunkInfo info_;
  std::string owner_name_;
  std::vector<Block> blocks_;
  Bytes header_;  // With its prefix.
};

// Writes, syncs and names the finished chunk's file, waiting for the disk. The caller syncs the directory.
void write_chunk_file(LogFileSystem& file_system, const ChunkWriter& chunk);

}  // namespace hst::storage
