#pragma once

#include <absl/container/btree_set.h>

#include <deque>

#include "connection/capacity_waiters.h"
#include "connection/connection_profile.h"
#include "connection/key_ring.h"
#include "connection/recorder.h"
#include "connection/scheduler.h"
#include "connection/shared_resume_keys.h"
#include "crypto/packet_cipher.h"
#include "handoff/credit.h"
#include "hst/endpoint.h"
#include "stream/offset_buffer.h"
#include "wire/peer_messages.h"

namespace hst::core {

// Throws Error unless `timeout`, the setting `name`, is in the supported range.
void require_timeout(std::string_view name, Duration timeout);

class EarlyHandshakes;

struct TicketIssuer {
  Incarnation incarnation;
  Secret secret;
  std::uint64_t store_position = 0;

  OwnerTicket make_ticket(const ConnectionEpoch& ownership) const;
};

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
  Incarnation get_incarnation(bool is_recorded) const {
    return is_recorded ? config.delivery_store->get_incarnation() : unrecorded_incarnation;
  }
  TicketIssuer get_ticket_issuer(bool is_recorded) const;
  // Null unless the store is replicated.
  const LogGroup* find_local_group() const;
  // Each node is a member of as many logs as its own has members, so this bounds every node's memory.
  void reserve_output_copies() { application.budget.quota.reserved = recorder.get_output_copy_size(); }
  // A ticket must name the members that can answer for it.
  bool can_issue_tickets() const { return find_local_group() == nullptr || find_local_group()->version > 0; }
  bool is_recorded_client(const PeerIdentity& client) const {
    return config.delivery_store != nullptr && (!config.recording_filter || config.recording_filter(client));
  }
  // For a call that is an input to the store. Requires that it is replicated.
  ReplicatedStore& use_replicated_store() {
    is_store_poll_due = true;
    return *recorder.get_replicated_store();
  }
  bool is_at_connection_limit(std::size_t reserved_count = 0) const {
    return statistics.connection_count + reserved_count >= config.max_connections ||
           statistics.record_count >= kRouteCount - kRouteCount / 8;
  }

  EndpointConfig config;
  TimePoint now;
  const Incarnation unrecorded_incarnation;   // No store knows it, so none answers for its connections.
  const std::optional<Secret> status_secret;  // Empty if the endpoint is not a server.
  Recorder recorder;
  KeyRing key_ring{config};
  SharedResumeKeys shared_resume_keys;
  HandoffCredit handoff_credit;
  Duration queue_delay{};       // See Endpoint::get_queue_delay.
  Duration scheduling_delay{};  // The part of `queue_delay` for which the process waits for a core.
  TimePoint socket_overflow_time = kImmediately;  // When the socket last dropped a datagram.
  bool is_store_poll_due = false;
  CapacityWaiters capacity_waiters;
  absl::btree_set<std::pair<ConnectionId, ConnectionHandle>> pending_resumes;
  EarlyHandshakes* early_handshakes = nullptr;  // The ConnectionTable owns and sets it.
  EndpointStatistics statistics;
  ConnectionGroup application;
  ConnectionGroup links;
  PacketCipher cipher;
  Scheduler scheduler;
  std::function<void()> wakeup_callback;
  TimePoint peer_overload_time = kImmediately;  // When a peer link last reported a queue delay.
  std::size_t closing_count = 0;                // Connections that are repeating their CLOSE.

  std::vector<LinkDatagram> link_datagrams;  // From the packet being handled.
  std::deque<CleartextDatagram> cleartext_datagrams;

  // Storage for the packet being handled and the packet or peer message being built.
  std::vector<Frame> received_frames;
  Bytes plaintext;
  Bytes message_buffer;
  std::array<std::uint8_t, kBaseDatagramSize> frame_buffer;
};

}  // namespace hst::core
