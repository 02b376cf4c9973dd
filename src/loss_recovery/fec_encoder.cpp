#include "loss_recovery/fec_encoder.h"

namespace hst::core {
namespace {

// The frame's type, two sizes and the end of the frames.
constexpr std::size_t kFrameOverhead = 6;
// More due bytes would leave little room for data.
constexpr std::size_t kMaxAttachedSize = 12 * kSymbolSize;

}  // namespace

void FecEncoder::handle_new_data(TimePoint now, std::size_t size, const RedundancyBudget& budget,
                                 Duration interval) {
  const auto fec_size = static_cast<std::size_t>(budget.get_fec_ratio() * static_cast<double>(size));
  due_size_ = std::min(due_size_ + fec_size, kMaxFecWindow);
  peak_size_ = std::max<std::size_t>({size, kSymbolSize, peak_size_ - peak_size_ / 8U});
  reserve_size_ =
      std::max<std::size_t>(reserve_size_, static_cast<std::size_t>(budget.get_copy_count()) * peak_size_);
  interval_us_ = std::clamp<Duration::rep>(interval / 1us, 1, UINT16_MAX);
  write_time_ = now;
}

TimePoint FecEncoder::get_due_time() const {
  if (due_size_ >= kMaxAttachedSize) return kImmediately;
  return reserve_size_ > 0 ? write_time_ + get_interval() : kNever;
}

void FecEncoder::write_frame(TimePoint now, OutgoingPacket& packet, StreamOffset end, ByteView window,
                             std::size_t max_size) {
  if (reserve_size_ > 0) {
    const Duration elapsed = std::min(now - std::exchange(write_time_, now), get_interval());
    const auto timed_size = std::min<std::size_t>(reserve_size_, peak_size_ * elapsed / get_interval());
    reserve_size_ -= timed_size;
    due_size_ = std::min(due_size_ + timed_size + (reserve_size_ == 0 ? kSymbolSize - 1 : 0), kMaxFecWindow);
  }
  due_size_ = std::min<std::size_t>(due_size_, window.size() + kSymbolSize - 1);
  const std::size_t symbol_count =
      std::min<std::size_t>(due_size_, max_size - std::min(max_size, kFrameOverhead)) / kSymbolSize;
  if (symbol_count == 0) return;
  due_size_ -= symbol_count * kSymbolSize;

  std::array<std::uint8_t, kBaseDatagramSize> buffer;
  const MutableByteView sums = MutableByteView(buffer).first(symbol_count * kSymbolSize);
  encode_symbols(packet.header.number, StreamOffset{end.get_value() - window.size()}, window, sums);
  packet.frames.write_tagged(FecFrame{static_cast<std::uint16_t>(window.size()), sums});
}

}  // namespace hst::core
