#include "storage/chunks/chunk_info.h"

#include <fmt/format.h>

#include <charconv>

namespace hst::storage {
namespace {

// The hexadecimal numbers that follow `prefix` in `name`, each after one separator. The caller checks them by
// formatting the name again.
template <std::size_t kCount>
std::array<std::uint64_t, kCount> parse_numbers(std::string_view name, std::string_view prefix) {
  std::array<std::uint64_t, kCount> numbers{};
  if (!name.starts_with(prefix)) return numbers;
  const char* next = name.data() + prefix.size();
  const char* const end = name.data() + name.size();
  for (std::uint64_t& number : numbers) {
    if (next != end) next = std::from_chars(next + 1, end, number, 16).ptr;
  }
  return numbers;
}

}  // namespace

std::string format_chunk_name(const ChunkInfo& chunk) {
  return fmt::format("chunk-{:016x}-{:016x}-{:x}-{:x}-{:x}-{:x}-{:x}-{:016x}", chunk.log.get_value(),
                     chunk.range.begin, chunk.range.end, chunk.generation, chunk.last_position,
                     std::bit_cast<std::uint64_t>(chunk.max_time), chunk.file_size, chunk.hash);
}

std::optional<ChunkInfo> parse_chunk_name(std::string_view name) {
  const auto [log, begin_index, end_index, generation, position, time, size, hash] =
      parse_numbers<8>(name, "chunk");
  const ChunkInfo chunk{Incarnation{log},
                        {begin_index, end_index},
                        generation,
                        position,
                        std::bit_cast<SystemTime>(time),
                        size,
                        hash};
  return begin_index < end_index && format_chunk_name(chunk) == name ? std::optional(chunk) : std::nullopt;
}

std::string format_floor_name(const LogFloor& floor) {
  return fmt::format("floor-{:016x}-{:x}", floor.log.get_value(), floor.index);
}

std::optional<LogFloor> parse_floor_name(std::string_view name) {
  const auto [log, index] = parse_numbers<2>(name, "floor");
  const LogFloor floor{Incarnation{log}, index};
  return index > 0 && format_floor_name(floor) == name ? std::optional(floor) : std::nullopt;
}

}  // namespace hst::storage
