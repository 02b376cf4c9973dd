#include <gtest/gtest.h>
#include <malloc.h>

#include "hst/endpoint.h"

namespace hst {
namespace {

using namespace std::chrono_literals;

struct IdleConnectionTest : testing::Test {
  static constexpr std::size_t kSendBufferSize = 1 << 20;

  void open_connections(std::size_t count) {
    while (client_handles.size() < count) {
      client_handles.push_back(client.connect(address));
      run_for(5ms);
    }
    ASSERT_EQ(server_handles.size(), count);
  }

  // The server echoes. With `drops_orders`, the client's datagrams are lost.
  void run_for(Duration duration, bool drops_orders = false) {
    for (const TimePoint end_time = now + duration; now < end_time; now += 1ms) {
      for (const auto& [sender, receiver] : {std::pair{&client, &server}, {&server, &client}}) {
        sender->advance_time(now);
        while (const std::optional<Event> event = sender->poll_event()) {
          if (std::holds_alternative<Accepted>(event->details)) server_handles.push_back(event->handle);
          const ByteView input = sender->peek(event->handle);
          sender->consume(event->handle,
                          sender == &server ? server.write(event->handle, input).size : input.size());
        }
        while (const std::optional<Transmit> transmit = sender->poll_transmit(buffer)) {
          if (!drops_orders || sender == &server)
            receiver->handle_datagram(address, ByteView{buffer}.first(transmit->size));
        }
      }
    }
  }

  void exchange_orders(bool loses_first_packet) {
    for (const ConnectionHandle handle : client_handles)
      ASSERT_EQ(client.write(handle, to_bytes("order")).size, 5);
    run_for(1ms, loses_first_packet);
    run_for(1s);
  }

  const SocketAddress address = parse_address("192.0.2.1:7000");
  CertifiedKey authority = create_authority("authority", 1h);
  CertifiedKey key = issue_certificate(authority, {PeerRole::kServer, "server"}, 1h);
  TimePoint now;
  // No keepalive is due during a test.
  Endpoint client{
      {.credentials = create_tls_credentials({authority.certificate_pem}), .liveness_timeout = 1h}, now};
  Endpoint server{{.credentials = create_tls_credentials(
                       {authority.certificate_pem, key.certificate_pem, key.private_key_pem}),
                   .liveness_timeout = 1h,
                   .send_buffer_size = kSendBufferSize,
                   .receive_buffer_size = 4096},
                  now};
  std::vector<ConnectionHandle> client_handles;
  std::vector<ConnectionHandle> server_handles;
  Bytes buffer = Bytes(kMaxDatagramSize);
};

TEST_F(IdleConnectionTest, LossLeavesNoAllocation) {
  constexpr std::size_t kConnectionCount = 400;
  if (mallinfo2().uordblks == 0) GTEST_SKIP() << "a sanitizer has replaced malloc";
  open_connections(kConnectionCount);
  exchange_orders(/*loses_first_packet=*/false);
  const std::size_t initial_size = mallinfo2().uordblks;
  exchange_orders(/*loses_first_packet=*/true);
  EXPECT_EQ(client.get_info(client_handles.back()).value().consumed_offset, StreamOffset{10});
  // The smallest allocation takes 32 bytes. Freed ones in malloc's thread cache count as used.
  EXPECT_LT(mallinfo2().uordblks, initial_size + 24 * kConnectionCount);
}

TEST_F(IdleConnectionTest, NearbyClientGetsNoFecHistoryAfterLoss) {
  constexpr std::size_t kConnectionCount = 400;
  if (mallinfo2().uordblks == 0) GTEST_SKIP() << "a sanitizer has replaced malloc";
  open_connections(kConnectionCount);
  exchange_orders(/*loses_first_packet=*/true);
  const std::size_t initial_size = mallinfo2().uordblks;
  for (const ConnectionHandle handle : client_handles) ASSERT_EQ(client.write(handle, Bytes(500)).size, 500);
  run_for(10ms);
  // Each reply keeps one block until its late acknowledgement. A history would hold as much at each side.
  EXPECT_LT(mallinfo2().uordblks, initial_size + 1000 * kConnectionCount);
}

TEST_F(IdleConnectionTest, QuotaAboveItsOwnBuffersAppliesOnceAPartnerJoins) {
  constexpr std::size_t kQuota = kSendBufferSize * 3 / 2;
  open_connections(2);
  ASSERT_EQ(server.set_buffer_quota(server_handles[0], kQuota), Status::kOk);
  EXPECT_EQ(server.set_buffer_quota(server_handles[0], kQuota), Status::kInvalidState);
  EXPECT_EQ(server.write(server_handles[0], Bytes(kQuota)).size, kSendBufferSize);
  ASSERT_EQ(server.set_buffer_quota(server_handles[1], kQuota, server_handles[0]), Status::kOk);
  EXPECT_EQ(server.get_send_capacity(server_handles[1]), kQuota - kSendBufferSize);
}

}  // namespace
}  // namespace hst
