#include "storage/chunks/chunk_scrubber.h"

#include "hst/error.h"

namespace hst::storage {
namespace {

// 25 MB/s: a few percent of a disk, and ten times the rate at which a gateway's chunks grow.
constexpr Duration kChunkScrubInterval = std::chrono::milliseconds{8};
constexpr Duration kChunkListingInterval = std::chrono::seconds{5};
// Added for each chunk, which limits the listings' share of the worker's time.
constexpr Duration kListingIntervalPerChunk = std::chrono::microseconds{500};

}  // namespace

Duration ChunkScrubber::run_step() {
  const SystemTime now = file_system_.get_time();
  if (read_schedule_.is_due(now))
    read_schedule_.set_delay(now, read_next_entries() ? kChunkScrubInterval : kPassInterval);
  if (listing_schedule_.is_due(now))
    listing_schedule_.set_delay(now,
                                kChunkListingInterval + report_deleted_chunks() * kListingIntervalPerChunk);
  return std::min(read_schedule_.get_delay(now), listing_schedule_.get_delay(now));
}

std::int64_t ChunkScrubber::report_deleted_chunks() try {
  const ChunkCatalog existing_chunks = parse_chunk_files(file_system_.list_files()).intact;
  std::int64_t chunk_count = 0;
  for (auto chunk = catalog_.find_next_chunk({}); chunk; chunk = catalog_.find_next_chunk(*chunk)) {
    ++chunk_count;
    if (!existing_chunks.contains(*chunk)) damage_callback_(*chunk);
  }
  return chunk_count;
} catch (const Error&) {
  return 0;  // The failure may be temporary, like a lack of descriptors.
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
