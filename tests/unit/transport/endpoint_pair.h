#pragma once

#include <gtest/gtest.h>

#include "hst/endpoint.h"

namespace hst {

using namespace std::chrono_literals;

// A client and an echoing server that exchange datagrams in steps of 1 ms.
struct EndpointPair : testing::Test {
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
          if (sender == &client && !is_client_consuming) continue;
          const ByteView input = sender->peek(event->handle);
          sender->consume(event->handle,
                          sender == &server ? server.write(event->handle, input).size : input.size());
        }
        while (const std::optional<Transmit> transmit = sender->poll_transmit(buffer)) {
          if (transmit_callback) transmit_callback(*transmit);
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
  bool is_client_consuming = true;
  std::function<void(const Transmit&)> transmit_callback;
  Bytes buffer = Bytes(kMaxDatagramSize);
};

}  // namespace hst
