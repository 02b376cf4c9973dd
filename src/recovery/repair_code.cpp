#include "recovery/repair_code.h"

#include <isa-l/erasure_code.h>

namespace hst::core {
namespace {

// ISA-L multiplies by a constant with one 32-byte table.
std::uint8_t* get_product_table(std::uint8_t factor) {
  static auto tables = [] {
    std::array<std::array<std::uint8_t, 32>, 256> result;
    for (std::size_t index = 0; index < result.size(); ++index) gf_vect_mul_init(index, result[index].data());
    return result;
  }();
  return tables[factor].data();
}

}  // namespace

void add_multiple(std::uint8_t factor, ByteView source, std::uint8_t* destination) {
  gf_vect_mad(static_cast<int>(source.size()), 1, 0, get_product_table(factor),
              const_cast<std::uint8_t*>(source.data()), destination);
}

std::uint8_t invert_factor(std::uint8_t factor) { return gf_inv(factor); }

RepairSymbol::RepairSymbol(PacketNumber packet_number, std::size_t index, OffsetRange covered_range)
    : seed((packet_number.get_value() << 8) + index), range(covered_range) {}

std::uint8_t RepairSymbol::get_coefficient(std::uint64_t block_index) const {
  constexpr std::uint64_t kMultiplier = 0x9e3779b97f4a7c15;
  const std::uint64_t product = ((seed << 16) + block_index) * kMultiplier;
  return 1 + ((product ^ product >> 32) * kMultiplier >> 32) % 255;
}

void RepairSymbol::add_bytes(StreamOffset offset, ByteView bytes) {
  while (!bytes.empty()) {
    const std::size_t column = offset.get_value() % kSymbolSize;
    const ByteView part = bytes.first(std::min(bytes.size(), kSymbolSize - column));
    const std::uint8_t coefficient = get_coefficient(offset.get_value() / kSymbolSize);
    if (part.size() == kSymbolSize) {
      add_multiple(coefficient, part, sum.data());
    } else {
      std::array<std::uint8_t, kSymbolSize> block{};
      std::ranges::copy(part, block.begin() + column);
      add_multiple(coefficient, block, sum.data());
    }
    offset += part.size();
    bytes = bytes.subspan(part.size());
  }
}

}  // namespace hst::core
