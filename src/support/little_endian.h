#pragma once

#include <bit>
#include <concepts>
#include <cstdint>
#include <cstring>

namespace hst {

static_assert(std::endian::native == std::endian::little, "the venue protocol needs a little-endian host");

template <std::unsigned_integral Integer>
Integer load_integer(const std::uint8_t* source) {
  Integer value = 0;
  std::memcpy(&value, source, sizeof(value));
  return value;
}

template <std::unsigned_integral Integer>
void store_integer(std::uint8_t* destination, Integer value) {
  std::memcpy(destination, &value, sizeof(value));
}

}  // namespace hst
