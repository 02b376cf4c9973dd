#include "storage/chunk_expiry.h"

namespace hst::storage {
namespace {

std::optional<ChunkInfo> find_first_chunk(const ChunkCatalog& catalog, Incarnation log) {
  const std::optional<ChunkInfo> chunk = catalog.find_next_chunk({.log = log});
  return chunk && chunk->log == log ? chunk : std::nullopt;
}

}  // namespace

bool lacks_start_space(const LogFileSystem& file_system) {
  constexpr std::uint64_t kMinStartSpace = 1 << 20;  // The first files of the journal, and small files.
  return !file_system.has_archive() && file_system.get_available_size() < kMinStartSpace;
}

void expire_due_chunks(ChunkStore& chunks, const DeliveryLogConfig& config, const ExpiryInput& input) {
  const ChunkCatalog& catalog = chunks.get_catalog();
  const auto is_oversized = [&] {
    return catalog.get_total_size() + chunks.get_damaged_catalog().get_total_size() + input.other_size >
           config.retention_size;
  };
  if (config.retention_age == Duration::max() && !is_oversized()) return;
  const auto expire_chunk = [&](const ChunkInfo& chunk) {
    input.sets_floors ? chunks.set_floor(chunk.log, chunk.range.end) : chunks.remove_chunk(chunk);
  };
  const auto get_rank = [&](const ChunkInfo& chunk) {
    const DiskHistory::Process* process = input.history.find_process(chunk.log);
    return std::pair(process == nullptr ? -1 : process - input.history.get_processes().data(),
                     chunk.max_time);
  };
  for (const Incarnation log : catalog.list_logs()) {
    for (std::optional<ChunkInfo> chunk;
         (chunk = find_first_chunk(catalog, log)) && input.now - chunk->max_time >= config.retention_age;)
      expire_chunk(*chunk);
  }
  while (is_oversized()) {
    std::optional<ChunkInfo> oldest;
    for (const Incarnation log : catalog.list_logs()) {
      const std::optional<ChunkInfo> chunk = find_first_chunk(catalog, log);
      if (chunk && (!oldest || get_rank(*chunk) < get_rank(*oldest))) oldest = chunk;
    }
    if (!oldest) return;
    expire_chunk(*oldest);
  }
}

}  // namespace hst::storage
