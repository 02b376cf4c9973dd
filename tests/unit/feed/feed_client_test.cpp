#include "hst/feed_client.h"

#include <gtest/gtest.h>

namespace hst {
namespace {

using namespace std::chrono_literals;

void transfer_datagrams(Endpoint& sender, const SocketAddress& source, Endpoint* receiver) {
  std::array<std::uint8_t, kMaxDatagramSize> buffer{};
  while (const std::optional<Transmit> transmit = sender.poll_transmit(buffer)) {
    if (receiver != nullptr) receiver->handle_datagram(source, ByteView{buffer}.first(transmit->size));
  }
}

TEST(FeedClientTest, SlowConsumerCompletesItsHandshakeWithARestartedNode) {
  const CertifiedKey authority = create_authority("test", 1h);
  TimePoint now{1h};
  const auto make_config = [&](const PeerIdentity& identity) {
    const CertifiedKey key = issue_certificate(authority, identity, 1h);
    return EndpointConfig{.credentials = create_tls_credentials(
                              {authority.certificate_pem, key.certificate_pem, key.private_key_pem})};
  };
  const SocketAddress consumer_address = parse_address("127.0.0.1:1");
  const SocketAddress node_address = parse_address("127.0.0.1:2");
  Endpoint consumer(make_config({PeerRole::kClient, "consumer"}), now);
  Endpoint node(make_config({PeerRole::kServer, "gateway"}), now);
  FeedClient client(consumer, {}, [](const FeedRecord&) {});
  client.set_nodes({{"gateway", node_address}}, now);

  bool has_request = false;
  for (int iteration = 0; iteration < 60 && !has_request; ++iteration) {
    const bool is_node_running = iteration >= 30;
    now += 2100ms;  // The duration of the consumer's callback.
    consumer.advance_time(now);
    node.advance_time(now);
    transfer_datagrams(node, node_address, &consumer);
    while (const std::optional<Event> event = consumer.poll_event()) client.handle_event(*event, now);
    client.advance_time(now);
    transfer_datagrams(consumer, consumer_address, is_node_running ? &node : nullptr);
    while (const std::optional<Event> event = node.poll_event())
      has_request |= !node.peek(event->handle).empty();
  }
  EXPECT_TRUE(has_request);
}

}  // namespace
}  // namespace hst
