// What the stored formats share: checksums, fixed-layout values, and reads that tolerate bad sectors.
#pragma once

#include <bit>
#include <cstring>

#include "hst/log_file_system.h"

namespace hst::storage {

static_assert(std::endian::native == std::endian::little, "the structures are stored in host byte order");

// The unit that an interrupted write either stores or skips.
inline constexpr std::size_t kSectorSize = 512;

// Requires sizeof(Value) <= bytes.size().
template <typename Value>
Value load_value(ByteView bytes) {
  static_assert(std::has_unique_object_representations_v<Value>);
  Value value;
  std::memcpy(&value, bytes.data(), sizeof(Value));
  return value;
}

template <typename Value>
ByteView view_value(const Value& value) {
  static_assert(std::has_unique_object_representations_v<Value>);
  return {reinterpret_cast<const std::uint8_t*>(&value), sizeof(Value)};
}

// Requires sizeof(Value) <= output.size().
template <typename Value>
void store_value(const Value& value, MutableByteView output) {
  std::memcpy(output.data(), view_value(value).data(), sizeof(Value));
}

constexpr std::uint64_t round_up(std::uint64_t size, std::uint64_t block_size) {
  return (size + block_size - 1) / block_size * block_size;
}

// XXH3-64.
std::uint64_t compute_checksum(ByteView bytes, std::uint64_t seed = 0);

// LogFile::read_at(), with zeros for each page that fails twice, so that a bad sector has the effect of a
// corrupt one.
std::size_t read_pages(const LogFile& file, std::uint64_t offset, MutableByteView buffer);

}  // namespace hst::storage
