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
#include "hst/link_keys.h"
#include "hst/types.h"

namespace hst {

// No datagram is larger, whatever EndpointConfig::max_mtu is.
inline constexpr std::size_t kMaxDatagramSize = 9000;

struct ReceivedDatagram {
  SocketAddress source;
  ByteView payload;
};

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
  // If positive, the target refuses with kOverloaded while a commit of its own is overdue by this much.
  Duration max_commit_lag{};
};

enum class PeerLinkState : std::uint8_t { kClosed, kOpening, kOpen };

struct ConnectOptions {
  // If set, an owner with a replicated log also records what a resume needs. The connection fails, and can
  // be resumed, once its owner has been silent for this long and a member of the log group confirms that.
  std::optional<Duration> failover_timeout;
  // Other servers of the cluster. If a log group gives no final offset within 1 s, the client also asks the
  // server that it connected to and these, in turn, for the group's present members.
  std::vector<SocketAddress> lookup_addresses;
  // With a failover_timeout: the logs record each successor, so that another endpoint can take it over.
  bool allows_takeover = false;
};

// What another endpoint needs to take a connection over. It has no packet key, but must stay secret. It
// remains valid through handoffs and resumes, for answer_retention after the end of the ownership `epoch`.
struct TakeoverTicket {
  ConnectionId connection;
  SocketAddress owner_address;
  Epoch epoch;
  Epoch last_epoch;                 // That one, or that of a takeover which has followed it.
  std::uint64_t group_version = 0;  // A ticket with the same epoch and version is equivalent.
  Bytes bytes;
};

struct TakeoverOptions {
  ByteView ticket;               // TakeoverTicket::bytes.
  StreamOffset saved_offset;     // The highest known one. A log that lacks it gives no final offset.
  StreamOffset consumed_offset;  // A resume receives from here on.
  Duration failover_timeout{};
  std::vector<SocketAddress> lookup_addresses;  // As in ConnectOptions, but not empty.
};

// After a takeover, it replaces the ticket of that takeover, which the resume makes void.
TakeoverTicket make_takeover_ticket(const ResumeState& state);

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
  // Server: the client has a failover_timeout and the store is replicated, so the state must be recorded.
  bool is_resumable = false;
  bool allows_takeover = false;        // Server: as in ConnectOptions.
  bool is_arrival_unsettled = false;   // Server: the client or this server has yet to confirm its handoff.
  bool is_handshake_deferred = false;  // Client: an overloaded server has told it to wait.
  double loss_rate = 0;                // Over the last few thousand packets, in both directions.
  // The peer's endpoint has the first written byte, even if its application has not consumed it.
  bool has_peer_received_data = false;
  Duration min_rtt{};      // Unlike smoothed_rtt, it does not grow with a queue.
  Duration request_age{};  // Since the oldest packet that the peer has not answered.
};

// How EndpointConfig::max_buffered_bytes affects a connection's receive buffer.
enum class ReceiveBudgetState : std::uint8_t {
  kUnaffected,
  kExempt,   // It is the one buffer that may exceed the limit, until the application has consumed the excess.
  kBlocked,  // Its last attempt to grow failed, because another buffer was exempt.
};

// All connections of one UDP port, client and server side. One thread uses it at a time.
//
// UdpDriver runs it on a socket. Another driver repeats these steps: advance_time, queue_datagram for each
// datagram received, handle_queued_datagrams, poll_event until it is empty, poll_transmit until it is empty,
// and then a wait for a datagram or get_next_deadline.
class Endpoint {
 public:
  // Throws Error if `config` is invalid.
  Endpoint(EndpointConfig config, TimePoint now);
  ~Endpoint();
  Endpoint(const Endpoint&) = delete;
  Endpoint& operator=(const Endpoint&) = delete;

  // --- Driver ---

  // Sets the time that all other calls use, and applies expired deadlines and the store's commits. An earlier
  // time is ignored. Like every driver call, it throws Error if the delivery store has failed.
  void advance_time(TimePoint now);
  void handle_datagram(const SocketAddress& source, ByteView datagram);
  // Like handle_datagram, with overload control: the endpoint handles a bounded amount of work before each
  // transmission, the most urgent first, and keeps a copy of the other datagrams. A driver passes all that
  // its socket holds, and then calls handle_queued_datagrams(). `arrival_time` is the kernel's receive
  // timestamp, or else the current time.
  void queue_datagram(const SocketAddress& source, ByteView datagram, TimePoint arrival_time);
  // Like queue_datagram for each of `datagrams`, but faster: it prefetches their connections.
  void queue_datagrams(std::span<const ReceivedDatagram> datagrams, TimePoint arrival_time);
  // `is_socket_backlogged` says that the driver stopped reading early. Queries then wait, because a peer that
  // seems silent may only be unread.
  void handle_queued_datagrams(bool is_socket_backlogged = false);
  // Says that the socket has dropped datagrams because it was full. The queue delay grows until that ends.
  void report_socket_overflow();
  std::optional<Event> poll_event();
  // The handle of the event that follows `index` others in the queue, or an invalid one. An application can
  // prefetch its state for that event.
  ConnectionHandle get_queued_event_handle(std::size_t index) const;
  // Writes the next datagram to `buffer`, which must hold kMaxDatagramSize bytes. It first submits the new
  // records to the delivery store, as one batch, unless EndpointConfig::commit_interval delays that.
  std::optional<Transmit> poll_transmit(MutableByteView buffer);
  // The current time if an event or a datagram may be waiting; kNever if nothing is scheduled.
  TimePoint get_next_deadline() const;
  // No order would be committed before this time, so until then a driver may leave the datagrams of clients
  // unread. It should read them when get_next_deadline() is due, because they can prevent a retransmission.
  TimePoint get_input_pause_end_time() const;
  // `callback` runs inside any call that gives an endpoint without waiting events or datagrams some, so a
  // driver of many endpoints need not poll them all. It must not call the Endpoint.
  void set_wakeup_callback(std::function<void()> callback);
  // With a delivery store: `callback` runs, on any thread, when the store has committed. It must make the
  // driver repeat its steps, and must not call the Endpoint.
  void set_commit_callback(std::function<void()> callback);

