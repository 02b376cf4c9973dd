// A client's stream to a cluster: the logon, and resumes after a failure. See docs/guides/client.md.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "hst/endpoint.h"
#include "hst/logon.h"

namespace hst {

class Client;
namespace core {
struct PendingLogon;
struct Outage;
class RetainedInput;
}  // namespace core

struct ServerAddress {
  std::string name;  // The name in the server's certificate; empty accepts any cluster server.
  SocketAddress address;
};

struct LogonOptions {
  std::vector<ServerAddress> servers;             // The admission nodes, which are tried in cyclic order.
  std::optional<std::size_t> first_server_index;  // Modulo their number. Random by default.
  std::string token;
  LogonParameters parameters = kDefaultLogonParameters;
  std::optional<Duration> failover_timeout;  // See ConnectOptions. resume() requires it.
  // The offset of the first written byte. To resend on a new logon, pass the earlier final offset, so that
  // every reported offset refers to the same input.
  StreamOffset initial_offset;
  // If true, write() is possible from LogonSent on, which saves a round trip. No other server is tried then.
  bool is_pipelined = false;
  // A further handshake starts when none has completed for this long. It doubles with each round over
  // `servers`, up to 4 s.
  Duration attempt_interval = std::chrono::milliseconds{500};
  // No handshake starts later than this.
  Duration retry_timeout = std::chrono::seconds{30};
  // Only for an edge. Its connection allows a takeover, and `account_callback` runs before Connected is
  // queued.
  std::optional<EdgeLogon> edge;
  std::function<void(const AccountDigest&)> account_callback;
};

// Only with LogonOptions::is_pipelined: a handshake is complete, and the logon request is written.
struct LogonSent {};

// The cluster has rejected the logon. Closed follows, with the ReasonCode.
struct LogonRejected {
  std::string reason;
};

// A new owner continues both directions after resume().
struct Resumed {
  StreamOffset final_offset;  // Of the failure. The bytes from here on are sent again.
};

// Connected reports the accepted logon. Closed and FinalOffsetResolved report each failure, that of a logon
// or a resume included. FinalOffsetResolved::resume_state stays in the Connector: ask can_resume().
using ConnectorEvent = std::variant<Readable, Writable, LogonSent, LogonRejected, Connected, HandoffPreparing,
                                    HandoffFinished, Closed, FinalOffsetResolved, Resumed>;

// The outgoing offsets as the servers' logs count them, the logon request included.
struct LoggedOffsets {
  StreamOffset saved_offset;
  StreamOffset sent_offset;
  std::optional<StreamOffset> final_offset;
};

// Its streams and offsets exclude the logon messages. The stream calls are those of Endpoint.
class Connector {
 public:
  // Never runs inside a call of the Connector, which it may call or destroy.
  using EventHandler = std::function<void(const ConnectorEvent&)>;

  // Logs on through the first of `options.servers` that completes a handshake. If that connection ends first,
  // its ReasonCode and retry delay decide whether and where to continue. Throws Error for invalid options.
  Connector(Client& client, LogonOptions options, TimePoint now, EventHandler handler);
  // Takes over a connection without a logon. `handle` is a result of Endpoint::connect() without events so
  // far.
  Connector(Client& client, ConnectionHandle handle, EventHandler handler);
  // Takes over another Connector's connection, as in Endpoint::take_over(). The offsets of `options` exclude
  // the logon messages. After FinalOffsetResolved and resume(), write() continues at the final offset.
  Connector(Client& client, TakeoverOptions options, std::size_t logon_request_size, EventHandler handler);
  // Aborts the connection unless it has ended.
  ~Connector();
  Connector(const Connector&) = delete;
  Connector& operator=(const Connector&) = delete;

  // Appends `server` to LogonOptions::servers, as when a name has a new address, and tries it next. Does
  // nothing once the logon has ended.
  void add_server(ServerAddress server);

