// A sliding-window random linear code over stream offsets (wire-format.md, "FEC symbols").
#pragma once

#include "base/range_set.h"
#include "wire/packet_header.h"

namespace hst::core {

// The stream is cut into blocks of this size at multiples of it. It is the width of the widest SIMD register.
inline constexpr std::size_t kSymbolSize = 64;
// 50 ms of a stream of 2,000 orders/s. The work for each symbol is proportional to it.
inline constexpr std::size_t kMaxFecWindow = 16 << 10;
// An unaligned window touches one block more than it fills.
inline constexpr std::size_t kMaxBlockCount = kMaxFecWindow / kSymbolSize + 1;

using FecBlock = std::array<std::uint8_t, kSymbolSize>;

// A view of at most kMaxFecWindow stream bytes as whole blocks. The first and last are padded with zeros.
class SourceBlocks {
 public:
  SourceBlocks(StreamOffset offset, ByteView bytes);
  SourceBlocks(const SourceBlocks&) = delete;
  SourceBlocks& operator=(const SourceBlocks&) = delete;

  std::uint64_t get_first_index() const { return first_index_; }
  std::span<const std::uint8_t* const> get_blocks() const { return {blocks_.data(), block_count_}; }

 private:
  std::uint64_t first_index_;
  std::size_t block_count_ = 0;
  FecBlock first_block_{};
  FecBlock last_block_{};
  std::array<const std::uint8_t*, kMaxBlockCount> blocks_;
};

// The sum over GF(256) of the blocks in `range`, each times a coefficient. Other bytes count as zero.
struct FecSymbol {
  FecSymbol(PacketNumber packet_number, std::size_t index, OffsetRange covered_range);

  // Never zero.
  std::uint8_t get_coefficient(std::uint64_t block_index) const;
  // In this field, adding the same blocks again removes them.
  void add_blocks(const SourceBlocks& source);

  std::size_t rotation;  // Of the coefficient sequence that all symbols share.
  OffsetRange range;
  FecBlock sum{};
};

// Fills `sums` with the symbols of one packet over the stream bytes `window` at `offset`.
void encode_symbols(PacketNumber packet_number, StreamOffset offset, ByteView window, MutableByteView sums);

// destination += factor * source, for a size that is a multiple of kSymbolSize.
void add_multiple(std::uint8_t factor, ByteView source, std::uint8_t* destination);
std::uint8_t invert_factor(std::uint8_t factor);

}  // namespace hst::core
