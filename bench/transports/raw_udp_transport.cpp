// The roofline: recvmmsg and sendmmsg, without encryption or retransmission.
#include <absl/container/node_hash_map.h>
#include <netinet/in.h>

#include <deque>

#include "bench/transports/sockets.h"
#include "bench/transports/transport.h"

namespace hst::bench {
namespace {

constexpr std::size_t kBatchSize = 64;
// One log commit can then cover as many orders as it does for TCP, whose poll returns up to 256 sockets.
constexpr int kMaxBatchCount = 4;
constexpr std::size_t kMaxPayloadSize = 1472;

struct DatagramBatch {
  DatagramBatch() {
    for (std::size_t index = 0; index < kBatchSize; ++index) {
      vectors[index] = {payloads[index].data(), kMaxPayloadSize};
      messages[index].msg_hdr = {&addresses[index], sizeof(sockaddr_in), &vectors[index], 1};
    }
  }

  std::array<std::array<std::uint8_t, kMaxPayloadSize>, kBatchSize> payloads;
  std::array<sockaddr_in, kBatchSize> addresses;
  std::array<iovec, kBatchSize> vectors;
  std::array<mmsghdr, kBatchSize> messages;
};

class SendQueue {
 public:
  void add_datagram(int descriptor, const sockaddr_in& address, ByteView data) {
    check_condition(data.size() <= kMaxPayloadSize, "a raw_udp message exceeds one datagram");
    if (descriptor != descriptor_ || count_ == kBatchSize) send_datagrams();
    descriptor_ = descriptor;
    std::ranges::copy(data, batch_.payloads[count_].begin());
    batch_.addresses[count_] = address;
    batch_.vectors[count_++].iov_len = data.size();
  }

  // The terminal counts a datagram that fails as an unanswered order.
  void send_datagrams() {
    if (count_ > 0) sendmmsg(descriptor_, batch_.messages.data(), std::exchange(count_, 0), 0);
  }

 private:
  DatagramBatch batch_;
  int descriptor_ = -1;
  unsigned count_ = 0;
};

struct UdpStream final : Stream {
  UdpStream(SendQueue& send_queue, int socket, const sockaddr_in& peer, StreamHandler& stream_handler)
      : queue(send_queue), descriptor(socket), address(peer), handler(stream_handler) {
    handler.handle_connect(*this);
  }

  void send_data(ByteView data) override { queue.add_datagram(descriptor, address, data); }

  SendQueue& queue;
  int descriptor;
  sockaddr_in address;
  StreamHandler& handler;
};

class RawUdpTransport final : public Transport {
 public:
  explicit RawUdpTransport(const TransportConfig& config) : config_(config) {
    if (config.node == nullptr) return;
    const OwnedDescriptor& socket = add_socket();
    set_socket_option(socket, SOL_SOCKET, SO_RCVBUF,
                      static_cast<int>(config.cluster.settings.socket_buffer_size));
    bind_socket(socket, config.node->listen_address);
  }

  void open_stream(std::uint32_t, const SocketAddress& address, StreamHandler& handler) override {
    const OwnedDescriptor& socket = add_socket();
    connect_socket(socket, address);
    sockaddr_storage storage;
    to_sockaddr(address, storage);
    const auto& peer = reinterpret_cast<const sockaddr_in&>(storage);
    streams_.try_emplace({socket.get(), peer.sin_port}, queue_, socket.get(), peer, handler);
  }

  void flush_output() override { queue_.send_datagrams(); }

 private:
  const OwnedDescriptor& add_socket() {
    const OwnedDescriptor& socket = sockets_.emplace_back(create_socket(SOCK_DGRAM | SOCK_NONBLOCK));
    config_.loop.watch_descriptor(
        socket.get(), {.is_readable = true}, [this, descriptor = socket.get()](Readiness) {
          for (int batch_count = 1; receive_batch(descriptor) && batch_count < kMaxBatchCount;) ++batch_count;
        });
    return socket;
  }

  // Returns whether the batch was full.
  bool receive_batch(int descriptor) {
    const int count = recvmmsg(descriptor, input_.messages.data(), kBatchSize, 0, nullptr);
    for (int index = 0; index < count; ++index) {
      const sockaddr_in& peer = input_.addresses[index];
      const std::pair key{descriptor, peer.sin_port};
      auto entry = streams_.find(key);
      if (entry == streams_.end()) {
        entry = streams_.try_emplace(key, queue_, descriptor, peer, config_.handler_factory()).first;
      }
      entry->second.handler.handle_data(entry->second,
                                        {input_.payloads[index].data(), input_.messages[index].msg_len});
    }
    return count == kBatchSize;
  }

  TransportConfig config_;
  std::deque<OwnedDescriptor> sockets_;
  // By descriptor and peer port; every peer is on 127.0.0.1.
  absl::node_hash_map<std::pair<int, std::uint16_t>, UdpStream> streams_;
  DatagramBatch input_;
  SendQueue queue_;
};

}  // namespace

std::unique_ptr<Transport> create_raw_udp_transport(const TransportConfig& config) {
  return std::make_unique<RawUdpTransport>(config);
}

}  // namespace hst::bench
