// A chunk is an immutable file with consecutive committed entries of one log: docs/internals/chunks.md.
#pragma once

#include "storage/entry.h"

namespace hst::storage {

// The file's name encodes all fields, so that a start reads no chunk.
struct ChunkInfo {
  Incarnation log;
  IndexRange range;  // Not empty.
  std::uint64_t generation = 0;
  std::uint64_t last_position = 0;  // Of its last entry.
  SystemTime max_time;              // Of its entries.
  std::uint64_t file_size = 0;
  std::uint64_t hash = 0;  // Covers the whole file. Holders of the same range have the same hash.

  bool operator==(const ChunkInfo&) const = default;
  HST_WIRE_FIELDS(log, range, generation, last_position, max_time, file_size, hash)
};

// Follows the name of a chunk that has failed a check.
inline constexpr std::string_view kDamagedChunkSuffix = ".damaged";

// Unique in the cluster. The names of one log sort by their first index.
std::string format_chunk_name(const ChunkInfo& chunk);
inline std::string format_damaged_chunk_name(const ChunkInfo& chunk) {
  return format_chunk_name(chunk).append(kDamagedChunkSuffix);
}
// Empty unless `name` is a result of format_chunk_name().
std::optional<ChunkInfo> parse_chunk_name(std::string_view name);

// Retention has removed the entries of `log` before `index`. The name of an empty file records it.
struct LogFloor {
  Incarnation log;
  std::uint64_t index = 0;
};
std::string format_floor_name(const LogFloor& floor);
std::optional<LogFloor> parse_floor_name(std::string_view name);

}  // namespace hst::storage
