// The input is a list of received segments and FEC symbols of one stream.
#include "loss_recovery/fec_decoder.h"

namespace hst::core {
namespace {

struct Arrival {
  std::int16_t distance;  // From the previous one's offset.
  std::uint16_t size;
  std::uint16_t symbol_count;  // Zero modulo 4 for a segment.
};

Bytes generate_bytes(OffsetRange range) {
  Bytes bytes;
  for (std::uint64_t offset = range.begin.get_value(); offset < range.end.get_value(); ++offset)
    bytes.push_back(static_cast<std::uint8_t>(offset * 0x9e3779b97f4a7c15 >> 56));
  return bytes;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FecDecoder decoder;
  std::int64_t offset = 0;
  for (std::size_t index = 0; index < size / sizeof(Arrival); ++index) {
    Arrival arrival;
    std::memcpy(&arrival, data + index * sizeof arrival, sizeof arrival);
    offset = std::max<std::int64_t>(0, offset + arrival.distance);
    const StreamOffset begin{static_cast<std::uint64_t>(offset)};
    const OffsetRange range{begin, begin + (1 + arrival.size % kMaxFecWindow)};
    const Bytes bytes = generate_bytes(range);
    const std::size_t symbol_count = arrival.symbol_count % 4;
    if (symbol_count == 0) decoder.add_bytes(begin, bytes);
    Bytes sums(symbol_count * kSymbolSize);
    encode_symbols(PacketNumber{index}, begin, bytes, sums);
    decoder.add_symbols(PacketNumber{index}, range, sums);
    for (const OffsetRange& recovered : decoder.decode()) {
      HST_CHECK(std::ranges::equal(decoder.get_view(recovered), generate_bytes(recovered)),
                "the bytes recovered at offset={} are wrong", recovered.begin.get_value());
    }
  }
  return 0;
}

}  // namespace hst::core
