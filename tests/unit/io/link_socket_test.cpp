#include <gmock/gmock.h>
#include <poll.h>
#include <sys/socket.h>

#include "io/udp_socket.h"
#include "tests/support/assertions.h"
#include "wire/cleartext_packets.h"
#include "wire/message_buffer.h"
#include "wire/packet_header.h"

namespace hst::io {
namespace {

Bytes encode_protected_packet(core::Route route, std::uint8_t epoch_tag) {
  Bytes datagram(64);
  core::Writer writer(datagram);
  core::encode_header({.destination = {route, epoch_tag}, .segment = core::Segment{}}, writer);
  return datagram;
}

Bytes encode_handshake_packet(core::Route client_route, bool is_peer_link) {
  core::HandshakePacket packet{.id = {client_route},
                               .is_from_client = !is_peer_link,
                               .is_peer_link = is_peer_link,
                               .server_route = !is_peer_link};
  packet.id.token.fill(1);
  Bytes datagram;
  core::append_tagged_message(datagram, packet);
  return datagram;
}

class LinkSocketTest : public testing::Test {
 protected:
  bool is_received_by_link_socket(const Bytes& datagram) {
    sockaddr_storage address;
    const socklen_t size = to_sockaddr(first.get_local_address(), address);
    sendto(sender.get_descriptor(), datagram.data(), datagram.size(), 0,
           reinterpret_cast<sockaddr*>(&address), size);
    pollfd sockets[] = {{first.get_descriptor(), POLLIN}, {link.get_descriptor(), POLLIN}};
    EXPECT_EQ(poll(sockets, 2, kTestTimeout / std::chrono::milliseconds{1}), 1);
    const bool is_link = sockets[1].revents != 0;
    recv(sockets[is_link].fd, nullptr, 0, 0);
    return is_link;
  }

  UdpSocket sender{parse_address("127.0.0.1:0"), 1 << 16};
  UdpSocket first{parse_address("127.0.0.1:0"), 1 << 16};
  UdpSocket link = first.open_link_socket();
};

TEST_F(LinkSocketTest, ReceivesExactlyThePacketsOfLinks) {
  for (const core::Route route :
       {0U, 6U, 7U, 8U, 127U, 128U, 20'007U, core::kRouteCount - 2, core::kRouteCount - 1}) {
    SCOPED_TRACE(route);
    for (std::uint8_t tag = 0; tag < 4; ++tag)
      EXPECT_EQ(is_received_by_link_socket(encode_protected_packet(route, tag)), core::is_link_route(route));
    EXPECT_TRUE(is_received_by_link_socket(encode_handshake_packet(route, true)));
    EXPECT_FALSE(is_received_by_link_socket(encode_handshake_packet(route, false)));
  }
  for (const Bytes& datagram : {Bytes{}, Bytes{0}, Bytes{core::HandshakePacket::kType}, Bytes(64, 0xff)})
    EXPECT_FALSE(is_received_by_link_socket(datagram));
}

TEST_F(LinkSocketTest, ReplacedSendBuffersReceiveNothing) {
  for (int count = 0; count < 3; ++count) {
    first.replace_send_buffer();
    EXPECT_TRUE(is_received_by_link_socket(encode_protected_packet(7, 0)));
    EXPECT_FALSE(is_received_by_link_socket(encode_protected_packet(0, 0)));
  }
}

TEST_F(LinkSocketTest, SecondNodeCannotBindTheAddress) {
  EXPECT_THAT(get_error_message([&] { UdpSocket(first.get_local_address(), 1 << 16); }),
              testing::HasSubstr("Address already in use"));
}

}  // namespace
}  // namespace hst::io
