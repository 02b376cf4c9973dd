#include <enet/enet.h>

#include <deque>

#include "bench/transports/message_cipher.h"
#include "bench/transports/sockets.h"
#include "bench/transports/transport.h"
#include "hst/cluster_credentials.h"

namespace hst::bench {
namespace {

// Each service call scans all peers of a host, so the server has many small hosts, on consecutive addresses.
constexpr std::uint32_t kPeersPerHost = 16;
constexpr std::uint32_t kServerHostCount = 1024;
constexpr std::uint32_t kFirstServerIp = 0x7f020001;
// The same keepalive interval and liveness timeout as HST's defaults.
constexpr std::uint32_t kPingIntervalMs = 5'000;
constexpr std::uint32_t kTimeoutMs = 30'000;
// ENet exposes no deadline. Each tick services this share of the hosts, for retransmissions and keepalives.
constexpr Duration kTickInterval = std::chrono::milliseconds{2};
constexpr std::size_t kTicksPerCycle = 250;

ENetAddress get_host_address(std::uint32_t host_index, const SocketAddress& address) {
  return {ENET_HOST_TO_NET_32(kFirstServerIp + host_index), address.port};
}

class EnetStream final : public Stream {
 public:
  EnetStream(ENetPeer& peer, MessageCipher& cipher, std::uint32_t sender_id, StreamHandler& handler)
      : peer_(peer),
        cipher_(cipher),
        send_nonce_{0, sender_id},
        receive_nonce_{0, sender_id ^ 1},
        handler_(handler) {
    peer.data = this;
    enet_peer_ping_interval(&peer, kPingIntervalMs);
    enet_peer_timeout(&peer, 0, kTimeoutMs, kTimeoutMs);
  }

  void send_data(ByteView data) override {
    const ByteView sealed = cipher_.seal_message(send_nonce_, data);
    ENetPacket* packet = enet_packet_create(sealed.data(), sealed.size(), ENET_PACKET_FLAG_RELIABLE);
    check_condition(enet_peer_send(&peer_, 0, packet) == 0, "enet_peer_send failed");
    enet_host_flush(peer_.host);
  }

  void handle_event(const ENetEvent& event) {
    if (event.type == ENET_EVENT_TYPE_RECEIVE) {
      handler_.handle_data(
          *this, cipher_.open_message(receive_nonce_, {event.packet->data, event.packet->dataLength}));
      enet_packet_destroy(event.packet);
    } else if (event.type == ENET_EVENT_TYPE_CONNECT) {
      handler_.handle_connect(*this);
    } else {
      handler_.handle_close("ENet disconnected");
    }
  }

 private:
  ENetPeer& peer_;
  MessageCipher& cipher_;
  MessageCipher::Nonce send_nonce_;
  MessageCipher::Nonce receive_nonce_;
  StreamHandler& handler_;
};

class EnetTransport final : public Transport {
 public:
  explicit EnetTransport(const TransportConfig& config)
      : config_(config), cipher_(load_status_secret(config.cluster, "gateway-0")) {
    for (std::uint32_t index = 0; config.node != nullptr && index < kServerHostCount; ++index) {
      add_host(get_host_address(index, config.node->listen_address), kPeersPerHost);
    }
    handle_tick();
  }

  void open_stream(std::uint32_t terminal_index, const SocketAddress& address,
                   StreamHandler& handler) override {
    check_condition(terminal_index < kServerHostCount * kPeersPerHost,
                    "enet supports at most 16,384 connections");
    const ENetAddress server = get_host_address(terminal_index / kPeersPerHost, address);
    ENetHost* host = add_host({ENET_HOST_TO_NET_32(INADDR_LOOPBACK), 0}, 1);
    streams_.emplace_back(*enet_host_connect(host, &server, 1, terminal_index), cipher_, 2 * terminal_index,
                          handler);
  }

 private:
  ENetHost* add_host(const ENetAddress& address, std::size_t peer_count) {
    ENetHost* host = enet_host_create(&address, peer_count, 1, 0, 0);
    if (host == nullptr) throw_from_errno("cannot create an ENet host");
    hosts_.emplace_back(host, enet_host_destroy);
    config_.loop.watch_descriptor(host->socket, {.is_readable = true},
                                  [this, host](Readiness) { service_host(host); });
    return host;
  }

  void service_host(ENetHost* host) {
    ENetEvent event;
    for (int result = enet_host_service(host, &event, 0); result > 0;
         result = enet_host_check_events(host, &event)) {
      if (event.peer->data == nullptr) {
        streams_.emplace_back(*event.peer, cipher_, 2 * event.data + 1, config_.handler_factory());
      }
      static_cast<EnetStream*>(event.peer->data)->handle_event(event);
    }
  }

  void handle_tick() {
    for (std::size_t index = tick_count_++ % kTicksPerCycle; index < hosts_.size(); index += kTicksPerCycle) {
      service_host(hosts_[index].get());
    }
    config_.loop.add_timer(read_clock() + kTickInterval, [this] { handle_tick(); });
  }

  TransportConfig config_;
  MessageCipher cipher_;
  std::vector<std::unique_ptr<ENetHost, decltype(&enet_host_destroy)>> hosts_;
  std::deque<EnetStream> streams_;
  std::size_t tick_count_ = 0;
};

}  // namespace

std::unique_ptr<Transport> create_enet_transport(const TransportConfig& config) {
  return std::make_unique<EnetTransport>(config);
}

}  // namespace hst::bench
