#pragma once

#include "storage/chunks/chunk_catalog.h"
#include "storage/chunks/chunk_reader.h"

namespace hst::storage {

// Reads all chunks after the start and then daily, and lists the directory every few seconds, so that repair
// replaces a damaged or deleted chunk before a second copy fails. One worker calls it.
class ChunkScrubber {
 public:
  static constexpr Duration kPassInterval = std::chrono::hours{24};

  ChunkScrubber(LogFileSystem& file_system, const ChunkCatalog& catalog,
                std::function<void(const ChunkInfo&)> damage_callback)
      : file_system_(file_system), catalog_(catalog), damage_callback_(std::move(damage_callback)) {}

  // Returns the time until the next step is due. An earlier call does nothing.
  Duration run_step();

 private:
  class Schedule {
   public:
    // A delay above the last one means that the clock was set back.
    bool is_due(SystemTime now) const { return now >= due_time_ || get_delay(now) > delay_; }
    Duration get_delay(SystemTime now) const { return due_time_ - now; }
    void set_delay(SystemTime now, Duration delay) {
      delay_ = delay;
      due_time_ = now + delay;
    }

   private:
    SystemTime due_time_;
    Duration delay_{};
  };

  // Returns false at the end of a pass.
  bool read_next_entries();
  // Returns the number of chunks in `catalog_`, or 0 if the directory cannot be listed.
  std::int64_t report_deleted_chunks();

  LogFileSystem& file_system_;
  const ChunkCatalog& catalog_;
  const std::function<void(const ChunkInfo&)> damage_callback_;
  ChunkInfo chunk_;  // The last one that this pass has opened.
  std::optional<ChunkReader> reader_;
  std::uint64_t next_index_ = 0;
  Schedule read_schedule_;
  Schedule listing_schedule_;
};

}  // namespace hst::storage
