// TCP under a RecordLayer. Each readiness event takes one recv and at most one send.
#include <absl/container/node_hash_map.h>
#include <netinet/in.h>

#include "bench/transports/record_layer.h"
#include "bench/transports/sockets.h"

namespace hst::bench {
namespace {

constexpr std::size_t kReceiveSize = 256 << 10;
constexpr std::uint32_t kSourceAddressCount = 16;

// What the streams of one thread share.
struct StreamContext {
  EventLoop& loop;
  CiphertextBuffers& buffers;
  Bytes ciphertext = Bytes(kReceiveSize);
  Bytes plaintext = Bytes(2 * kReceiveSize);
  std::vector<int> closed_descriptors;
};

class TcpStream final : public Stream {
 public:
  TcpStream(StreamContext& context, OwnedDescriptor socket, std::unique_ptr<RecordLayer> layer,
            StreamHandler& handler)
      : context_(context), socket_(std::move(socket)), layer_(std::move(layer)), handler_(handler) {
    update_interest();
  }

  ~TcpStream() override { context_.loop.cancel_timer(reconnect_timer_); }

  void schedule_reconnect(const SocketAddress& address, Duration timeout) {
    reconnect_timer_ = context_.loop.add_timer(read_clock() + timeout, [=, this] {
      if (!cancel_pending_connect(socket_)) return;
      connect_socket(socket_, address);
      schedule_reconnect(address, timeout);
    });
  }

  void start_handshake() {
    continue_handshake();
    send_ciphertext();
  }

  void send_data(ByteView data) override {
    layer_->encrypt_output(data);
    send_ciphertext();
  }

  void close_stream() override {
    context_.loop.unwatch_descriptor(socket_.get());
    context_.closed_descriptors.push_back(socket_.get());
  }

  void deliver_unread_data() override {
    if (!unread_.empty()) deliver_plaintext({});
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
    Bytes& output = context_.buffers.output;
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
    const std::size_t offset = incomplete_record_.size();
    const ssize_t size = recv(socket_.get(), &context_.ciphertext[offset], kReceiveSize - offset, 0);
    if (size < 0 && errno == EAGAIN) return;
    if (size <= 0) {
      close_stream();
      return handler_.handle_close("the TCP connection ended");
    }
    std::ranges::copy(incomplete_record_, context_.ciphertext.begin());
    context_.buffers.input = ByteView{context_.ciphertext}.first(offset + size);
    if (!is_connected_) continue_handshake();
    const std::size_t plaintext_size = is_connected_ ? layer_->decrypt_input(context_.plaintext) : 0;
    const ByteView remainder = std::exchange(context_.buffers.input, {});
    incomplete_record_.assign(remainder.begin(), remainder.end());
    send_ciphertext();
    if (plaintext_size > 0) deliver_plaintext(ByteView{context_.plaintext}.first(plaintext_size));
  }

  void continue_handshake() {
    is_connected_ = layer_->continue_handshake();
    if (is_connected_) handler_.handle_connect(*this);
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
  std::unique_ptr<RecordLayer> layer_;
  StreamHandler& handler_;
  TimerId reconnect_timer_;
  bool is_connected_ = false;
  Bytes backlog_;  // Bounded by the load generator's outstanding orders.
  Bytes incomplete_record_;
  Bytes unread_;
};

class TcpTransport final : public Transport {
 public:
  TcpTransport(const TransportConfig& config, std::unique_ptr<RecordLayerFactory> layers)
      : layers_(std::move(layers)),
        context_{config.loop, layers_->buffers},
        connect_timeout_(config.connect_timeout) {
    if (config.node == nullptr) return;
    listener_ = create_listener(config.node->listen_address);
    config.loop.watch_descriptor(listener_.get(), {.is_readable = true}, [this, config](Readiness) {
      add_stream(accept_socket(listener_, SOCK_NONBLOCK), layers_->create_server_layer(),
                 config.handler_factory());
    });
  }

  void open_stream(std::uint32_t terminal_index, const SocketAddress& address,
                   StreamHandler& handler) override {
    OwnedDescriptor socket = create_socket(SOCK_STREAM | SOCK_NONBLOCK);
    // Several source addresses, because one has too few ports for the closed connections of a logon surge.
    set_socket_option(socket, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
    if (address.is_loopback())
      bind_socket(socket,
                  parse_address(fmt::format("127.0.0.{}:0", 1 + terminal_index % kSourceAddressCount)));
    connect_socket(socket, address);
    TcpStream& stream =
        add_stream(std::move(socket), layers_->create_client_layer(terminal_index, address), handler);
    stream.start_handshake();
    if (connect_timeout_) stream.schedule_reconnect(address, *connect_timeout_);
  }

  void flush_output() override {
    for (const int descriptor : std::exchange(context_.closed_descriptors, {})) streams_.erase(descriptor);
  }

 private:
  TcpStream& add_stream(OwnedDescriptor socket, std::unique_ptr<RecordLayer> layer, StreamHandler& handler) {
    const int descriptor = socket.get();
    return streams_.try_emplace(descriptor, context_, std::move(socket), std::move(layer), handler)
        .first->second;
  }

  std::unique_ptr<RecordLayerFactory> layers_;
  StreamContext context_;
  std::optional<Duration> connect_timeout_;
  OwnedDescriptor listener_;
  absl::node_hash_map<int, TcpStream> streams_;
};

}  // namespace

std::unique_ptr<Transport> create_tcp_transport(const TransportConfig& config,
                                                std::unique_ptr<RecordLayerFactory> layers) {
  return std::make_unique<TcpTransport>(config, std::move(layers));
}

}  // namespace hst::bench
