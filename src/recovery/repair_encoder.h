#pragma once

#include "recovery/repair_code.h"
#include "wire/packet.h"

namespace hst::core {

// Adds repair symbols to data packets, at a rate that follows the loss rate.
class RepairEncoder {
 public:
  // `window` is the part of the stream that ends at `segment`, which `packet` will carry. The frame takes at
  // most `max_size` bytes.
  void write_frame(OutgoingPacket& packet, OffsetRange segment, ByteView window, double loss_rate,
                   std::size_t max_size);

 private:
  std::uint16_t credit_ = 0;  // Repair bytes that were due and did not fill a symbol.
};

}  // namespace hst::core
