#pragma once

#include "base/range_set.h"
#include "wire/packet.h"

namespace hst::core {

// The packet numbers that one epoch has received: the replay filter, and the source of SACKs.
class ReceivedPackets {
 public:
  // Also true for a packet that is too old to tell.
  bool is_duplicate(PacketNumber number) const {
    return number < forgotten_end_ || numbers_.contains(number);
  }
  // When the newest packet with stream data arrived.
  TimePoint get_segment_time() const { return segment_time_; }
  // Requires that the packet's stream data, if any, was kept.
  void insert(const PacketHeader& header, TimePoint now);
  // Fills the SACK fields of the packet's acknowledgement, and adds a SackFrame if they do not suffice.
  void write_sack(OutgoingPacket& packet, TimePoint now);
  // Frees the ranges before that of the last segment. A packet from their gaps then counts as a duplicate.
  void forget_gaps();

 private:
  void forget_oldest_range();

  // An allocation for the gaps of a burst would keep a page of that burst resident.
  RangeSet<PacketNumber, 3> numbers_;
  PacketNumber forgotten_end_;
  PacketNumber segment_end_;  // One more than the highest number of a packet with a segment.
  TimePoint segment_time_;
  // SACKs are counted in generations. Each reports the packets of its own generation and of the previous one,
  // so every packet is reported several times without acknowledgements of acknowledgements.
  PacketNumber previous_generation_begin_;
  PacketNumber generation_begin_;
  std::uint8_t generation_sack_count_ = 0;
};

}  // namespace hst::core
