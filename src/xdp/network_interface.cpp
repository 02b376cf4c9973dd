#include "xdp/network_interface.h"

#include <ifaddrs.h>
#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <memory>
#include <system_error>

#include "support/errors.h"
#include "support/files.h"

namespace hst::xdp {
namespace {

std::string find_interface_name(const SocketAddress& address) {
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) throw_from_errno("cannot list the network interfaces");
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> list(first, freeifaddrs);
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    const int family = entry->ifa_addr == nullptr ? AF_UNSPEC : entry->ifa_addr->sa_family;
    if ((family != AF_INET && family != AF_INET6) || from_sockaddr(*entry->ifa_addr).ip != address.ip)
      continue;
    const std::string label = entry->ifa_name;  // An alias has the form NAME:SUFFIX.
    return label.substr(0, label.find(':'));
  }
  throw Error(ErrorKind::kSystem, fmt::format("no network interface has the address {}", to_string(address)));
}

std::string_view get_remedy(int error) {
  switch (error) {
    case EPERM:
    case EACCES:
    case ENOBUFS:
      return "; AF_XDP needs CAP_BPF, CAP_IPC_LOCK, CAP_NET_ADMIN and CAP_NET_RAW";
    case EBUSY:
    case EEXIST:
      return "; another process uses XDP on that interface";
    default:
      return "";
  }
}

}  // namespace

NetworkInterface find_interface(const SocketAddress& address) {
  if (address.is_wildcard())
    throw_invalid_input("AF_XDP needs the address of one interface, not the wildcard {}", to_string(address));
  NetworkInterface interface{find_interface_name(address)};
  const OwnedDescriptor control_socket{socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0)};
  ifreq request{};
  interface.name.copy(request.ifr_name, IFNAMSIZ - 1);
  const auto read_property = [&](unsigned operation) -> const ifreq& {
    if (ioctl(control_socket.get(), operation, &request) != 0)
      throw_from_errno("cannot query the network interface " + interface.name);
    return request;
  };
  if (read_property(SIOCGIFHWADDR).ifr_hwaddr.sa_family != ARPHRD_ETHER)
    throw_invalid_input("AF_XDP needs an Ethernet interface, but {} is on {}", to_string(address),
                        interface.name);
  std::copy_n(request.ifr_hwaddr.sa_data, interface.mac_address.size(), interface.mac_address.begin());
  interface.index = read_property(SIOCGIFINDEX).ifr_ifindex;
  interface.mtu = read_property(SIOCGIFMTU).ifr_mtu;

  ethtool_channels channels{.cmd = ETHTOOL_GCHANNELS};
  request.ifr_data = reinterpret_cast<char*>(&channels);
  ioctl(control_socket.get(), SIOCETHTOOL, &request);  // A driver with one queue may not support it.
  interface.receive_queue_count = std::max(channels.rx_count + channels.combined_count, 1U);
  return interface;
}

int check_xdp_result(int result, std::string_view operation, const NetworkInterface& interface) {
  if (result >= 0) return result;
  throw Error(ErrorKind::kSystem, fmt::format("cannot {} for {}: {}{}", operation, interface.name,
                                              std::system_category().message(-result), get_remedy(-result)));
}

}  // namespace hst::xdp
