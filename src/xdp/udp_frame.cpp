#include "xdp/udp_frame.h"

#include <netinet/ip.h>
#include <netinet/ip6.h>
#include <netinet/udp.h>

#include <algorithm>
#include <cstring>

namespace hst::xdp {
namespace {

constexpr std::uint8_t kHopLimit = 64;

struct EthernetHeader {
  MacAddress destination;
  MacAddress source;
  std::uint16_t ether_type;
};

template <typename Value>
Value load_value(const std::uint8_t* bytes) {
  Value value;
  std::memcpy(&value, bytes, sizeof value);
  return value;
}

void store_value(std::uint8_t* bytes, const auto& value) { std::memcpy(bytes, &value, sizeof value); }

// The Internet checksum of `bytes` and of the words in `sum`. Both are in network byte order, like the
// result.
std::uint16_t compute_checksum(ByteView bytes, std::uint64_t sum = 0) {
  for (; bytes.size() >= sizeof(std::uint64_t); bytes = bytes.subspan(sizeof(std::uint64_t))) {
    const auto words = load_value<std::uint64_t>(bytes.data());
    sum += (words >> 32) + (words & UINT32_MAX);
  }
  for (std::size_t index = 0; index < bytes.size(); ++index)
    sum += htons(bytes[index] << (index % 2 == 0 ? 8 : 0));
  while (sum > UINT16_MAX) sum = (sum >> 16) + (sum & UINT16_MAX);
  return static_cast<std::uint16_t>(~sum);
}

// The kernel discards the same sources. A reply to one would reach this machine itself, or many machines.
bool is_valid_source(const SocketAddress& source) {
  constexpr std::uint8_t kFirstIpv4MulticastByte = 224;
  const bool is_group =
      source.is_ipv4() ? source.ip[12] >= kFirstIpv4MulticastByte : source.ip[0] == UINT8_MAX;
  return !is_group && !source.is_loopback() && !source.is_wildcard() && source.port != 0;
}

// Leaves the addresses and the checksum zero.
void write_ip_header(bool is_ipv4, std::uint16_t udp_size, std::uint8_t* bytes) {
  if (is_ipv4) {
    store_value(bytes, iphdr{.tot_len = htons(sizeof(iphdr) + udp_size),
                             .frag_off = htons(IP_DF),
                             .ttl = kHopLimit,
                             .protocol = IPPROTO_UDP});
    bytes[0] = kIpv4WithoutOptions;
  } else {
    constexpr std::uint32_t kVersionWord = 6 << 28;
    store_value(
        bytes,
        ip6_hdr{.ip6_ctlun = {.ip6_un1 = {htonl(kVersionWord), htons(udp_size), IPPROTO_UDP, kHopLimit}}});
  }
}

}  // namespace

std::optional<ReceivedDatagram> parse_frame(ByteView frame, const SocketAddress& local_address) {
  const FrameLayout& layout = get_layout(local_address);
  if (frame.size() < layout.get_payload_offset()) return std::nullopt;
  const auto udp = load_value<udphdr>(&frame[layout.get_udp_offset()]);
  const std::size_t udp_size = ntohs(udp.len);  // A short frame is padded.
  if (udp_size < sizeof udp || udp_size > frame.size() - layout.get_udp_offset()) return std::nullopt;

  SocketAddress source{local_address.ip, ntohs(udp.source)};
  std::copy_n(&frame[layout.source_offset], layout.address_size, source.ip.end() - layout.address_size);
  if (&get_layout(source) != &layout || !is_valid_source(source)) return std::nullopt;
  return ReceivedDatagram{source, frame.subspan(layout.get_payload_offset(), udp_size - sizeof udp)};
}

std::size_t write_frame(const Hop& hop, const SocketAddress& source, const SocketAddress& destination,
                        ByteView payload, MutableByteView frame) {
  const FrameLayout& layout = get_layout(source);
  const bool is_ipv4 = &layout == &kIpv4Layout;
  const auto udp_size = static_cast<std::uint16_t>(sizeof(udphdr) + payload.size());
  frame = frame.first(layout.get_udp_offset() + udp_size);
  store_value(frame.data(), EthernetHeader{hop.remote, hop.local, htons(layout.ether_type)});
  const MutableByteView packet = frame.subspan(FrameLayout::kIpOffset);
  write_ip_header(is_ipv4, udp_size, packet.data());
  std::copy(source.ip.end() - layout.address_size, source.ip.end(), &frame[layout.source_offset]);
  std::copy(destination.ip.end() - layout.address_size, destination.ip.end(),
            &frame[layout.get_destination_offset()]);
  if (is_ipv4) store_value(&packet[offsetof(iphdr, check)], compute_checksum(packet.first(sizeof(iphdr))));

  std::uint8_t* udp = &frame[layout.get_udp_offset()];
  store_value(udp,
              std::array<std::uint16_t, 4>{htons(source.port), htons(destination.port), htons(udp_size)});
  // In libstdc++ 12, std::ranges::copy copies constant bytes one at a time.
  std::copy(payload.begin(), payload.end(), udp + sizeof(udphdr));
  // The pseudo-header consists of the addresses, the protocol and the size.
  const std::uint16_t checksum =
      compute_checksum(frame.subspan(layout.source_offset), htons(IPPROTO_UDP) + htons(udp_size));
  store_value(udp + offsetof(udphdr, check), checksum == 0 ? std::uint16_t{UINT16_MAX} : checksum);
  return frame.size();
}

}  // namespace hst::xdp
