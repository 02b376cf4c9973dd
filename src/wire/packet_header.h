// The cleartext header of a protected packet (wire-format.md, "Protected packets").
#pragma once

#include <optional>

#include "wire/codec.h"

namespace hst::core {

// The size of every datagram until a probe confirms more.
inline constexpr std::size_t kBaseDatagramSize = 1200;

using PacketNumber = StrongInteger<struct PacketNumberTag>;

constexpr PacketNumber operator+(PacketNumber number, std::uint64_t count) {
  return PacketNumber{number.get_value() + count};
}
constexpr PacketNumber operator-(PacketNumber number, std::uint64_t count) {
  return PacketNumber{number.get_value() - count};
}
constexpr std::uint64_t operator-(PacketNumber end, PacketNumber begin) {
  return end.get_value() - begin.get_value();
}

// The index of a connection in the table of the endpoint that receives the packet.
using Route = std::uint32_t;
inline constexpr Route kRouteCount = 1 << 22;
// An endpoint gives its peer links the last of every so many routes, so that the kernel can tell their
// packets from those of clients.
inline constexpr Route kLinkRouteStride = 8;
constexpr bool is_link_route(Route route) { return route % kLinkRouteStride == kLinkRouteStride - 1; }

// The low bits of an epoch. They narrow down which of a client's keys protects a packet.
constexpr std::uint8_t get_epoch_tag(Epoch epoch) { return epoch.get_value() & 3; }

struct Destination {
  Route route = 0;
  std::uint8_t epoch_tag = 0;

  bool operator==(const Destination&) const = default;
};

struct Acknowledgement {
  static constexpr Duration kDelayUnit = std::chrono::microseconds{8};
  static constexpr Duration kMaxDelay = kDelayUnit * 0xffff;
  static constexpr std::uint64_t kMaxRunLength = 0xff;

  bool is_wide = false;
  StreamOffset saved_offset;  // ACK.
  PacketNumber run_end;       // SACK: the `run_length` packets before this number have arrived.
  std::uint8_t run_length = 0;
  Duration delay{};  // Since the last packet of the run arrived.

  bool operator==(const Acknowledgement&) const = default;
};

struct Segment {
  StreamOffset offset;
  bool has_fin = false;          // FIN follows the data and occupies one offset.
  bool allows_late_ack = false;  // The sender's probe timeout tolerates the long acknowledgement delay.

  bool operator==(const Segment&) const = default;
};

struct PacketHeader {
  Destination destination;
  bool is_wide = false;  // Whether `number` and the segment's offset take 4 bytes instead of 2.
  bool has_frames = false;
  PacketNumber number;
  std::optional<Acknowledgement> acknowledgement;
  std::optional<Segment> segment;

  std::size_t get_size() const {
    const std::size_t field_size = is_wide ? 4 : 2;
    std::size_t size = 4 + field_size;  // The flags, the destination and the number.
    if (acknowledgement) size += acknowledgement->is_wide ? 11 : 7;
    if (segment) size += field_size;
    return size;
  }
  bool operator==(const PacketHeader&) const = default;
};

// The receiver's values, to which truncated fields are expanded as closely as possible.
struct ExpansionBase {
  PacketNumber number;
  StreamOffset segment_offset;
  StreamOffset saved_offset;
  PacketNumber run_end;
};

// The header with every field at full width, so that a wrong expansion fails authentication.
using AssociatedData = std::array<std::uint8_t, 32>;

inline bool is_protected_packet(ByteView datagram) { return !datagram.empty() && datagram[0] < 0x80; }
// Requires is_protected_packet(). The flag is not authenticated yet.
bool has_segment(ByteView datagram);
std::optional<Destination> decode_destination(ByteView datagram);
void encode_header(const PacketHeader& header, Writer& writer);
// The result is meaningful if `reader` is still valid.
PacketHeader decode_header(Reader& reader, const ExpansionBase& base);
AssociatedData make_associated_data(const PacketHeader& header);

}  // namespace hst::core
