#include "support/port_reservation.h"

#include <sys/socket.h>
#include <sys/un.h>

#include <random>

#include "support/errors.h"

namespace hst {
namespace {

// The range ends below Linux's default ephemeral ports, which start at 32768.
constexpr unsigned kFirstPort = 10'240;
constexpr unsigned kBlockSize = 32;
constexpr unsigned kBlockCount = (32'768 - kFirstPort) / kBlockSize;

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
  const unsigned first_block = std::random_device{}() % kBlockCount;
  for (unsigned attempt = 0; attempt < kBlockCount; ++attempt) {
    const unsigned port = kFirstPort + (first_block + attempt) % kBlockCount * kBlockSize;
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
