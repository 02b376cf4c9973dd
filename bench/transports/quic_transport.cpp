// QUIC version 1 from ngtcp2, on recvmmsg and sendmmsg.
#include <absl/container/node_hash_map.h>

#include <cstring>
#include <list>

#include "bench/transports/quic_stream.h"

namespace hst::bench {
namespace {

// A finished client connection stays for at least this time, to acknowledge the server's last packets.
constexpr Duration kQuicLingerTime = std::chrono::seconds{1};
// A busy connection sends 100 KB in the longest RTT, so its congestion window never delays an order.
constexpr std::size_t kQuicMinWindowSize = 1'000'000;

// Only the terminals behind a PacketRelay have a `connect_timeout`.
bool is_lossless_client(const TransportConfig& config) {
  return config.node == nullptr && !config.connect_timeout;
}

ngtcp2_settings make_quic_settings(const TransportConfig& config) {
  ngtcp2_settings settings;
  ngtcp2_settings_default(&settings);
  settings.initial_rtt = 15 * NGTCP2_MILLISECONDS;  // The first probe timeout is three times that.
  settings.handshake_timeout = UINT64_MAX;
  // The initial and the minimum window are twice this size. The output buffer limits the packets' real size.
  settings.max_tx_udp_payload_size = kQuicMinWindowSize / 2;
  settings.no_tx_udp_payload_size_shaping = 1;
  settings.no_pmtud = 1;
  // A reply carries an ACK only if one is due. Without a log, the reply is ready at once.
  if (config.node != nullptr && !config.cluster.settings.is_log_enabled) settings.ack_thresh = 1;
  return settings;
}

class QuicTransport final : public Transport {
 public:
  QuicTransport(const TransportConfig& config)
      : context_{config.loop, QuicCredentials{config}, make_quic_settings(config),
                 is_lossless_client(config)},
        create_handler_(config.handler_factory) {
    if (config.node == nullptr) return;
    listener_ = create_socket(SOCK_DGRAM | SOCK_NONBLOCK);
    set_socket_option(listener_, SOL_SOCKET, SO_RCVBUF,
                      static_cast<int>(config.cluster.settings.socket_buffer_size));
    // As in HST. The kernel then needs no IP ID.
    set_socket_option(listener_, SOL_IP, IP_MTU_DISCOVER, IP_PMTUDISC_PROBE);
    bind_socket(listener_, config.node->listen_address);
    config.loop.watch_descriptor(listener_.get(), {.is_readable = true}, [this](Readiness) {
      input_.receive_datagrams(listener_.get(), std::bind_front(&QuicTransport::dispatch_packet, this));
    });
  }

  void open_stream(std::uint32_t, const SocketAddress& address, StreamHandler& handler) override {
    sockaddr_storage storage;
    to_sockaddr(address, storage);
    std::uint64_t connection_id = 0;
    fill_random({reinterpret_cast<std::uint8_t*>(&connection_id), sizeof connection_id});
    QuicClient& client = clients_.emplace_back();
    client.stream = std::make_unique<QuicStream>(
        context_, client.socket.get(), reinterpret_cast<const sockaddr_in&>(storage), connection_id, handler);
    context_.loop.watch_descriptor(client.socket.get(), {.is_readable = true}, [this, &client](Readiness) {
      input_.receive_datagrams(client.socket.get(), [&](const sockaddr_in&, ByteView packet) {
        client.stream->read_packet(packet);
      });
    });
    has_new_clients_ = true;
  }

  void flush_output() override {
    for (QuicStream* stream : context_.pending_streams) stream->write_packets();
    context_.pending_streams.clear();
    context_.send_queue.send_datagrams();
    if (has_new_clients_ && context_.loop.get_time() >= next_sweep_time_) remove_finished_clients();
  }

 private:
  struct QuicClient {
    OwnedDescriptor socket = create_socket(SOCK_DGRAM | SOCK_NONBLOCK);
    std::unique_ptr<QuicStream> stream;
    bool was_finished = false;  // In the previous sweep.
  };

  void dispatch_packet(const sockaddr_in& peer, ByteView packet) {
    ngtcp2_version_cid ids;
    std::uint64_t id = 0;
    if (ngtcp2_pkt_decode_version_cid(&ids, packet.data(), packet.size(), sizeof id) != 0 ||
        ids.dcidlen != sizeof id)
      return;
    std::memcpy(&id, ids.dcid, sizeof id);
    auto entry = server_streams_.find(id);
    if (entry == server_streams_.end()) {
      if (ngtcp2_accept(nullptr, packet.data(), packet.size()) != 0) return;
      entry = server_streams_.try_emplace(id, context_, listener_.get(), peer, id, create_handler_()).first;
    }
    entry->second.read_packet(packet);
  }

  void remove_finished_clients() {
    has_new_clients_ = false;
    next_sweep_time_ = context_.loop.get_time() + kQuicLingerTime;
    clients_.remove_if([this](QuicClient& client) {
      if (client.was_finished) context_.loop.unwatch_descriptor(client.socket.get());
      return std::exchange(client.was_finished, client.stream->is_finished());
    });
  }

  QuicContext context_;
  HandlerFactory create_handler_;
  OwnedDescriptor listener_;
  DatagramBatch input_;
  // By connection ID. Like their sessions, they remain until the measurement ends.
  absl::node_hash_map<std::uint64_t, QuicStream> server_streams_;
  std::list<QuicClient> clients_;
  bool has_new_clients_ = false;
  TimePoint next_sweep_time_;
};

}  // namespace

std::unique_ptr<Transport> create_quic_transport(const TransportConfig& config) {
  return std::make_unique<QuicTransport>(config);
}

}  // namespace hst::bench
