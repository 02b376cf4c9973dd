#pragma once

#include "crypto/openssl.h"
#include "hst/event_loop.h"
#include "support/files.h"

namespace hst::edge {

// One TLS connection on an EventLoop. It keeps only the bytes that the kernel has not accepted.
class TlsSocket {
 public:
  // No method may destroy the socket.
  class Listener {
   public:
    virtual void handle_handshake() = 0;
    virtual void handle_data(ByteView data) = 0;
    // The backlog has shrunk.
    virtual void handle_progress() = 0;
    // The peer has sent close_notify. Nothing more is read.
    virtual void handle_input_end() = 0;
    // The last call. It may occur inside send().
    virtual void handle_disconnect() = 0;

   protected:
    ~Listener() = default;
  };

  // `descriptor` is an accepted, non-blocking socket.
  TlsSocket(EventLoop& loop, SSL_CTX& context, OwnedDescriptor descriptor, Listener& listener);
  // Connects. Throws Error if it cannot create a socket.
  TlsSocket(EventLoop& loop, SSL_CTX& context, const SocketAddress& address, Listener& listener);
  ~TlsSocket() { loop_.unwatch_descriptor(descriptor_.get()); }
  TlsSocket(const TlsSocket&) = delete;
  TlsSocket& operator=(const TlsSocket&) = delete;

  bool is_open() const { return state_ == State::kOpen; }
  // Has no effect unless is_open().
  void send(ByteView data);
  std::size_t get_backlog_size() const { return backlog_.size(); }
  void set_reading(bool is_reading);
  // Requires an empty backlog. Discards the input until the peer closes, because closing a socket with unread
  // bytes would reset the connection and destroy the last output. Without close_notify, the peer sees an
  // error.
  void shut_down(bool sends_close_notify);
  // Null unless the peer has a verified certificate.
  X509* get_peer_certificate() const { return SSL_get0_peer_certificate(ssl_.get()); }
  // Whether a revocation list of `context` revokes the peer's chain, or that chain has yet to arrive.
  bool may_be_revoked(SSL_CTX& context) const;

 private:
  enum class State : std::uint8_t { kHandshaking, kOpen, kShutDown, kDisconnected };

  void handle_readiness(Readiness readiness);
  void read_records();
  // Returns the number of bytes that OpenSSL has taken.
  std::size_t write_records(ByteView data);
  // Disconnects unless the OpenSSL call that returned `result` must only be repeated.
  void handle_error(int result);
  void disconnect();
  void update_interest();

  EventLoop& loop_;
  OwnedDescriptor descriptor_;
  Listener& listener_;
  OpenSslPointer<SSL> ssl_;
  Bytes backlog_;
  Readiness interest_;
  State state_ = State::kHandshaking;
  bool is_reading_ = true;
  bool has_input_ended_ = false;
  bool is_write_blocked_ = false;
};

}  // namespace hst::edge
