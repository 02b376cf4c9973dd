#include "recovery/repair_encoder.h"

#include <cmath>

namespace hst::core {
namespace {

// A handoff of a busy connection spans about 1,000 packets, and 99% of handoffs should need no
// retransmission.
constexpr double kResidualLossRate = 1e-5;
// The longest run of losses is repaired within this many packets, a quarter of the window for typical orders.
constexpr double kRepairPacketCount = 6;
// The frame's type, two sizes and the end of the frames.
constexpr std::size_t kFrameOverhead = 6;

// Repair bytes per data byte: the packets that arrive must replace that run, and their own losses.
double get_repair_ratio(double loss_rate) {
  const double run_length = std::log(kResidualLossRate) / std::log(loss_rate);
  return (run_length + kRepairPacketCount * loss_rate) / (kRepairPacketCount * (1 - loss_rate));
}

}  // namespace

void RepairEncoder::write_frame(OutgoingPacket& packet, OffsetRange segment, ByteView window,
                                double loss_rate, std::size_t max_size) {
  const auto due_size = credit_ + static_cast<std::size_t>(get_repair_ratio(loss_rate) *
                                                           static_cast<double>(segment.get_size()));
  credit_ = due_size % kSymbolSize;
  const std::size_t size =
      std::min({due_size, window.size() + kSymbolSize - 1, max_size - std::min(max_size, kFrameOverhead)});
  const std::size_t symbol_count = size / kSymbolSize;
  if (symbol_count == 0) return;

  const OffsetRange range{StreamOffset{segment.begin.get_value() - window.size()}, segment.begin};
  std::array<std::uint8_t, kBaseDatagramSize> symbols;
  for (std::size_t index = 0; index < symbol_count; ++index) {
    RepairSymbol symbol(packet.header.number, index, range);
    symbol.add_bytes(range.begin, window);
    std::ranges::copy(symbol.sum, &symbols[index * kSymbolSize]);
  }
  packet.frames.write_tagged(RepairFrame{static_cast<std::uint16_t>(window.size()),
                                         ByteView(symbols).first(symbol_count * kSymbolSize)});
}

}  // namespace hst::core
