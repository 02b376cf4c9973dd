#include "bench/harness/tun_packet.h"

#include <netinet/ip.h>
#include <netinet/tcp.h>
#include <unistd.h>

#include <algorithm>

#include "bench/transports/sockets.h"

namespace hst::bench {

constexpr std::size_t kDeviceMtu = 1500;
constexpr std::uint8_t kIpv4WithoutOptions = 0x45;

std::optional<TunPacket> TunPacket::read_from(const OwnedDescriptor& device) {
  std::array<std::uint8_t, kDeviceMtu> buffer;
  for (ssize_t size = 0; (size = read(device.get(), buffer.data(), buffer.size())) > 0;) {
    const std::uint8_t protocol = buffer[offsetof(iphdr, protocol)];
    if (buffer[0] == kIpv4WithoutOptions && (protocol == IPPROTO_TCP || protocol == IPPROTO_UDP))
      return TunPacket{ByteView{buffer}.first(size)};
  }
  return std::nullopt;
}

bool TunPacket::is_tcp_syn() const {
  return bytes_[offsetof(iphdr, protocol)] == IPPROTO_TCP &&
         (bytes_[sizeof(iphdr) + offsetof(tcphdr, th_flags)] & TH_SYN) != 0;
}

std::uint8_t TunPacket::get_destination_host() const { return bytes_[offsetof(iphdr, daddr) + 3]; }
std::uint16_t TunPacket::get_source_port() const { return read_port(sizeof(iphdr)); }
std::uint16_t TunPacket::get_destination_port() const { return read_port(sizeof(iphdr) + 2); }

void TunPacket::reflect_at(TimePoint time, EventLoop& loop, const OwnedDescriptor& device) && {
  // The checksums are sums, so they stay valid.
  std::swap_ranges(&bytes_[offsetof(iphdr, saddr)], &bytes_[offsetof(iphdr, daddr)],
                   &bytes_[offsetof(iphdr, daddr)]);
  loop.add_timer(time, [&device, bytes = std::move(bytes_)] {
    check_condition(write(device.get(), bytes.data(), bytes.size()) > 0, "cannot write to the TUN device");
  });
}

}  // namespace hst::bench
