#pragma once

#include "storage/chunks/chunk_catalog.h"
#include "storage/chunks/chunk_reader.h"

namespace hst::storage {

// Reads all chunks after the start and then daily, so that repair replaces a damaged one before a second copy
// fails. One worker calls it.
class ChunkScrubber {
 public:
  static constexpr Duration kPassInterval = std::chrono::hours{24};

  ChunkScrubber(LogFileSystem& file_system, const ChunkCatalog& catalog,
                std::function<void(const ChunkInfo&)> damage_callback)
      : file_system_(file_system), catalog_(catalog), damage_callback_(std::move(damage_callback)) {}

  // Returns the time until the next step is due. An earlier call does nothing.
  Duration run_step();

 private:
  // Returns false at the end of a pass.
  bool read_next_entries();

  LogFileSystem& file_system_;
  const ChunkCatalog& catalog_;
  const std::function<void(const ChunkInfo&)> damage_callback_;
  ChunkInfo chunk_;  // The last one that this pass has opened.
  std::optional<ChunkReader> reader_;
  std::uint64_t next_index_ = 0;
  SystemTime due_time_;
  Duration delay_{};  // From the last step to `due_time_`.
};

}  // namespace hst::storage
