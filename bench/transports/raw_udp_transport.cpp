// The roofline: recvmmsg and sendmmsg, without encryption or retransmission.
#include <absl/container/node_hash_map.h>
#include <netinet/in.h>

#include <deque>

#include "bench/transports/datagram_batches.h"
#include "bench/transports/sockets.h"
#include "bench/transports/transport.h"

namespace hst::bench {
namespace {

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
    const int descriptor = socket.get();
    config_.loop.watch_descriptor(descriptor, {.is_readable = true}, [this, descriptor](Readiness) {
      input_.receive_datagrams(descriptor, [&](const sockaddr_in& peer, ByteView data) {
        handle_datagram(descriptor, peer, data);
      });
    });
    return socket;
  }

  void handle_datagram(int descriptor, const sockaddr_in& peer, ByteView data) {
    const std::pair key{descriptor, peer.sin_port};
    auto entry = streams_.find(key);
    if (entry == streams_.end())
      entry = streams_.try_emplace(key, queue_, descriptor, peer, config_.handler_factory()).first;
    entry->second.handler.handle_data(entry->second, data);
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
