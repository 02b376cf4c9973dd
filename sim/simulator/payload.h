#pragma once

#include "sim/simulator/random.h"

namespace hst::sim {

// The bytes [offset, offset + size) of the aperiodic stream that `stream_key` selects.
inline Bytes generate_payload(std::uint64_t stream_key, std::uint64_t offset, std::size_t size) {
  const std::uint64_t first_counter = mix_bits(stream_key + 1) + offset / 8;
  std::vector<std::uint64_t> words(size / 8 + 2);
  for (std::size_t index = 0; index < words.size(); ++index) words[index] = mix_bits(first_counter + index);
  const std::uint8_t* begin = reinterpret_cast<const std::uint8_t*>(words.data()) + offset % 8;
  return {begin, begin + size};
}

}  // namespace hst::sim
