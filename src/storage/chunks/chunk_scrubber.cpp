#include "storage/chunks/chunk_scrubber.h"

#include "hst/error.h"

namespace hst::storage {
namespace {

// 25 MB/s: a few percent of a disk, and ten times the rate at which a gateway's chunks grow.
constexpr Duration kChunkScrubInterval = std::chrono::milliseconds{8};

}  // namespace

Duration ChunkScrubber::run_step() {
  const SystemTime now = file_system_.get_time();
  // A longer delay means that the clock was set back.
  if (now >= due_time_ || due_time_ - now > delay_) {
    delay_ = read_next_entries() ? kChunkScrubInterval : kPassInterval;
    due_time_ = now + delay_;
  }
  return due_time_ - now;
}

bool ChunkScrubber::read_next_entries() try {
  if (!reader_) {
    const std::optional<ChunkInfo> next_chunk = catalog_.find_next_chunk(chunk_);
    if (!next_chunk) {
      chunk_ = {};
      return false;
    }
    reader_ = ChunkReader::open_file(file_system_, format_chunk_name(*next_chunk));
    chunk_ = *next_chunk;
    next_index_ = chunk_.range.begin;
  }
  const ChunkEntries entries = reader_ ? reader_->read_entries(next_index_) : ChunkEntries{};
  next_index_ = entries.range.end;
  if (entries.is_empty()) damage_callback_(chunk_);
  if (entries.is_empty() || next_index_ == chunk_.range.end) reader_.reset();
  return true;
} catch (const Error&) {
  return true;  // The failure may be temporary, like a lack of descriptors.
}

}  // namespace hst::storage
