#include <fmt/core.h>
#include <gtest/gtest.h>

#include "hst/event_loop.h"
#include "support/port_reservation.h"
#include "tests/support/assertions.h"

namespace hst {
namespace {

// Like a NAT, the client's connected socket receives only from the address that it contacts.
std::size_t download_through_connected_socket(EventLoop& loop, Endpoint& client, const SocketAddress& address,
                                              std::size_t expected_size) {
  sockaddr_storage storage{};
  const unsigned address_size = to_sockaddr(address, storage);
  const OwnedDescriptor descriptor{socket(storage.ss_family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)};
  EXPECT_EQ(connect(descriptor.get(), reinterpret_cast<const sockaddr*>(&storage), address_size), 0);
  const ConnectionHandle handle = client.connect(address);
  Bytes buffer(kMaxDatagramSize);
  EXPECT_TRUE(run_until(loop, [&] {
    client.advance_time(read_clock());
    for (ssize_t size = 0; (size = recv(descriptor.get(), buffer.data(), buffer.size(), 0)) > 0;)
      client.queue_datagram(address, ByteView{buffer}.first(size), read_clock());
    client.handle_queued_datagrams();
    while (client.poll_event()) {
    }
    while (const auto transmit = client.poll_transmit(buffer))
      send(descriptor.get(), buffer.data(), transmit->size, 0);
    return client.peek(handle).size() == expected_size;
  }));
  return client.peek(handle).size();
}

TEST(WildcardBindTest, ServerAnswersFromTheContactedAddress) {
  constexpr std::chrono::hours kValidity{1};
  const CertifiedKey authority = create_authority("authority", kValidity);
  const CertifiedKey key = issue_certificate(authority, {PeerRole::kServer, "server"}, kValidity);
  const Bytes payload(30'000);  // Large enough for segmentation offload.
  for (const auto& [wildcard, host] :
       {std::pair{"0.0.0.0", "127.0.0.2"}, {"[::]", "127.0.0.2"}, {"[::]", "[::1]"}}) {
    PortReservation ports;
    const std::uint16_t port = ports.reserve_address().port;
    EventLoop loop;
    Endpoint server({.credentials = create_tls_credentials(
                         {authority.certificate_pem, key.certificate_pem, key.private_key_pem})},
                    read_clock());
    const UdpDriver driver(loop, server, {parse_address(fmt::format("{}:{}", wildcard, port))},
                           [&](const Event& event) {
                             if (!std::holds_alternative<Accepted>(event.details)) return;
                             EXPECT_EQ(server.write(event.handle, payload).size, payload.size());
                           });
    Endpoint client({.credentials = create_tls_credentials({authority.certificate_pem})}, read_clock());
    const SocketAddress address = parse_address(fmt::format("{}:{}", host, port));
    EXPECT_EQ(download_through_connected_socket(loop, client, address, payload.size()), payload.size())
        << wildcard << ' ' << host;
  }
}

}  // namespace
}  // namespace hst
