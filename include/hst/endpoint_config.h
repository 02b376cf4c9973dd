#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "hst/credentials.h"
#include "hst/delivery_store.h"
#include "hst/events.h"
#include "hst/types.h"

namespace hst {

// One state transition. The views are valid during the callback.
struct TraceRecord {
  TimePoint time;
  ConnectionId connection;
  Epoch epoch;               // For a handoff machine, the epoch of the attempt.
  std::string_view machine;  // "source", "target", "client" or "connection".
  std::string_view from_state;
  std::string_view to_state;
  std::string_view trigger;
};

// What a packet analyzer needs to decrypt one epoch of one connection.
struct KeyLogRecord {
  ConnectionId connection;
  Epoch epoch;
  std::uint32_t client_route;
  std::uint32_t server_route;
  Secret secret;
};

// The CPU time that the calling thread has used.
Duration read_thread_cpu_time();

struct EndpointConfig {
  // At 250 commits per second, a longer interval has little CPU left to save.
  static constexpr Duration kMaxCommitInterval = std::chrono::milliseconds{4};

  // Required. An endpoint with a kServer certificate accepts connections and handoffs.
  std::shared_ptr<const Credentials> credentials;
  // Server: records every consumed byte range, answers final-offset queries and supplies the incarnation. It
  // must outlive the Endpoint. Without it, the final offset after a crash is unknown.
  DeliveryStore* delivery_store = nullptr;
  // Server: authenticates final-offset answers across restarts. Required with `delivery_store`, otherwise
  // random by default. No two endpoints may share it, or one could answer for the other's connections.
  std::optional<Secret> status_secret;
  // If true, the ACK of a consumed byte also waits for acknowledge().
  bool defer_acknowledgement = false;
  // Server: a target refuses a connection whose source has another value. At most 64 bytes.
  std::string application_protocol;
  // Server: the format of what this application passes to freeze(), record_checkpoint() and record_change().
  std::uint32_t state_version = 0;

  // Silence after which a connection ends. Clients send a keepalive after a sixth of it.
  Duration liveness_timeout = std::chrono::seconds{30};
  // Source: how long the target, and then the client, may take to become ready.
  Duration prepare_timeout = std::chrono::seconds{5};
  // Source: how long the application may take from FreezeRequested to freeze().
  Duration freeze_timeout = std::chrono::seconds{1};
  // Source: how long a frozen connection waits for a silent target before the source votes to abort.
  Duration vote_timeout = std::chrono::milliseconds{500};
  // Client: how long to ask for the final offset after a failure.
  Duration final_offset_timeout = std::chrono::seconds{60};
  // Server: the least time between two batches for `delivery_store`, unless a handoff or a resume waits. By
  // default it follows the load if the store is replicated, from zero when idle, and is otherwise zero.
  std::optional<Duration> commit_interval;

  // Limits for each connection, at most 1 GiB. Memory is allocated only for the bytes that are buffered.
  std::size_t send_buffer_size = std::size_t{16} << 20;
  std::size_t receive_buffer_size = std::size_t{16} << 20;
  // Server: a lower receive_buffer_size for connections that arrive by a handshake, or resume without a
  // state.
  std::size_t max_accepted_receive_buffer_size = SIZE_MAX;
  // While all buffers together exceed this size, only one of each direction at a time grows beyond 64 KiB.
  std::size_t max_buffered_bytes = std::size_t{1} << 30;
  // Delivery stalls while the records that the store has not committed exceed this size.
  std::size_t max_uncommitted_bytes = std::size_t{16} << 20;
  std::size_t max_application_state_size = std::size_t{1} << 20;
  // Further handshakes are ignored and further handoffs are refused.
  std::size_t max_connections = 1'000'000;
  // Server: only a handshake with a client certificate, and no resume, takes the last of those connections.
  std::size_t reserved_connection_count = 0;
  // Incomplete server handshakes. From a quarter of this number on, clients must return a retry cookie.
  std::size_t max_pending_handshakes = 4096;
  // The largest IP packet to probe for. Datagrams are at most 1,200 bytes until a probe succeeds.
  std::size_t max_mtu = 1500;

  // Must be unpredictable, except in simulation.
  std::function<void(MutableByteView)> random_source = fill_random;
  // Measures the work of Endpoint::queue_datagram(). A simulation replaces it.
  std::function<Duration()> cpu_clock = read_thread_cpu_time;

  // No callback may call the Endpoint.

  // Target: decodes the state before the vote, and returns a reason to refuse it. The same value arrives
  // as an event if the handoff commits. By default every state is accepted.
  std::function<std::optional<Reason>(ConnectionHandle, const HandoffActivated&)> state_validator;
  // Server: the account in an application state that the validator has accepted. A connection that arrives
  // with an account continues the session that Endpoint::start_session() has started.
  std::function<std::string(ByteView application_state)> account_reader;
  // Server: a close() of a frozen connection, here or at an earlier owner, has reached its owner. If the
  // result is true, the application calls close() again after its queued output. By default the close applies
  // at once.
  std::function<bool(ConnectionHandle, const Reason&)> deferred_close_handler;
  // Whether the server with this certificate name may have a peer link. By default all may.
  std::function<bool(const std::string& name)> peer_filter;
  // Server: the address that a client is told in place of another server's `public_address`, such as one in
  // the client's address family. By default it is unchanged.
  std::function<SocketAddress(const SocketAddress& public_address, const SocketAddress& client_address)>
      public_address_selector;
  // Whether the server with this PeerIdentity::key_fingerprint may have a peer link. By default all may.
  std::function<bool(const std::string& key_fingerprint)> peer_key_filter;
  // Whether a new client's connection uses `delivery_store`. By default all do. One that does not, such as
  // an operator's, never waits for the store, cannot be handed off, and has no final offset after a crash.
  std::function<bool(const PeerIdentity&)> recording_filter;
  // Server: starts `task`, the TLS work of a handshake, on another thread, and afterwards runs `completion`
  // on the Endpoint's thread. If it is empty or returns false, the Endpoint does the work itself.
  std::function<bool(const std::function<void()>& task, const std::function<void()>& completion)>
      handshake_runner;
  std::function<void(const TraceRecord&)> trace_callback;
  std::function<void(const KeyLogRecord&)> key_log_callback;
};

}  // namespace hst
