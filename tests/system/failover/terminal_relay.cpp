#include "tests/system/failover/terminal_relay.h"

#include <sys/socket.h>

#include <system_error>

namespace hst::node {

TerminalRelay::TerminalRelay(EventLoop& loop, const SocketAddress& public_address,
                             const SocketAddress& listen_address)
    : gateway_address(listen_address),
      loop_(loop),
      socket_(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)) {
  sockaddr_storage storage{};
  const socklen_t size = to_sockaddr(public_address, storage);
  if (bind(socket_.get(), reinterpret_cast<sockaddr*>(&storage), size) != 0) {
    throw std::system_error(errno, std::generic_category(), "bind");
  }
  loop.watch_descriptor(socket_.get(), {.is_readable = true}, [this](Readiness) { forward_datagram(); });
}

void TerminalRelay::forward_datagram() {
  std::array<std::uint8_t, kMaxDatagramSize> datagram;
  sockaddr_storage storage{};
  auto* address = reinterpret_cast<sockaddr*>(&storage);
  socklen_t address_size = sizeof(storage);
  const ssize_t size = recvfrom(socket_.get(), datagram.data(), datagram.size(), 0, address, &address_size);
  if (size < 0 || std::bernoulli_distribution(loss_rate)(random_)) return;

  const SocketAddress source = from_sockaddr(*address);
  if (!terminal_address_) terminal_address_ = source;
  const bool is_from_terminal = source == terminal_address_;
  if (!is_from_terminal && (is_gateway_muted || source != gateway_address)) return;
  address_size = to_sockaddr(is_from_terminal ? gateway_address : *terminal_address_, storage);
  sendto(socket_.get(), datagram.data(), static_cast<std::size_t>(size), 0, address, address_size);
}

}  // namespace hst::node
