#pragma once

#include "storage/chunks/chunk_info.h"

namespace hst::storage {

// Writes a chunk under a temporary name, so that a crash leaves the whole chunk or none. A directory has one
// at a time. Every function waits for the disk, and throws Error if that fails.
class PartialChunkFile {
 public:
  static constexpr const char* kFileName = "partial-chunk";

  // The concatenation of `parts` is the file. Their bytes must outlive this object.
  PartialChunkFile(LogFileSystem& file_system, const ChunkInfo& chunk, std::vector<ByteView> parts)
      : file_system_(file_system),
        chunk_(chunk),
        parts_(std::move(parts)),
        file_(file_system.create_file(kFileName)) {}

  // Writes and syncs up to `max_size` bytes. After the last ones it renames the file, and returns true.
  bool write_parts(std::size_t max_size) {
    for (; part_index_ < parts_.size() && max_size > 0; part_index_ += parts_[part_index_].empty() ? 1 : 0) {
      ByteView& part = parts_[part_index_];
      const std::size_t size = std::min(part.size(), max_size);
      file_->write_at(offset_, part.first(size));
      part = part.subspan(size);
      offset_ += size;
      max_size -= size;
    }
    file_->sync_data();
    if (part_index_ < parts_.size()) return false;
    file_system_.rename_file(kFileName, format_chunk_name(chunk_));
    return true;
  }

 private:
  LogFileSystem& file_system_;
  const ChunkInfo chunk_;
  std::vector<ByteView> parts_;
  const std::unique_ptr<LogFile> file_;
  std::size_t part_index_ = 0;
  std::uint64_t offset_ = 0;
};

}  // namespace hst::storage
