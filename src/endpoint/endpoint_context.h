#pragma once

#include <deque>

#include "crypto/packet_cipher.h"
#include "endpoint/scheduler.h"
#include "hst/endpoint.h"
#include "stream/offset_buffer.h"
#include "wire/frames.h"

namespace hst::core {

// The services that an Endpoint provides to all of its parts.
struct EndpointContext {
  struct CleartextDatagram {
    SocketAddress destination;
    Bytes bytes;
  };
  struct LinkDatagram {
    ConnectionHandle link;
    ByteView message;
  };

  // Throws Error if `endpoint_config` is invalid.
  EndpointContext(EndpointConfig endpoint_config, TimePoint start_time);

  void schedule(ConnectionHandle handle) {
    const bool was_idle = !scheduler.has_ready();
    scheduler.mark_ready(get_index(handle));
    if (was_idle && wakeup_callback) wakeup_callback();
  }
  void count_drop(DropReason reason) { ++statistics.drops[static_cast<std::size_t>(reason)]; }
  // Drops the datagram if too many are waiting.
  void send_cleartext(const SocketAddress& destination, Bytes datagram);
  template <typename ByteArray>
  ByteArray generate_random() const {
    ByteArray bytes;
    config.random_source(bytes);
    return bytes;
  }
  std::uint64_t get_store_position() const {
    return config.delivery_store ? config.delivery_store->get_position() : 0;
  }
  bool is_at_connection_limit() const {
    return statistics.connection_count >= config.max_connections ||
           statistics.record_count >= kRouteCount - kRouteCount / 8;
  }

  EndpointConfig config;
  TimePoint now;
  const Incarnation incarnation;
  const std::optional<Secret> status_secret;  // Empty if the endpoint is not a server.
  EndpointStatistics statistics;
  BufferBudget buffer_budget;
  BufferBudget link_buffer_budget;
  PacketCipher cipher;
  Scheduler scheduler;
  std::function<void()> wakeup_callback;
  std::size_t closing_count = 0;  // Connections that are repeating their CLOSE.

  std::deque<Event> events;
  std::deque<Event> link_events;
  std::vector<LinkDatagram> link_datagrams;  // From the packet being handled.
  std::deque<CleartextDatagram> cleartext_datagrams;

  // Storage for the packet being handled and the packet being built.
  std::vector<Frame> received_frames;
  Bytes plaintext;
  std::array<std::uint8_t, kBaseDatagramSize> frame_buffer;
};

}  // namespace hst::core
