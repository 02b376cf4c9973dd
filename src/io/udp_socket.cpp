#include "io/udp_socket.h"

#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/udp.h>

#include <climits>

#include "io/link_filter.h"

namespace hst::io {
namespace {

// Changes `bind_address` from [::] to 0.0.0.0 if the kernel has no IPv6.
Descriptor create_socket(SocketAddress& bind_address) {
  const int family = bind_address.is_ipv4() ? AF_INET : AF_INET6;
  const int descriptor = socket(family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  if (descriptor < 0 && errno == EAFNOSUPPORT && bind_address.ip == SocketAddress{}.ip) {
    bind_address.ip = parse_address("0.0.0.0:0").ip;
    return create_socket(bind_address);
  }
  return Descriptor{check_result(descriptor, "create a UDP socket")};
}

int set_option(int descriptor, int level, int option, int value) {
  return setsockopt(descriptor, level, option, &value, sizeof value);
}

template <typename Value>
std::optional<Value> get_option(int descriptor, int level, int option) {
  Value value{};
  socklen_t size = sizeof value;
  return getsockopt(descriptor, level, option, &value, &size) == 0 ? std::optional{value} : std::nullopt;
}

// Returns the bound address.
SocketAddress configure_and_bind(int descriptor, const SocketAddress& bind_address, std::size_t buffer_size) {
  // PMTUDISC_PROBE sets don't-fragment and ignores ICMP: only the endpoint's own probes determine the MTU.
  check_result(set_option(descriptor, SOL_IP, IP_MTU_DISCOVER, IP_PMTUDISC_PROBE), "set IP_MTU_DISCOVER");
  if (!bind_address.is_ipv4()) {
    check_result(set_option(descriptor, SOL_IPV6, IPV6_MTU_DISCOVER, IPV6_PMTUDISC_PROBE),
                 "set IPV6_MTU_DISCOVER");
    check_result(set_option(descriptor, SOL_IPV6, IPV6_V6ONLY, 0), "clear IPV6_V6ONLY");
  }
  const int requested_size = static_cast<int>(std::min<std::size_t>(buffer_size, INT_MAX));
  check_result(set_option(descriptor, SOL_SOCKET, SO_RCVBUF, requested_size), "set SO_RCVBUF");
  check_result(set_option(descriptor, SOL_SOCKET, SO_SNDBUF, requested_size), "set SO_SNDBUF");
  set_option(descriptor, SOL_UDP, UDP_GRO, 1);  // On failure, each message holds one datagram.
  check_result(set_option(descriptor, SOL_SOCKET, SO_TIMESTAMPNS, 1), "set SO_TIMESTAMPNS");
  check_result(set_option(descriptor, SOL_SOCKET, SO_RXQ_OVFL, 1), "set SO_RXQ_OVFL");
  // A client has no fixed port, and its source address must follow the routing table.
  if (bind_address.is_wildcard() && bind_address.port != 0) {
    check_result(bind_address.is_ipv4() ? set_option(descriptor, SOL_IP, IP_PKTINFO, 1)
                                        : set_option(descriptor, SOL_IPV6, IPV6_RECVPKTINFO, 1),
                 "request the local address of datagrams");
  }

  sockaddr_storage storage;
  auto* address = reinterpret_cast<sockaddr*>(&storage);
  socklen_t address_size = to_sockaddr(bind_address, storage);
  if (bind(descriptor, address, address_size) != 0) {
    const int error = errno;
    throw_system_error(error, fmt::format("bind UDP address {}", to_string(bind_address)));
  }
  check_result(getsockname(descriptor, address, &address_size), "read the socket's address");
  return from_sockaddr(*address);
}

}  // namespace

UdpSocket::UdpSocket(SocketAddress bind_address, std::size_t buffer_size)
    : descriptor_(create_socket(bind_address)),
      local_address_(configure_and_bind(descriptor_.get(), bind_address, buffer_size)),
      buffer_size_(buffer_size) {}

void UdpSocket::replace_send_buffer() {
  static constexpr sock_filter kSelectFirstSocket[] = {BPF_STMT(BPF_RET | BPF_K, 0)};
  send_descriptor_ = share_address(has_link_socket_ ? get_link_filter() : kSelectFirstSocket);
}

UdpSocket UdpSocket::open_link_socket() {
  has_link_socket_ = true;
  return {share_address(get_link_filter()), local_address_, buffer_size_};
}

Descriptor UdpSocket::share_address(std::span<const sock_filter> filter) {
  Descriptor other = create_socket(local_address_);
  // The public constructor binds without this option, so a second node still cannot bind the address.
  for (const int descriptor : {descriptor_.get(), other.get()})
    check_result(set_option(descriptor, SOL_SOCKET, SO_REUSEPORT, 1), "set SO_REUSEPORT");
  configure_and_bind(other.get(), local_address_, buffer_size_);
  const sock_fprog program{.len = static_cast<unsigned short>(filter.size()),
                           .filter = const_cast<sock_filter*>(filter.data())};
  check_result(setsockopt(other.get(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program, sizeof program),
               "set SO_ATTACH_REUSEPORT_CBPF");
  return other;
}

bool UdpSocket::supports_segmentation_offload() const {
  return get_option<int>(descriptor_.get(), SOL_UDP, UDP_SEGMENT).has_value();
}

std::optional<std::string> UdpSocket::check_buffer_sizes() const {
  // The kernel reports twice the granted size, which includes its own bookkeeping: see socket(7).
  const std::size_t receive_size = get_option<int>(descriptor_.get(), SOL_SOCKET, SO_RCVBUF).value() / 2;
  const std::size_t send_size = get_option<int>(descriptor_.get(), SOL_SOCKET, SO_SNDBUF).value() / 2;
  if (std::min(receive_size, send_size) >= buffer_size_) return std::nullopt;
  return fmt::format(
      "UDP socket {0} requested buffers of {1} bytes, but the kernel granted {2} (receive) and {3} (send), "
      "so bursts may be dropped; raise the sysctls net.core.rmem_max and net.core.wmem_max to {1}",
      to_string(local_address_), buffer_size_, receive_size, send_size);
}

std::uint32_t UdpSocket::read_drop_count() const {
  // SO_RXQ_OVFL reports the same counter, but only with the next datagram that arrives after the drops.
  using MemoryInfo = std::array<std::uint32_t, SK_MEMINFO_VARS>;
  return get_option<MemoryInfo>(descriptor_.get(), SOL_SOCKET, SO_MEMINFO)
      .value_or(MemoryInfo{})[SK_MEMINFO_DROPS];
}

}  // namespace hst::io
