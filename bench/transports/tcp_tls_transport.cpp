// TCP with TLS 1.3. Each readiness event takes one recv and at most one send.
#include <absl/container/node_hash_map.h>

#include "bench/transports/sockets.h"
#include "bench/transports/tls_context.h"

namespace hst::bench {
namespace {

constexpr std::size_t kReceiveSize = 256 << 10;

// What the streams of one thread share.
struct StreamContext {
  EventLoop& loop;
  TlsContext tls;
  Bytes ciphertext = Bytes(kReceiveSize);
  Bytes plaintext = Bytes(2 * kReceiveSize);
  std::vector<int> closed_descriptors;
};

class TlsStream final : public Stream {
 public:
  TlsStream(StreamContext& context, OwnedDescriptor socket, TlsConnection connection, bool must_resume,
            StreamHandler& handler)
      : context_(context),
        socket_(std::move(socket)),
        connection_(std::move(connection)),
        handler_(handler),
        must_resume_(must_resume) {
    update_interest();
  }

  void start_handshake() {
    continue_handshake();
    send_ciphertext();
  }

  void send_data(ByteView data) override {
    check_condition(SSL_write(connection_.get(), data.data(), static_cast<int>(data.size())) > 0,
                    "SSL_write failed");
    send_ciphertext();
  }

  void close_stream() override {
    context_.loop.unwatch_descriptor(socket_.get());
    context_.closed_descriptors.push_back(socket_.get());
  }

 private:
  void update_interest() {
    context_.loop.watch_descriptor(socket_.get(), {true, !backlog_.empty()}, [this](Readiness readiness) {
      if (readiness.is_writable) send_backlog();
      if (readiness.is_readable) receive_ciphertext();
    });
  }

  // A failure also makes the socket readable, and receive_ciphertext() reports it.
  ssize_t send_bytes(const Bytes& data) {
    return std::max<ssize_t>(0, send(socket_.get(), data.data(), data.size(), MSG_NOSIGNAL));
  }

  void send_ciphertext() {
    Bytes& output = context_.tls.ciphertext_output;
    if (output.empty()) return;
    const bool was_blocked = !backlog_.empty();
    backlog_.insert(backlog_.end(), output.begin() + (was_blocked ? 0 : send_bytes(output)), output.end());
    output.clear();
    if (!was_blocked && !backlog_.empty()) update_interest();
  }

  void send_backlog() {
    backlog_.erase(backlog_.begin(), backlog_.begin() + send_bytes(backlog_));
    if (backlog_.empty()) update_interest();
  }

  void receive_ciphertext() {
    const ssize_t size = recv(socket_.get(), context_.ciphertext.data(), kReceiveSize, 0);
    if (size < 0 && errno == EAGAIN) return;
    if (size <= 0) {
      close_stream();
      return handler_.handle_close("the TCP connection ended");
    }
    context_.tls.ciphertext_input = ByteView{context_.ciphertext}.first(size);
    if (!is_connected_) continue_handshake();
    const ByteView plaintext = decrypt_input();
    send_ciphertext();
    if (!plaintext.empty()) deliver_plaintext(plaintext);
  }

  void check_result(int result) {
    check_condition(result > 0 || SSL_get_error(connection_.get(), result) == SSL_ERROR_WANT_READ,
                    "TLS failed");
  }

  void continue_handshake() {
    const int result = SSL_do_handshake(connection_.get());
    check_result(result);
    if (result != 1) return;
    check_condition(!must_resume_ || SSL_session_reused(connection_.get()), "a TLS session was not resumed");
    is_connected_ = true;
    handler_.handle_connect(*this);
  }

  ByteView decrypt_input() {
    MutableByteView space = context_.plaintext;
    while (!context_.tls.ciphertext_input.empty()) {
      const int result = SSL_read(connection_.get(), space.data(), static_cast<int>(space.size()));
      check_result(result);
      space = space.subspan(std::max(result, 0));
    }
    return {context_.plaintext.data(), space.data()};
  }

  void deliver_plaintext(ByteView data) {
    if (unread_.empty()) {
      data = data.subspan(handler_.handle_data(*this, data));
      unread_.assign(data.begin(), data.end());
    } else {
      unread_.insert(unread_.end(), data.begin(), data.end());
      unread_.erase(unread_.begin(), unread_.begin() + handler_.handle_data(*this, unread_));
    }
  }

  StreamContext& context_;
  OwnedDescriptor socket_;
  TlsConnection connection_;
  StreamHandler& handler_;
  bool must_resume_;
  bool is_connected_ = false;
  Bytes backlog_;  // Bounded by the load generator's outstanding orders.
  Bytes unread_;
};

class TcpTlsTransport final : public Transport {
 public:
  TcpTlsTransport(const TransportConfig& config, bool is_resumption_enabled)
      : context_{config.loop, TlsContext(config, is_resumption_enabled)} {
    if (config.node == nullptr) return;
    listener_ = create_listener(config.node->listen_address);
    config.loop.watch_descriptor(listener_.get(), {.is_readable = true}, [this, config](Readiness) {
      add_stream(accept_socket(listener_, SOCK_NONBLOCK), context_.tls.create_server_connection(), false,
                 config.handler_factory());
    });
  }

  void open_stream(std::uint32_t terminal_index, const SocketAddress& address,
                   StreamHandler& handler) override {
    OwnedDescriptor socket = create_socket(SOCK_STREAM | SOCK_NONBLOCK);
    connect_socket(socket, address);
    const bool must_resume = context_.tls.has_session(terminal_index);
    add_stream(std::move(socket), context_.tls.create_client_connection(terminal_index), must_resume, handler)
        .start_handshake();
  }

  void flush_output() override {
    for (const int descriptor : std::exchange(context_.closed_descriptors, {})) streams_.erase(descriptor);
  }

 private:
  TlsStream& add_stream(OwnedDescriptor socket, TlsConnection connection, bool must_resume,
                        StreamHandler& handler) {
    const int descriptor = socket.get();
    return streams_
        .try_emplace(descriptor, context_, std::move(socket), std::move(connection), must_resume, handler)
        .first->second;
  }

  StreamContext context_;
  OwnedDescriptor listener_;
  absl::node_hash_map<int, TlsStream> streams_;
};

}  // namespace

std::unique_ptr<Transport> create_tcp_tls_transport(const TransportConfig& config,
                                                    bool is_resumption_enabled) {
  return std::make_unique<TcpTlsTransport>(config, is_resumption_enabled);
}

}  // namespace hst::bench
