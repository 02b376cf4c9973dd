// The transport without I/O: datagrams and time go in; datagrams, events and a deadline come out.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "hst/address.h"
#include "hst/endpoint_config.h"
#include "hst/endpoint_statistics.h"
#include "hst/error.h"
#include "hst/events.h"
#include "hst/types.h"

namespace hst {

// No datagram is larger, whatever EndpointConfig::max_mtu is.
inline constexpr std::size_t kMaxDatagramSize = 9000;

struct Transmit {
  SocketAddress destination;
  std::size_t size = 0;
  // Consecutive datagrams with the same destination and the same nonzero flow belong to one connection, and
  // may share a segmentation-offload send.
  std::uint64_t flow = 0;
};

struct [[nodiscard]] WriteResult {
  Status status = Status::kOk;
  std::size_t size = 0;  // Bytes accepted. If fewer than offered with kOk, Writable follows.
};

struct HandoffTarget {
  std::string name;              // The name in the target's certificate; empty accepts any cluster server.
  SocketAddress peer_address;    // Where this server reaches the target.
  SocketAddress public_address;  // Where the client reaches the target.
};

struct ConnectionInfo {
  ConnectionId id;  // Zero until the handshake is complete.
  Epoch epoch;
  SocketAddress peer_address;
  Duration smoothed_rtt{};
  // Outgoing direction: saved_offset <= sent_offset <= written_offset.
  StreamOffset saved_offset;
  StreamOffset sent_offset;
  StreamOffset written_offset;
  // Incoming direction: acknowledged_offset <= consumed_offset, which is the offset of peek()'s first byte.
  StreamOffset acknowledged_offset;
  StreamOffset consumed_offset;
};

// How EndpointConfig::max_buffered_bytes affects a connection's receive buffer.
enum class ReceiveBudgetState : std::uint8_t {
  kUnaffected,
  kExempt,   // It is the one buffer that may exceed the limit, until the application has consumed the excess.
  kBlocked,  // Its last attempt to grow failed, because another buffer was exempt.
};

// All connections of one UDP port, client and server side. One thread uses it at a time.
//
// UdpDriver runs it on a socket. Another driver repeats these steps: advance_time, handle_datagram for each
// datagram received, poll_event until it is empty, poll_transmit until it is empty, and then a wait for a
// datagram or get_next_deadline.
class Endpoint {
 public:
  // Throws Error if `config` is invalid.
  Endpoint(EndpointConfig config, TimePoint now);
  ~Endpoint();
  Endpoint(const Endpoint&) = delete;
  Endpoint& operator=(const Endpoint&) = delete;

  // --- Driver ---

  // Sets the time that all other calls use, and applies expired deadlines. An earlier time is ignored.
  void advance_time(TimePoint now);
  void handle_datagram(const SocketAddress& source, ByteView datagram);
  std::optional<Event> poll_event();
  // Writes the next datagram to `buffer`, which must hold kMaxDatagramSize bytes. Throws Error if the
  // delivery store cannot commit.
  std::optional<Transmit> poll_transmit(MutableByteView buffer);
  // Optional: like poll_transmit, but only for handoff votes, and for the state of a frozen connection whose
  // ACK and written bytes have all been sent. These may leave before the application's group commit.
  std::optional<Transmit> poll_vote_transmit(MutableByteView buffer);
  // The current time if an event or a datagram may be waiting; kNever if nothing is scheduled.
  TimePoint get_next_deadline() const;
  // `callback` runs inside any call that gives an endpoint without waiting events or datagrams some, so a
  // driver of many endpoints need not poll them all. It must not call the Endpoint.
  void set_wakeup_callback(std::function<void()> callback);

  // --- Stream ---

  // Starts a connection, which can be written to at once. An empty `server_name` accepts any cluster server.
  ConnectionHandle connect(const SocketAddress& address, const std::string& server_name = {});
  WriteResult write(ConnectionHandle handle, ByteView data);
  // The number of bytes that write() would accept now.
  std::size_t get_send_capacity(ConnectionHandle handle) const;
  // Asks for one Writable event when the saved offset next advances.
  Status request_writable(ConnectionHandle handle);
  // All unread bytes, contiguous. Empty while delivery is stopped. The view is valid until the next driver
  // call or consume() on this handle.
  ByteView peek(ConnectionHandle handle) const;
  // Delivers the first `size` bytes of peek(). Bytes that are not consumed move with the connection.
  Status consume(ConnectionHandle handle, std::size_t size);
  // With deferred acknowledgement: reports that the consumed bytes before `offset` are saved. Every consumed
  // byte must be acknowledged, also after close() or abort().
  Status acknowledge(ConnectionHandle handle, StreamOffset offset);
  // Whether the peer has finished its direction, so that no byte will follow those in peek().
  bool is_peer_finished(ConnectionHandle handle) const;
  // Ends the outgoing direction (half-close). Idempotent. When both have ended, Closed reports kCompleted.
  Status finish(ConnectionHandle handle);
  // Stops delivery, waits at most the liveness timeout until the written bytes are saved, and then aborts.
  Status close(ConnectionHandle handle, std::string_view reason = {});
  // Ends the connection without waiting. The peer receives the first 256 bytes of `reason`.
  Status abort(ConnectionHandle handle, std::string_view reason = {});
  std::optional<ConnectionInfo> get_info(ConnectionHandle handle) const;
  ReceiveBudgetState get_receive_budget_state(ConnectionHandle handle) const;

  // --- Handoff ---

  // Starts to move a server connection. Data flows until FreezeRequested. One attempt runs at a time.
  Status start_handoff(ConnectionHandle handle, const HandoffTarget& target);
  // Answers FreezeRequested. Returns kInvalidState if a consumed byte is unacknowledged or the attempt ended.
  Status freeze(ConnectionHandle handle, ByteView application_state);
  // Votes to abort. A frozen connection may still commit; HandoffFinished tells.
  Status cancel_handoff(ConnectionHandle handle);
  Status accept_handoff(ConnectionHandle handle);
  Status refuse_handoff(ConnectionHandle handle, std::string_view reason);
  // Opens the peer link to `target` unless it is open, so that the first handoff needs no handshake.
  void open_peer_link(const HandoffTarget& target);
  // How long the peer link to `target` has been overdue for an answer; zero if it is not. It tells a dead
  // target from a silent client.
  Duration get_peer_silence(const HandoffTarget& target) const;

  // --- Endpoint ---

  // Replaces the credentials for later handshakes. The status secret stays.
  void set_credentials(std::shared_ptr<const Credentials> credentials);
  // Whether the process can exit without harm: at most `ignored_handle_count` handles are valid, and no peer
  // is waiting for a last packet.
  bool is_quiescent(std::size_t ignored_handle_count = 0) const;
  const EndpointStatistics& get_statistics() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace hst
