#pragma once

#include "edge/session.h"
#include "edge_runtime/tls_socket.h"
#include "edge_runtime/websocket.h"

namespace hst::edge {

class TerminalConnection;

// What the connections of an edge share.
struct ConnectionContext {
  EventLoop& loop;
  Edge& edge;
  std::vector<std::string> allowed_origins;
  std::vector<TerminalConnection*> ready_connections;  // Each needs one call of flush().
  Bytes output_buffer;
  std::uint64_t failed_handshake_count = 0;  // TLS and WebSocket.
};

// Carries one Session over TLS, or over WebSocket if the first byte is that of an HTTP request.
class TerminalConnection final : private TlsSocket::Listener {
 public:
  // The session is a PlainSession if `tls` verifies the client's certificate.
  TerminalConnection(ConnectionContext& context, SSL_CTX& tls, OwnedDescriptor descriptor,
                     const SocketAddress& client_address);
  ~TerminalConnection() { context_.loop.cancel_timer(timer_); }

  // Sends the session's output. Returns false if the connection must be destroyed.
  bool flush();
  // Also ends a handshake that verifies its client with an earlier context than `tls`.
  void close_if_revoked(SSL_CTX& tls) {
    if (socket_.may_be_revoked(tls)) handle_disconnect();
  }

 private:
  void handle_handshake() override;
  void handle_data(ByteView data) override;
  void handle_progress() override;
  void handle_input_end() override;
  void handle_disconnect() override;

  void pass_to_session(ByteView data);
  void send_output();
  void request_flush();
  void start_timer(Duration timeout);
  void stop_timer() { context_.loop.cancel_timer(std::exchange(timer_, {})); }

  ConnectionContext& context_;
  const SocketAddress client_address_;
  const TimePoint connect_time_;
  TlsSocket socket_;
  std::unique_ptr<WebSocket> websocket_;
  std::unique_ptr<Session> session_;
  TimerId timer_;  // Runs while there is no session, or a backlog. It disconnects.
  bool has_started_session_ = false;
  bool is_ending_ = false;
  bool has_failed_ = false;
  bool is_disconnected_ = false;
  bool is_flush_requested_ = false;
};

}  // namespace hst::edge
