#include "xdp/kernel_routes.h"

#include <linux/rtnetlink.h>

#include <algorithm>
#include <cstring>

#include "support/errors.h"

namespace hst::xdp {
namespace {

// NUD_STALE is absent: the kernel starts to confirm such an entry only when it sends through it.
constexpr std::uint16_t kUsableNeighborStates = NUD_PERMANENT | NUD_REACHABLE | NUD_DELAY | NUD_PROBE;

constexpr std::size_t kMaxReplySize = 1024;

std::uint8_t get_family(const SocketAddress& address) { return address.is_ipv4() ? AF_INET : AF_INET6; }

// Every part of a request has a multiple of four bytes, so none needs padding.
void append_struct(Bytes& message, const auto& value) {
  message.resize(message.size() + sizeof value);
  std::memcpy(&message[message.size() - sizeof value], &value, sizeof value);
}

// Returns zeros if `bytes` is too short.
template <typename Value>
Value read_struct(ByteView bytes) {
  Value value{};
  if (bytes.size() >= sizeof value) std::memcpy(&value, bytes.data(), sizeof value);
  return value;
}

void append_ip_attribute(Bytes& message, std::uint16_t type, const SocketAddress& address) {
  const ByteView ip = ByteView{address.ip}.last(get_layout(address).address_size);
  append_struct(message, rtattr{static_cast<std::uint16_t>(sizeof(rtattr) + ip.size()), type});
  message.insert(message.end(), ip.begin(), ip.end());
}

// Returns the value of the attribute, or nothing if `attributes` has none of that `type`.
ByteView find_attribute(ByteView attributes, std::uint16_t type) {
  while (true) {
    const auto header = read_struct<rtattr>(attributes);
    if (header.rta_len < sizeof header || header.rta_len > attributes.size()) return {};
    if ((header.rta_type & NLA_TYPE_MASK) == type)
      return attributes.first(header.rta_len).subspan(sizeof header);
    attributes = attributes.subspan(std::min<std::size_t>(RTA_ALIGN(header.rta_len), attributes.size()));
  }
}

}  // namespace

KernelRoutes::KernelRoutes(const NetworkInterface& interface, const SocketAddress& source)
    : interface_index_(interface.index),
      source_(source),
      socket_(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC | SOCK_NONBLOCK, NETLINK_ROUTE)) {
  if (socket_.get() < 0) throw_from_errno("cannot open a netlink socket");
}

std::optional<MacAddress> KernelRoutes::find_next_hop(const SocketAddress& destination) {
  if (destination.is_ipv4() != source_.is_ipv4()) return std::nullopt;
  const std::optional<SocketAddress> neighbor = find_neighbor(destination);
  return neighbor ? find_mac_address(*neighbor) : std::nullopt;
}

std::optional<SocketAddress> KernelRoutes::find_neighbor(const SocketAddress& destination) {
  Bytes request;
  append_struct(request, rtmsg{.rtm_family = get_family(source_)});
  append_ip_attribute(request, RTA_DST, destination);
  append_ip_attribute(request, RTA_SRC, source_);
  const Bytes reply = exchange_messages(RTM_GETROUTE, request);
  if (read_struct<rtmsg>(reply).rtm_type != RTN_UNICAST) return std::nullopt;
  const ByteView attributes = ByteView{reply}.subspan(sizeof(rtmsg));
  // RTA_VIA is a router of the other address family, and RTA_ENCAP a tunnel.
  if (read_struct<int>(find_attribute(attributes, RTA_OIF)) != interface_index_ ||
      !find_attribute(attributes, RTA_VIA).empty() || !find_attribute(attributes, RTA_ENCAP).empty())
    return std::nullopt;
  SocketAddress neighbor = destination;
  const ByteView router = find_attribute(attributes, RTA_GATEWAY);
  if (router.size() == get_layout(source_).address_size)
    std::ranges::copy_backward(router, neighbor.ip.end());
  return neighbor;
}

std::optional<MacAddress> KernelRoutes::find_mac_address(const SocketAddress& neighbor) {
  Bytes request;
  append_struct(request, ndmsg{.ndm_family = get_family(source_), .ndm_ifindex = interface_index_});
  append_ip_attribute(request, NDA_DST, neighbor);
  const Bytes reply = exchange_messages(RTM_GETNEIGH, request);
  if ((read_struct<ndmsg>(reply).ndm_state & kUsableNeighborStates) == 0) return std::nullopt;
  const ByteView address = find_attribute(ByteView{reply}.subspan(sizeof(ndmsg)), NDA_LLADDR);
  if (address.size() != sizeof(MacAddress)) return std::nullopt;
  return read_struct<MacAddress>(address);
}

// The kernel queues its one reply during send().
Bytes KernelRoutes::exchange_messages(std::uint16_t type, ByteView body) {
  Bytes message;
  append_struct(message,
                nlmsghdr{static_cast<std::uint32_t>(sizeof(nlmsghdr) + body.size()), type, NLM_F_REQUEST});
  message.insert(message.end(), body.begin(), body.end());
  if (send(socket_.get(), message.data(), message.size(), 0) < 0) return {};
  message.resize(kMaxReplySize);
  const ssize_t size = recv(socket_.get(), message.data(), message.size(), 0);
  if (std::cmp_less(size, sizeof(nlmsghdr)) || read_struct<nlmsghdr>(message).nlmsg_type == NLMSG_ERROR)
    return {};
  return {message.begin() + sizeof(nlmsghdr), message.begin() + size};
}

}  // namespace hst::xdp
