#pragma once

#include <deque>

#include "edge_runtime/tls_socket.h"

namespace hst::terminals {

// A TLS connection to an edge, with a scenario's delay and cuts. As with TCP, a cut only delays the bytes.
class EdgeLink final : private edge::TlsSocket::Listener {
 public:
  struct Callbacks {
    // When the bytes that leave now arrive, in the direction to or from the edge.
    std::function<TimePoint(bool is_outgoing)> get_arrival_time;
    // Empty `data` reports the end of the connection. It may destroy the link.
    std::function<void(const Bytes& data)> handle_input;
  };

  EdgeLink(EventLoop& loop, SSL_CTX& tls, const SocketAddress& address, Callbacks callbacks);
  ~EdgeLink();

  void send_bytes(ByteView data);
  bool has_due_input() const {
    return !incoming_.parts.empty() && incoming_.parts.front().first <= read_clock();
  }

 private:
  struct Queue {
    std::deque<std::pair<TimePoint, Bytes>> parts;
    TimerId timer;
  };

  void handle_handshake() override { send_due_bytes(); }
  void handle_data(ByteView data) override;
  void handle_progress() override {}
  void handle_input_end() override { handle_data({}); }
  void handle_disconnect() override { handle_data({}); }

  void send_due_bytes();
  void deliver_next_part();

  EventLoop& loop_;
  const Callbacks callbacks_;
  Queue outgoing_;
  Queue incoming_;
  edge::TlsSocket socket_;
};

}  // namespace hst::terminals
