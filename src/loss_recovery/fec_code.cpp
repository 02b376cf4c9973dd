#include "loss_recovery/fec_code.h"

#include <isa-l/erasure_code.h>

#include "base/check.h"

namespace hst::core {
namespace {

// A frame has fewer symbols than this, so those of 53 consecutive packets have different rotations.
constexpr std::size_t kRotationsPerPacket = kBaseDatagramSize / kSymbolSize + 1;
constexpr std::size_t kCoefficientPeriod = 1024;

// ISA-L multiplies by a constant with one such table.
using ProductTable = std::array<std::uint8_t, 32>;

// A symbol's coefficients are consecutive in one periodic sequence. Their product tables therefore need no
// preparation, and a symbol is one dot product.
struct CodeTables {
  CodeTables() {
    for (std::size_t factor = 0; factor < by_factor.size(); ++factor)
      gf_vect_mul_init(factor, by_factor[factor].data());
    for (std::uint64_t index = 0; index < coefficients.size(); ++index) {
      constexpr std::uint64_t kMultiplier = 0x9e3779b97f4a7c15;
      const std::uint64_t product = index * kMultiplier;
      coefficients[index] = 1 + ((product ^ product >> 32) * kMultiplier >> 32) % 255;
    }
    for (std::size_t index = 0; index < by_sequence_index.size(); ++index)
      by_sequence_index[index] = by_factor[coefficients[index % kCoefficientPeriod]];
  }

  alignas(kSymbolSize) std::array<ProductTable, 256> by_factor;
  std::array<ProductTable, kCoefficientPeriod + kMaxBlockCount> by_sequence_index;
  std::array<std::uint8_t, kCoefficientPeriod> coefficients;
};

// ISA-L takes its inputs as pointers to non-const bytes.
CodeTables& get_code_tables() {
  static CodeTables tables;
  return tables;
}

}  // namespace

void add_multiple(std::uint8_t factor, ByteView source, std::uint8_t* destination) {
  gf_vect_mad(static_cast<int>(source.size()), 1, 0, get_code_tables().by_factor[factor].data(),
              const_cast<std::uint8_t*>(source.data()), destination);
}

std::uint8_t invert_factor(std::uint8_t factor) { return gf_inv(factor); }

SourceBlocks::SourceBlocks(StreamOffset offset, ByteView bytes)
    : first_index_(offset.get_value() / kSymbolSize) {
  HST_CHECK(bytes.size() <= kMaxFecWindow, "size={} exceeds the FEC window", bytes.size());
  const auto add_padded_block = [&](FecBlock& block, std::size_t column) {
    const ByteView part = bytes.first(std::min(bytes.size(), kSymbolSize - column));
    std::copy(part.begin(), part.end(), block.begin() + column);
    blocks_[block_count_++] = block.data();
    bytes = bytes.subspan(part.size());
  };
  add_padded_block(first_block_, offset.get_value() % kSymbolSize);
  for (; bytes.size() >= kSymbolSize; bytes = bytes.subspan(kSymbolSize))
    blocks_[block_count_++] = bytes.data();
  if (!bytes.empty()) add_padded_block(last_block_, 0);
}

FecSymbol::FecSymbol(PacketNumber packet_number, std::size_t index, OffsetRange covered_range)
    : rotation((packet_number.get_value() * kRotationsPerPacket + index) % kCoefficientPeriod),
      range(covered_range) {}

std::uint8_t FecSymbol::get_coefficient(std::uint64_t block_index) const {
  return get_code_tables().coefficients[(rotation + block_index) % kCoefficientPeriod];
}

void FecSymbol::add_blocks(const SourceBlocks& source) {
  const std::size_t sequence_index = (rotation + source.get_first_index()) % kCoefficientPeriod;
  FecBlock product;
  gf_vect_dot_prod(kSymbolSize, static_cast<int>(source.get_blocks().size()),
                   get_code_tables().by_sequence_index[sequence_index].data(),
                   const_cast<std::uint8_t**>(source.get_blocks().data()), product.data());
  for (std::size_t column = 0; column < kSymbolSize; ++column) sum[column] ^= product[column];
}

void encode_symbols(PacketNumber packet_number, StreamOffset offset, ByteView window, MutableByteView sums) {
  const SourceBlocks source(offset, window);
  for (std::size_t index = 0; index < sums.size() / kSymbolSize; ++index) {
    FecSymbol symbol(packet_number, index, {offset, offset + window.size()});
    symbol.add_blocks(source);
    std::copy_n(symbol.sum.begin(), kSymbolSize, &sums[index * kSymbolSize]);
  }
}

}  // namespace hst::core
