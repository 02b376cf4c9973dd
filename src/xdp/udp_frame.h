// Ethernet frames that carry one UDP datagram over IPv4 or IPv6.
#pragma once

#include <optional>

#include "hst/endpoint.h"

namespace hst::xdp {

using MacAddress = std::array<std::uint8_t, 6>;

// The two ends of one Ethernet hop.
struct Hop {
  MacAddress local{};
  MacAddress remote{};
};

// The offsets in a frame that has no VLAN tag, IP option or extension header.
struct FrameLayout {
  static constexpr std::size_t kEtherTypeOffset = 12;
  static constexpr std::size_t kIpOffset = 14;
  static constexpr std::size_t kIpv4FragmentOffset = kIpOffset + 6;
  static constexpr std::size_t kUdpHeaderSize = 8;

  std::uint16_t ether_type;
  std::size_t protocol_offset;
  std::size_t source_offset;  // The destination address and the UDP header follow the source address.
  std::size_t address_size;

  constexpr std::size_t get_destination_offset() const { return source_offset + address_size; }
  constexpr std::size_t get_udp_offset() const { return source_offset + 2 * address_size; }
  constexpr std::size_t get_payload_offset() const { return get_udp_offset() + kUdpHeaderSize; }
};

inline constexpr FrameLayout kIpv4Layout{0x0800, FrameLayout::kIpOffset + 9, FrameLayout::kIpOffset + 12, 4};
inline constexpr FrameLayout kIpv6Layout{0x86dd, FrameLayout::kIpOffset + 6, FrameLayout::kIpOffset + 8, 16};
inline constexpr std::uint8_t kIpv4WithoutOptions = 0x45;  // The first byte of the header.

inline const FrameLayout& get_layout(const SocketAddress& address) {
  return address.is_ipv4() ? kIpv4Layout : kIpv6Layout;
}

// For a frame that the filter program has matched with `local_address`. Returns nothing if its length is
// inconsistent, or if no reply may go to its source. It verifies no checksum: virtual interfaces leave
// them unset, and the Endpoint authenticates every datagram.
std::optional<ReceivedDatagram> parse_frame(ByteView frame, const SocketAddress& local_address);

// Returns the size of the frame, which `frame` must be able to hold. Both addresses have the same family.
std::size_t write_frame(const Hop& hop, const SocketAddress& source, const SocketAddress& destination,
                        ByteView payload, MutableByteView frame);

}  // namespace hst::xdp