  // --- Stream ---

  // Starts a connection, which can be written to at once. An empty `server_name` accepts any cluster server.
  ConnectionHandle connect(const SocketAddress& address, const std::string& server_name = {},
                           const ConnectOptions& options = {});
  // Continues a failed connection under a new handle: it resends the written bytes from the final offset, and
  // receives from the consumed offset. Connected follows, or Closed and usually a new ResumeState.
  ConnectionHandle resume(const ResumeState& state);
  // Ends every ownership of another endpoint's connection, and that endpoint's right to resume. Closed
  // follows, with kOwnerLost if the connection can be resumed, and then FinalOffsetResolved. The ResumeState
  // has no written bytes. Throws Error if the ticket is malformed.
  ConnectionHandle take_over(const TakeoverOptions& options);
  // Empty without a failover_timeout or a log group, and during a resume.
  std::optional<TakeoverTicket> make_takeover_ticket(ConnectionHandle handle) const;
  // Gives a client's connection up as after a failure, so that its owner keeps what a resume needs.
  Status detach(ConnectionHandle handle);
  // With a delivery store, the bytes leave when every record up to the next poll_transmit() is committed.
  WriteResult write(ConnectionHandle handle, ByteView data);
  // Like write(), for a backlog that orders and commits should precede. All such writes of the endpoint share
  // one rate, which falls while they meet a delay, and each accepts only its part of that.
  WriteResult write_background(ConnectionHandle handle, ByteView data);
  // The number of bytes that write() would accept now.
  std::size_t get_send_capacity(ConnectionHandle handle) const;
  // Asks for one Writable event when the saved offset advances or the send capacity grows.
  Status request_writable(ConnectionHandle handle);
  // All unread bytes, contiguous. Empty while delivery is stopped. The view is valid until the next driver
  // call.
  ByteView peek(ConnectionHandle handle) const;
  // Delivers the first `size` bytes of peek(). Bytes that are not consumed move with the connection.
  // With a delivery store it appends their record, with a copy of `record_payload`, and their ACK waits for
  // its commit.
  Status consume(ConnectionHandle handle, std::size_t size, ByteView record_payload = {});
  // With deferred acknowledgement: reports that the consumed bytes before `offset` are saved. Every consumed
  // byte must be acknowledged, also after close() or abort().
  Status acknowledge(ConnectionHandle handle, StreamOffset offset);
  // Whether the peer has finished its direction, so that no byte will follow those in peek().
  bool is_peer_finished(ConnectionHandle handle) const;
  // On a frozen connection, the next three calls return kFrozen. They apply here if the handoff aborts.
  // Otherwise they are passed on to the next owner, and are lost if a server or the peer link fails.

  // Ends the outgoing direction (half-close). Idempotent. When both have ended, Closed reports kCompleted.
  Status finish(ConnectionHandle handle);
  // Stops delivery, waits at most the liveness timeout until the written bytes are saved, and then aborts.
  Status close(ConnectionHandle handle, const Reason& reason = {});
  // Ends the connection without waiting.
  Status abort(ConnectionHandle handle, const Reason& reason = {});
  std::optional<ConnectionInfo> get_info(ConnectionHandle handle) const;
  ReceiveBudgetState get_receive_budget_state(ConnectionHandle handle) const;
  // Limits the connection's buffers to `size` bytes, as max_buffered_bytes limits all. If `partner` has a
  // quota, they share that one. Call it once for each handle: a handoff does not move the quota.
  Status set_buffer_quota(ConnectionHandle handle, std::size_t size, ConnectionHandle partner = {});
  // Like get_receive_budget_state(), for that quota.
  ReceiveBudgetState get_receive_quota_state(ConnectionHandle handle) const;
  // Says how long the connection's input currently waits for the application. Its peer then batches its
  // messages, as it does for get_queue_delay().
  void set_input_delay(ConnectionHandle handle, Duration delay);

