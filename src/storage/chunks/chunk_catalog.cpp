#include "storage/chunks/chunk_catalog.h"

namespace hst::storage {

bool ChunkCatalog::add_chunk(const ChunkInfo& chunk) {
  LogChunks& log = logs_[chunk.log];
  if (!log.chunks.insert(chunk).second) return false;
  log.indexes.insert({chunk.range.begin, chunk.range.end});
  log.max_entry_count = std::max(log.max_entry_count, chunk.range.end - chunk.range.begin);
  total_size_ += chunk.file_size;
  return true;
}

bool ChunkCatalog::remove_chunk(const ChunkInfo& chunk) {
  if (!contains(chunk)) return false;
  LogChunks& log = logs_.at(chunk.log);
  log.chunks.erase(chunk);
  total_size_ -= chunk.file_size;
  log.indexes.erase({chunk.range.begin, chunk.range.end});
  for (const ChunkInfo& other : list_chunks(chunk.log, chunk.range))
    log.indexes.insert({other.range.begin, other.range.end});
  if (log.chunks.empty()) logs_.erase(chunk.log);
  return true;
}

bool ChunkCatalog::contains(const ChunkInfo& chunk) const {
  const auto log = logs_.find(chunk.log);
  if (log == logs_.end()) return false;
  const auto entry = log->second.chunks.find(chunk);
  return entry != log->second.chunks.end() && *entry == chunk;
}

std::vector<Incarnation> ChunkCatalog::list_logs() const {
  std::vector<Incarnation> logs;
  for (const auto& [log, chunks] : logs_) logs.push_back(log);
  return logs;
}

std::vector<ChunkInfo> ChunkCatalog::list_chunks(Incarnation log, IndexRange range) const {
  std::vector<ChunkInfo> result;
  const auto entry = logs_.find(log);
  if (entry == logs_.end() || range.begin >= range.end) return result;
  const auto& [chunks, indexes, max_entry_count] = entry->second;
  for (auto chunk = chunks.lower_bound({.range = {0, range.begin + 1}});
       chunk != chunks.end() && chunk->range.end - std::min(chunk->range.end, max_entry_count) < range.end;
       ++chunk) {
    if (chunk->range.begin < range.end) result.push_back(*chunk);
  }
  return result;
}

IndexSet ChunkCatalog::get_indexes(Incarnation log) const {
  const auto entry = logs_.find(log);
  return entry == logs_.end() ? IndexSet() : entry->second.indexes;
}

std::optional<ChunkInfo> ChunkCatalog::find_chunk(Incarnation log, std::uint64_t index) const {
  const auto entry = logs_.find(log);
  if (entry == logs_.end() || !entry->second.indexes.contains(index)) return std::nullopt;
  const auto& chunks = entry->second.chunks;
  return *std::find_if(chunks.lower_bound({.range = {0, index + 1}}), chunks.end(),
                       [&](const ChunkInfo& chunk) { return chunk.range.begin <= index; });
}

std::optional<ChunkInfo> ChunkCatalog::find_next_chunk(const ChunkInfo& chunk) const {
  for (auto log = logs_.lower_bound(chunk.log); log != logs_.end(); ++log) {
    const auto& chunks = log->second.chunks;
    const auto next = log->first == chunk.log ? chunks.upper_bound(chunk) : chunks.begin();
    if (next != chunks.end()) return *next;
  }
  return std::nullopt;
}

ChunkFiles parse_chunk_files(const std::vector<std::string>& names) {
  ChunkFiles files;
  // In ascending order, each chunk extends the last range of its log.
  std::vector<std::string_view> sorted_names(names.begin(), names.end());
  std::ranges::sort(sorted_names);
  for (std::string_view name : sorted_names) {
    if (const std::optional<LogFloor> floor = parse_floor_name(name))
      files.floors[floor->log] = std::max(files.floors[floor->log], floor->index);
    const bool is_damaged = name.ends_with(kDamagedChunkSuffix);
    if (is_damaged) name.remove_suffix(kDamagedChunkSuffix.size());
    if (const std::optional<ChunkInfo> chunk = parse_chunk_name(name))
      (is_damaged ? files.damaged : files.intact).add_chunk(*chunk);
  }
  return files;
}

}  // namespace hst::storage
