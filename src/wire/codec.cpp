#include "wire/codec.h"

namespace hst::core {

void Writer::report_overflow(std::size_t count) const {
  report_failed_check(__FILE__, __LINE__,
                      fmt::format("size={} plus count={} exceeds capacity={}", size_, count, buffer_.size()));
}

std::uint64_t Reader::read_varint(std::uint64_t maximum) {
  std::uint64_t value = 0;
  for (unsigned shift = 0;; shift += 7) {
    const std::uint64_t byte = read_fixed<1>();
    if (!require(shift < 63 || byte <= 1)) return 0;
    value |= (byte & 0x7f) << shift;
    if (byte < 0x80) return require(value <= maximum) ? value : 0;
  }
}

}  // namespace hst::core