  // Accepts nothing during the logon or between Closed and resume(). Writable follows both.
  WriteResult write(ByteView data);
  std::size_t get_send_capacity() const;
  Status request_writable();
  // The bytes that had arrived before a failure stay readable after Closed.
  ByteView peek() const;
  Status consume(std::size_t size);
  Status acknowledge(StreamOffset offset);
  bool is_peer_finished() const;
  // finish() and close() also apply to the connection of a later resume(). abort() prevents that.
  Status finish();
  Status close(const Reason& reason = {});
  Status abort(const Reason& reason = {});
  // Like abort(), but the session continues for resume_timeout, so that another Connector can take it over.
  Status detach();
  // Empty while there is no connection.
  std::optional<ConnectionInfo> get_info() const;

  // After FinalOffsetResolved: whether the cluster may be able to continue the streams.
  bool can_resume() const;
  // Sends the written bytes again from the final offset, and receives from the first byte that has not
  // arrived. Resumed or Closed follows. Returns kInvalidState unless can_resume().
  Status resume();
  // As in Endpoint. After a takeover, the ticket for the next one is available while can_resume().
  std::optional<TakeoverTicket> make_takeover_ticket() const;
  std::size_t get_logon_request_size() const { return logon_request_size_; }

  // Unique among the Endpoint's handles and Connectors, and constant.
  ConnectionHandle get_id() const { return id_; }
  // In LogonOptions::servers, of the last attempt that connected or failed, or else of the first.
  std::size_t get_server_index() const { return server_index_; }
  LoggedOffsets get_logged_offsets() const;

 private:
  friend class Client;
  enum class Phase : std::uint8_t {
    kLoggingOn,
    kOpen,       // With a pipelined logon, its reply may still be pending.
    kResolving,  // Between Closed and FinalOffsetResolved.
    kEnded,
    kDelayingResume,
    kResuming,
  };

  Endpoint& get_endpoint() const;
  bool has_stream() const { return phase_ == Phase::kOpen || phase_ == Phase::kResuming; }
  bool awaits_stream() const { return phase_ == Phase::kLoggingOn || phase_ == Phase::kDelayingResume; }
  StreamOffset to_application_offset(StreamOffset offset) const;
  std::size_t get_logon_reply_size() const { return logon_request_size_ > 0 ? kLogonHeaderSize : 0; }
  void handle_event(Event& event);
  void handle_timer();
  void emit_event(ConnectorEvent event);
  void open_stream(Phase phase);

  // connector_logon.cpp
  void send_logon_request(ConnectionHandle handle);
  void consume_logon_reply();
  // Returns the number of bytes to consume.
  std::size_t read_logon_reply(ByteView input);
  void handle_attempt_close(ConnectionHandle handle, Closed& closed);
  void end_logon(const Closed& closed);

  // connector_failure.cpp
  void handle_close(Closed& closed);
  void handle_final_offset(FinalOffsetResolved resolved);
  // Reports an end for which no server needs to be asked.
  void end_without_stream(Closed closed);
  void start_resume();
  void finish_resume();
  // Consumes the bytes of a resumed connection that the application has read from retained_input_.
  void consume_duplicates();

  Client& client_;
  EventHandler handler_;
  ConnectionHandle id_;
  ConnectionHandle
      handle_;  // The connection that carries, or last carried, the logon request or the streams.
  StreamOffset initial_offset_;
  TimePoint timer_deadline_ = kNever;
  // All four are null while a connection is healthy.
  std::unique_ptr<core::PendingLogon> logon_;
  std::unique_ptr<core::Outage> outage_;
  std::unique_ptr<core::RetainedInput> retained_input_;
  std::unique_ptr<Reason> close_reason_;
  std::uint32_t server_index_ = 0;
  std::uint16_t logon_request_size_ = 0;
  Phase phase_;
  bool is_finish_requested_ = false;
  bool is_resume_allowed_ = false;  // From the accepted logon until abort().
};

}  // namespace hst
