#include "bench/harness/packet_relay.h"

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <fstream>
#include <thread>

#include "bench/harness/tun_packet.h"
#include "bench/transports/sockets.h"
#include "loadtest/proxy/link_model.h"
#include "support/child_process.h"
#include "tests/support/network_namespace.h"

namespace hst::bench {
namespace {

constexpr const char* kRelayDeviceName = "relay";
constexpr std::size_t kRelayThreadCount = 4;
// An IPv4 and a TCP header with all options. A QUIC packet with an order or a reply is larger too.
constexpr std::size_t kMaxBareAckSize = 80;

// The last byte of an address in the relay's subnet.
enum RelayHost : std::uint8_t { kSubnetHost, kLocalHost, kClientLinkHost, kServerLinkHost };

std::string format_relay_ip(RelayHost host) { return fmt::format("198.18.0.{}", static_cast<int>(host)); }

constexpr std::pair<const char*, int> kTcpSettings[] = {
    {"tcp_thin_linear_timeouts", 1},  // No exponential backoff with fewer than four segments in flight.
    {"tcp_rto_max_ms", 1000},         // The smallest permitted value.
    {"tcp_reordering", 1},            // The relay does not reorder, so the first SACK proves a loss.
    {"tcp_comp_sack_nr", 0},         {"tcp_autocorking", 0},      {"tcp_slow_start_after_idle", 0},
    {"tcp_no_metrics_save", 1},  // All terminals share one address.
    {"tcp_retries2", 100},           {"tcp_orphan_retries", 100},
};

}  // namespace

class PacketRelay::Worker {
 public:
  Worker(OwnedDescriptor queue, Duration client_rtt, Duration server_rtt, std::uint64_t seed)
      : queue_(std::move(queue)), client_rtt_(client_rtt), server_rtt_(server_rtt), random_(seed) {
    loop_.watch_descriptor(queue_.get(), {.is_readable = true}, [this](Readiness) {
      while (std::optional<TunPacket> packet = TunPacket::read_from(queue_)) relay_packet(std::move(*packet));
    });
    thread_ = std::jthread([this] { loop_.run(); });
  }

  ~Worker() { loop_.stop(); }

  void set_loss(const RelayLoss& loss) {
    loop_.post([this, loss] {
      client_link_ = {.loss = loss.client_loss, .burst_loss = loss.client_bursts};
      server_link_ = {.loss = loss.server_loss};
      transmission_count_ = loss.transmission_count;
    });
  }

  std::uint64_t get_client_wire_size() const { return client_wire_size_; }

 private:
  struct Flow {
    proxy::BurstProcess bursts;
    proxy::Bottleneck bottleneck;
  };

  void relay_packet(TunPacket packet) {
    const bool is_client = packet.get_destination_host() == kClientLinkHost;
    const bool is_bare_ack = packet.get_size() <= kMaxBareAckSize && !packet.is_tcp_syn();
    const std::size_t transmission_count =
        !is_bare_ack && (is_client || server_link_.loss > 0) ? transmission_count_ : 1;
    if (is_client) client_wire_size_ += transmission_count * packet.get_size();
    Flow& flow = flows_[{packet.get_source_port(), packet.get_destination_port()}];
    const proxy::LinkDirection direction{is_client ? client_link_ : server_link_,
                                         is_client ? client_rtt_ : server_rtt_, flow.bursts, flow.bottleneck};
    for (std::size_t index = 0; index < transmission_count; ++index) {
      const proxy::DeliveryTimes times =
          proxy::transmit_packet(direction, packet.get_size(), read_clock(), random_);
      if (!times.empty()) return std::move(packet).reflect_at(times.front(), loop_, queue_);
    }
  }

  OwnedDescriptor queue_;
  Duration client_rtt_;
  Duration server_rtt_;
  scenario::Link client_link_;
  scenario::Link server_link_;
  std::size_t transmission_count_ = 1;
  proxy::RandomGenerator random_;
  absl::flat_hash_map<std::pair<std::uint16_t, std::uint16_t>, Flow> flows_;  // By their two ports.
  std::atomic<std::uint64_t> client_wire_size_ = 0;
  EventLoop loop_;
  std::jthread thread_;
};

PacketRelay::PacketRelay(Duration client_rtt, Duration server_rtt, std::uint64_t seed) {
  for (OwnedDescriptor& queue :
       create_multiqueue_device(kRelayDeviceName, format_relay_ip(kLocalHost), kRelayThreadCount)) {
    workers_.push_back(std::make_unique<Worker>(std::move(queue), client_rtt, server_rtt,
                                                seed * kRelayThreadCount + workers_.size()));
  }
}

PacketRelay::~PacketRelay() = default;

void PacketRelay::assign_addresses(ClusterNode& node) {
  const auto make_address = [port = node.listen_address.port](RelayHost host) {
    return parse_address(fmt::format("{}:{}", format_relay_ip(host), port));
  };
  if (node.control_address == node.listen_address) node.control_address = make_address(kLocalHost);
  node.listen_address = make_address(kLocalHost);
  node.public_address = make_address(kClientLinkHost);
  node.peer_address = make_address(kServerLinkHost);
}

void PacketRelay::tune_tcp(const std::string& algorithm) {
  // An older kernel lacks some of the settings.
  for (const auto& [name, value] : kTcpSettings) {
    if (!(std::ofstream{fmt::format("/proc/sys/net/ipv4/{}", name)} << value << std::flush))
      fmt::print(stderr, "(cannot set {}={}) ", name, value);
  }
  // TCP counts its window in segments, and a busy connection sends 460 orders in the longest RTT.
  ChildProcess command({.arguments = {"ip", "route", "replace", format_relay_ip(kSubnetHost) + "/24", "dev",
                                      kRelayDeviceName, "congctl", algorithm, "rto_min", "1ms", "quickack",
                                      "1", "initcwnd", "1000", "initrwnd", "1000"}});
  check_condition(command.wait_for_exit(std::chrono::seconds{30}) == 0, "`ip route` cannot configure TCP");
}

void PacketRelay::set_loss(const RelayLoss& loss) {
  for (const auto& worker : workers_) worker->set_loss(loss);
}

std::uint64_t PacketRelay::get_client_wire_size() const {
  std::uint64_t size = 0;
  for (const auto& worker : workers_) size += worker->get_client_wire_size();
  return size;
}

}  // namespace hst::bench
