#include "loadtest/proxy/relay.h"

#include <gtest/gtest.h>

#include <set>

#include "support/port_reservation.h"

namespace hst::proxy {
namespace {

using namespace std::chrono_literals;

// A relay in front of one node that echoes each datagram.
class RelayTest : public testing::Test {
 protected:
  void start_relay(const scenario::Link& link) {
    scenario::Scenario scenario;
    scenario.classes.emplace_back().link = link;
    relay.emplace(loop, scenario, std::vector{addresses});
  }

  // Sends `payloads` with one offloaded send and returns once `reply_count` replies have arrived.
  std::vector<Bytes> exchange_datagrams(RelaySocket& client, const SocketAddress& destination,
                                        const std::vector<Bytes>& payloads, std::size_t reply_count) {
    std::vector<OutgoingDatagram> requests;
    for (const Bytes& payload : payloads) requests.push_back({destination, 0, 1, payload});
    client.send_batch(requests);
    std::vector<Bytes> replies;
    const TimePoint deadline = read_clock() + 30s;
    while (replies.size() < reply_count && read_clock() < deadline) {
      relay->run_once(read_clock());
      node.receive_batch([&](const IncomingDatagram& datagram) {
        observed_sources.insert(datagram.source);
        node.send_batch({{{datagram.source, 0, 0, {datagram.payload.begin(), datagram.payload.end()}}}});
      });
      client.receive_batch([&](const IncomingDatagram& datagram) {
        EXPECT_EQ(datagram.source, destination);
        replies.emplace_back(datagram.payload.begin(), datagram.payload.end());
      });
    }
    return replies;
  }

  static RelaySocket bind_socket() { return RelaySocket::bind_address(parse_address("127.0.0.1:0")); }

  EventLoop loop;
  PortReservation ports;
  RelaySocket node = bind_socket();
  NodeAddresses addresses{node.get_local_address(), ports.reserve_address(), ports.reserve_address()};
  std::optional<Relay> relay;
  std::set<SocketAddress> observed_sources;
};

TEST_F(RelayTest, KeepsOrderAndBoundariesAndNeverDeliversEarly) {
  start_relay({.rtt = {20ms, 20ms}});
  RelaySocket client = bind_socket();
  const std::vector<Bytes> payloads{Bytes(1400, 1), Bytes(1400, 2), Bytes(1400, 3), Bytes(7, 4),
                                    Bytes(900, 5)};
  const TimePoint send_time = read_clock();
  EXPECT_EQ(exchange_datagrams(client, addresses.public_address, payloads, 5), payloads);
  EXPECT_GE(read_clock() - send_time, 20ms);
  EXPECT_EQ(relay->get_totals().datagram_count, 10);
  EXPECT_EQ(relay->get_totals().byte_count, 2 * 5107);
}

TEST_F(RelayTest, BatchingKeepsOrderAndNeverDeliversEarly) {
  start_relay({.rtt = {300us, 300us}});
  relay->set_batching(true);
  RelaySocket client = bind_socket();
  const std::vector<Bytes> payloads{Bytes(100, 1), Bytes(200, 2), Bytes(300, 3)};
  const TimePoint send_time = read_clock();
  EXPECT_EQ(exchange_datagrams(client, addresses.public_address, payloads, 3), payloads);
  EXPECT_GE(read_clock() - send_time, 300us);
}

TEST_F(RelayTest, TerminalLinkDoesNotApplyToThePeerAddress) {
  start_relay({.loss = 1});
  RelaySocket client = bind_socket();
  exchange_datagrams(client, addresses.public_address, {{1}}, 0);
  EXPECT_EQ(exchange_datagrams(client, addresses.peer_address, {{2}}, 1), std::vector<Bytes>{{2}});
  EXPECT_EQ(relay->get_totals().dropped_count, 1);
}

TEST_F(RelayTest, GivesEachOfManySendersItsOwnAlias) {
  constexpr int kSenderCount = 30'000;
  start_relay({});
  for (int index = 0; index < kSenderCount; ++index) {
    SocketAddress address = parse_address("127.1.0.0:0");
    address.ip[14] = index / 256;
    address.ip[15] = index % 256;
    RelaySocket client = RelaySocket::bind_address(address);
    const std::vector<Bytes> payloads{{address.ip[14], address.ip[15]}};
    ASSERT_EQ(exchange_datagrams(client, addresses.public_address, payloads, 1), payloads);
  }
  EXPECT_EQ(observed_sources.size(), kSenderCount);
}

TEST_F(RelayTest, CountsReceiveBufferOverflow) {
  start_relay({});
  RelaySocket client = bind_socket();
  exchange_datagrams(client, addresses.public_address, std::vector(1200, Bytes(60'000)), 0);
  EXPECT_GT(relay->get_totals().overload_drop_count, 0);
}

TEST_F(RelayTest, ReportsAnAddressInUse) {
  const RelaySocket other = RelaySocket::bind_address(addresses.peer_address);
  EXPECT_THROW(start_relay({}), Error);
}

}  // namespace
}  // namespace hst::proxy
