// Endpoints that exchange datagrams in memory while no time passes.
#include <gtest/gtest.h>

#include "hst/endpoint.h"
#include "wire/cleartext_packets.h"

namespace hst {
namespace {

std::vector<Bytes> take_datagrams(Endpoint& endpoint) {
  std::vector<Bytes> datagrams;
  Bytes buffer(kMaxDatagramSize);
  while (const auto transmit = endpoint.poll_transmit(buffer))
    datagrams.emplace_back(buffer.data(), &buffer[transmit->size]);
  return datagrams;
}

class ListenerTest : public testing::Test {
 protected:
  std::shared_ptr<const Credentials> issue_server_credentials() const {
    const CertifiedKey key =
        issue_certificate(authority, {PeerRole::kServer, "server"}, std::chrono::hours{1});
    return create_tls_credentials({authority.certificate_pem, key.certificate_pem, key.private_key_pem});
  }

  // Returns the client. Unless `should_finish`, it stops at the server's flight.
  std::unique_ptr<Endpoint> run_handshake(Endpoint& server, std::string_view client_address,
                                          bool should_finish = true) const {
    auto client = std::make_unique<Endpoint>(EndpointConfig{.credentials = client_credentials}, TimePoint{});
    client->connect(server_address);
    for (auto flight = take_datagrams(*client); !flight.empty(); flight = take_datagrams(*client)) {
      for (const Bytes& datagram : flight) server.handle_datagram(parse_address(client_address), datagram);
      for (const Bytes& datagram : take_datagrams(server)) {
        if (should_finish || datagram[0] == core::RetryPacket::kType)
          client->handle_datagram(server_address, datagram);
      }
    }
    return client;
  }

  CertifiedKey authority = create_authority("authority", std::chrono::hours{1});
  std::shared_ptr<const Credentials> client_credentials = create_tls_credentials({authority.certificate_pem});
  SocketAddress server_address = parse_address("192.0.2.100:7000");
};

TEST_F(ListenerTest, OneHostCannotOccupyAllPendingHandshakes) {
  for (const char* address_format : {"192.0.2.1:{}", "[2001:db8::{}]:1"}) {
    SCOPED_TRACE(address_format);
    Endpoint server({.credentials = issue_server_credentials(), .max_pending_handshakes = 32}, {});
    for (int index = 1; index <= 40; ++index)
      run_handshake(server, fmt::format(fmt::runtime(address_format), index), /*should_finish=*/false);
    EXPECT_EQ(server.get_statistics().get_drop_count(DropReason::kHandshakeLimit), 16U);
    run_handshake(server, "192.0.2.2:1");
    EXPECT_EQ(server.get_statistics().handshakes_completed, 1U);
  }
}

TEST_F(ListenerTest, ManyHostsCannotKeepAllPendingHandshakes) {
  Endpoint server({.credentials = issue_server_credentials(), .max_pending_handshakes = 32}, {});
  for (int second = 0; second < 6; ++second) {
    server.advance_time(TimePoint{} + std::chrono::seconds{second});
    // They renew every slot that they can, just before the operator's attempt.
    for (int index = 0; index < 64; ++index)
      run_handshake(server, fmt::format("192.0.2.{}:1", 1 + index % 8), /*should_finish=*/false);
    run_handshake(server, "192.0.2.50:1");
  }
  // A handshake keeps its slot for its first second.
  EXPECT_EQ(server.get_statistics().handshakes_completed, 5U);
}

TEST_F(ListenerTest, HandshakeDeferredAtConnectionLimitCompletesOnlyFromValidatedAddress) {
  Endpoint server({.credentials = issue_server_credentials(), .max_connections = 1}, {});
  const SocketAddress client_address = parse_address("192.0.2.1:1");
  Endpoint client({.credentials = client_credentials}, {});
  client.connect(server_address);
  server.handle_datagram(client_address, take_datagrams(client).at(0));
  for (const Bytes& datagram : take_datagrams(server)) client.handle_datagram(server_address, datagram);
  const Bytes last_flight = take_datagrams(client).at(0);

  run_handshake(server, "192.0.2.2:1");
  server.handle_datagram(client_address, last_flight);
  ASSERT_EQ(server.get_statistics().get_drop_count(DropReason::kConnectionLimit), 1U);
  while (const std::optional<Event> event = server.poll_event()) server.abort(event->handle);

  server.handle_datagram(parse_address("192.0.2.3:1"), last_flight);
  EXPECT_EQ(server.get_statistics().connection_count, 0U);
  server.handle_datagram(client_address, last_flight);
  EXPECT_EQ(server.get_statistics().connection_count, 1U);
}

struct EmptyStore final : DeliveryStore {
  Incarnation get_incarnation() const override { return Incarnation{1}; }
  void append_record(const DeliveryRecord&) override {}
  std::uint64_t submit_batch() override { return 0; }
  std::uint64_t poll_committed_position() override { return 0; }
  void set_commit_callback(std::function<void()>) override {}
  DeliveryAnswer find_delivery(const OwnershipId&, ObservedPositions) override { return {}; }
};

TEST_F(ListenerTest, ServerWithDeliveryStoreRequiresStatusSecret) {
  EmptyStore store;
  EndpointConfig config{.credentials = issue_server_credentials(), .delivery_store = &store};
  EXPECT_THROW(Endpoint(config, {}), Error);
  config.status_secret = Secret{1};
  EXPECT_NO_THROW(Endpoint(config, {}));
}

TEST_F(ListenerTest, EndpointWithTheSameKeyDoesNotAnswerStatusQueries) {
  const EndpointConfig config{.credentials = issue_server_credentials()};
  Endpoint owner(config, {});
  Endpoint other_server(config, {});
  const std::unique_ptr<Endpoint> client = run_handshake(owner, "192.0.2.1:1");
  std::size_t query_count = 0;
  for (TimePoint now; now < TimePoint{config.liveness_timeout}; now += std::chrono::seconds{1}) {
    client->advance_time(now);
    for (const Bytes& datagram : take_datagrams(*client)) {
      query_count += datagram[0] == core::StatusQueryPacket::kType;
      other_server.handle_datagram(parse_address("192.0.2.1:1"), datagram);
    }
  }
  EXPECT_GT(query_count, 0U);
  EXPECT_EQ(other_server.get_statistics().status_queries_answered, 0U);
}

}  // namespace
}  // namespace hst
