#include "loadtest/runner/round_trip_probe.h"

#include <sys/socket.h>

#include "support/errors.h"

namespace hst::runner {
namespace {

constexpr Duration kProbeInterval = std::chrono::milliseconds{50};
constexpr Duration kProbeTimeout = std::chrono::seconds{5};

// It has the size of a typical order's datagram. Only this host reads `sequence`.
struct Probe {
  enum class Kind : std::uint8_t { kRequest = 1, kReply = 2 };

  Kind kind{};
  std::array<std::uint8_t, 191> padding{};
  std::uint64_t sequence = 0;
};

// A datagram that cannot be sent counts as lost.
void send_datagram(int descriptor, const Probe& probe, const sockaddr_storage& address,
                   socklen_t address_size) {
  sendto(descriptor, &probe, sizeof probe, 0, reinterpret_cast<const sockaddr*>(&address), address_size);
}

}  // namespace

RoundTripProbe::RoundTripProbe(EventLoop& loop, const std::optional<SocketAddress>& echo_address,
                               std::vector<SocketAddress> peer_addresses, Callback callback)
    : loop_(loop), peer_addresses_(std::move(peer_addresses)), callback_(std::move(callback)) {
  if (echo_address) echo_socket_ = open_socket(*echo_address);
  for (const SocketAddress& peer : peer_addresses_) {
    if (!probe_sockets_.contains(peer.is_ipv4()))
      probe_sockets_[peer.is_ipv4()] = open_socket(parse_address(peer.is_ipv4() ? "0.0.0.0:0" : "[::]:0"));
  }
  loop_.post([this] { send_probe(); });
}

OwnedDescriptor RoundTripProbe::open_socket(const SocketAddress& address) {
  sockaddr_storage storage{};
  const socklen_t size = to_sockaddr(address, storage);
  OwnedDescriptor descriptor{socket(storage.ss_family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)};
  if (descriptor.get() < 0 || bind(descriptor.get(), reinterpret_cast<const sockaddr*>(&storage), size) != 0)
    throw_from_errno("cannot bind the round trip probe to " + to_string(address));
  loop_.watch_descriptor(descriptor.get(), {.is_readable = true},
                         [this, number = descriptor.get()](Readiness) { receive_datagram(number); });
  return descriptor;
}

void RoundTripProbe::send_probe() {
  const TimePoint now = read_clock();
  for (; !send_times_.empty() && send_times_.begin()->second + kProbeTimeout < now;
       send_times_.erase(send_times_.begin()))
    callback_(std::nullopt);
  const SocketAddress& peer = peer_addresses_[next_sequence_ % peer_addresses_.size()];
  sockaddr_storage address{};
  const socklen_t address_size = to_sockaddr(peer, address);
  send_times_[next_sequence_] = now;
  send_datagram(probe_sockets_.at(peer.is_ipv4()).get(),
                {.kind = Probe::Kind::kRequest, .sequence = next_sequence_++}, address, address_size);
  loop_.add_timer(now + kProbeInterval, [this] { send_probe(); });
}

void RoundTripProbe::receive_datagram(int descriptor) {
  Probe probe;
  sockaddr_storage source{};
  socklen_t source_size = sizeof source;
  if (recvfrom(descriptor, &probe, sizeof probe, MSG_TRUNC, reinterpret_cast<sockaddr*>(&source),
               &source_size) != sizeof probe)
    return;
  if (descriptor == echo_socket_.get()) {
    if (std::exchange(probe.kind, Probe::Kind::kReply) == Probe::Kind::kRequest)
      send_datagram(descriptor, probe, source, source_size);
  } else if (const auto entry = send_times_.extract(probe.sequence)) {
    callback_(read_clock() - entry.mapped());
  }
}

}  // namespace hst::runner
