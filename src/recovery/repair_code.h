// A sliding-window random linear code over stream offsets (protocol.md, "Repair symbols").
#pragma once

#include "base/range_set.h"
#include "wire/packet_header.h"

namespace hst::core {

// The stream is cut into blocks of this size at multiples of it. It is the width of the widest SIMD register.
inline constexpr std::size_t kSymbolSize = 64;
// 25 ms of a stream of 2,000 orders/s. The work for each symbol is proportional to it.
inline constexpr std::size_t kMaxRepairWindow = 8 << 10;

// The sum over GF(256) of the blocks in `range`, each times a coefficient. Other bytes count as zero.
struct RepairSymbol {
  RepairSymbol(PacketNumber packet_number, std::size_t index, OffsetRange covered_range);

  // Never zero.
  std::uint8_t get_coefficient(std::uint64_t block_index) const;
  // Adds the stream bytes `bytes` at `offset`. In this field, adding them again removes them.
  void add_bytes(StreamOffset offset, ByteView bytes);

  std::uint64_t seed;
  OffsetRange range;
  std::array<std::uint8_t, kSymbolSize> sum{};
};

// destination += factor * source, for a size that is a multiple of kSymbolSize.
void add_multiple(std::uint8_t factor, ByteView source, std::uint8_t* destination);
std::uint8_t invert_factor(std::uint8_t factor);

}  // namespace hst::core
