#pragma once

#include "loss_recovery/fec_code.h"
#include "loss_recovery/redundancy_budget.h"
#include "wire/packet.h"

namespace hst::core {

// Schedules FEC symbols and writes them (protocol.md, "FEC"). One share of them follows the
// data rate and replaces the mean loss. The other follows the clock, so that neither a pause nor a large
// packet prolongs a repair.
class FecEncoder {
 public:
  // A packet with `size` new bytes has left. Each further `interval` makes one such packet's symbols due.
  void handle_new_data(TimePoint now, std::size_t size, const RedundancyBudget& budget, Duration interval);
  // When symbols need a packet of their own.
  TimePoint get_due_time() const;
  // Writes the due symbols over `window`, which ends at `end`, in a frame of at most `max_size` bytes.
  void write_frame(TimePoint now, OutgoingPacket& packet, StreamOffset end, ByteView window,
                   std::size_t max_size);

 private:
  Duration get_interval() const { return interval_us_ * 1us; }

  TimePoint write_time_;
  std::uint16_t interval_us_ = 0;
  // The sizes are in bytes.
  std::uint16_t due_size_ = 0;
  std::uint16_t peak_size_ = 0;     // Of recent packets.
  std::uint16_t reserve_size_ = 0;  // What the clock still makes due if no more data follows.
};

}  // namespace hst::core
