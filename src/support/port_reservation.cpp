#include "support/port_reservation.h"

#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>
#include <fstream>
#include <random>

#include "support/errors.h"

namespace hst {
namespace {

constexpr unsigned kFirstPort = 10'240;  // Most services have their default port below it.
constexpr unsigned kEndPort = 65'536;
constexpr unsigned kBlockSize = 32;

// Returns the first port of each block, in random order. Blocks that overlap the kernel's ephemeral ports
// come last, because any socket may take such a port before its node binds it.
std::vector<unsigned> list_port_blocks() {
  unsigned first_ephemeral_port = 32'768;
  unsigned last_ephemeral_port = 60'999;
  std::ifstream{"/proc/sys/net/ipv4/ip_local_port_range"} >> first_ephemeral_port >> last_ephemeral_port;
  std::vector<unsigned> ports;
  for (unsigned port = kFirstPort; port < kEndPort; port += kBlockSize) ports.push_back(port);
  std::ranges::shuffle(ports, std::mt19937{std::random_device{}()});
  std::ranges::partition(ports, [&](unsigned port) {
    return port + kBlockSize <= first_ephemeral_port || port > last_ephemeral_port;
  });
  return ports;
}

OwnedDescriptor create_socket(int family, int type) {
  OwnedDescriptor descriptor{socket(family, type | SOCK_CLOEXEC, 0)};
  if (descriptor.get() < 0) throw_from_errno("cannot create a socket");
  return descriptor;
}

bool can_bind(const SocketAddress& address, int type) {
  sockaddr_storage storage{};
  const unsigned size = to_sockaddr(address, storage);
  return bind(create_socket(storage.ss_family, type).get(), reinterpret_cast<const sockaddr*>(&storage),
              size) == 0;
}

}  // namespace

SocketAddress PortReservation::reserve_address() {
  while (true) {
    if (next_port_ == end_port_) reserve_block();
    const SocketAddress address = parse_address(fmt::format("127.0.0.1:{}", next_port_++));
    if (can_bind(address, SOCK_DGRAM) && can_bind(address, SOCK_STREAM)) return address;
  }
}

// The lock is an abstract socket name: like the ports, it belongs to the network namespace, and the kernel
// releases it when the process ends.
void PortReservation::reserve_block() {
  OwnedDescriptor lock = create_socket(AF_UNIX, SOCK_STREAM);
  for (const unsigned port : list_port_blocks()) {
    sockaddr_un name{.sun_family = AF_UNIX};
    fmt::format_to(name.sun_path + 1, "hst-ports-{}", port);
    if (bind(lock.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name) != 0) continue;
    block_locks_.push_back(std::move(lock));
    next_port_ = port;
    end_port_ = port + kBlockSize;
    return;
  }
  throw_from_errno("cannot reserve a loopback port");
}

}  // namespace hst