  // With a replicated store, records that a session of `account` starts, and later that it has ended,
  // wherever that happens. Call it at most once for a connection. It needs EndpointConfig::account_reader.
  Status start_session(ConnectionHandle handle, std::string_view account);
  // Records the session's end in the open batch, while the connection continues to send. The caller consumes
  // nothing more. As after write(), a resume needs a later checkpoint, in which account_reader must find no
  // account. Each later owner calls it too, which records no second end.
  Status record_session_end(ConnectionHandle handle, CloseCause cause, ReasonCode reason_code);
  // After close(): records the end in the open batch, instead of when the written bytes are saved, so that no
  // resume follows that batch. Returns kClosed if the connection has ended with another cause.
  Status end_session(ConnectionHandle handle);

  // --- Resumable state ---

  // A connection can be resumed only if one of these two calls follows its last consume(), write() and
  // finish() before each driver call. Both do nothing unless ConnectionInfo::is_resumable.
  Status record_checkpoint(ConnectionHandle handle, ByteView application_state);
  // Records how the state differs from the last checkpoint and the changes since; empty if it does not. The
  // state of HandoffActivated is the first checkpoint, and that of Accepted is empty.
  Status record_change(ConnectionHandle handle, ByteView change);
  // Like record_change(), after freeze(). The target does not get `change`; a resume from this server does.
  Status record_frozen_change(ConnectionHandle handle, ByteView change);
  // Whether the changes have outgrown their checkpoint. A checkpoint at that time costs O(1) per change.
  bool is_checkpoint_due(ConnectionHandle handle) const;

  // --- Handoff ---

  // Starts to move a server connection. Data flows until FreezeRequested. One attempt runs at a time.
  Status start_handoff(ConnectionHandle handle, const HandoffTarget& target);
  // Answers FreezeRequested. Returns kInvalidState if the attempt of `epoch` has ended, or if a deferred
  // acknowledgement is missing. It includes record_checkpoint(), which also counts if the attempt aborts.
  Status freeze(ConnectionHandle handle, Epoch epoch, ByteView application_state);
  // Votes to abort. A frozen connection may still commit; HandoffFinished tells.
  Status cancel_handoff(ConnectionHandle handle);
  // After a commit, the source closes once the target has confirmed it, even if the client has not. The
  // target then tells the client. Returns kInvalidState without a commit.
  Status waive_client_confirmation(ConnectionHandle handle);
  Status accept_handoff(ConnectionHandle handle);
  Status refuse_handoff(ConnectionHandle handle, const Reason& reason);
  // Opens the peer link to `target` unless it is open, so that the first handoff needs no handshake.
  // Without `sends_keepalives` it sends nothing between handoffs, like a link that a handoff has opened.
  void open_peer_link(const HandoffTarget& target, bool sends_keepalives = true);
  // Sends a message on that link, if it exists, so that get_peer_silence() shows whether `target` still runs.
  void probe_peer_link(const HandoffTarget& target);
  PeerLinkState get_peer_link_state(const HandoffTarget& target) const;
  // How long the peer link to `target` has been overdue for an answer; zero if it is not. It tells a dead
  // target from a silent client.
  Duration get_peer_silence(const HandoffTarget& target) const;

  // --- Endpoint ---

  // Replaces the credentials for later handshakes. The status secret stays, and the link keys are discarded.
  void set_credentials(std::shared_ptr<const Credentials> credentials);
  // Trusts the server `issuer` to name the other side of peer links, until it expires or peer_key_filter
  // rejects it. Send the result only to it. The earlier issuer's keys are discarded.
  IssuerSecret set_link_key_issuer(const PeerIdentity& issuer);
  // Takes results of LinkKeyParty from that issuer. Links to servers without a usable key use certificates.
  // Returns kInvalidArgument if they are malformed.
  Status add_link_keys(ByteView subject, std::span<const Bytes> keys);
  // Applies peer_filter and peer_key_filter to the open peer links, and aborts those that they reject.
  void apply_peer_filter();
  // Aborts the peer links whose PeerIdentity::expiry is not after `wall_time`. Call it periodically.
  void close_expired_links(std::chrono::sys_seconds wall_time);
  // Whether peek() is empty for all recorded connections, because the store is behind or cannot commit.
  bool is_delivery_stalled() const;
  // How long the datagrams of established connections have recently waited. Zero without overload.
  Duration get_queue_delay() const;
  // When another server last reported that it waits for a core. TimePoint::min() if none has.
  TimePoint get_peer_overload_time() const;
  // While `is_busy`, queue_datagram() asks new clients to try again later, as it does under overload.
  void set_busy(bool is_busy);
  // Tells a resumable client that this server has stalled for `stall_duration`. The client asks the log group
  // for a fence once that exceeds its failover_timeout. The request ends within 4 s.
  Status request_failover(ConnectionHandle handle, Duration stall_duration);
  // Whether the process can exit without harm: at most `ignored_handle_count` handles are valid, no peer is
  // waiting for a last packet, and the delivery store has received every record.
  bool is_quiescent(std::size_t ignored_handle_count = 0) const;
  const EndpointStatistics& get_statistics() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace hst
