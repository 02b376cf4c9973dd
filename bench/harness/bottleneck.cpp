#include "bench/harness/bottleneck.h"

#include <netinet/ip.h>
#include <unistd.h>

#include <algorithm>

#include "bench/transports/sockets.h"
#include "support/units.h"
#include "tests/support/network_namespace.h"

namespace hst::bench {
namespace {

constexpr int kReceiverPort = 7000;
constexpr std::size_t kDeviceMtu = 1500;
constexpr std::uint8_t kIpv4WithoutOptions = 0x45;
constexpr std::size_t kDestinationPortOffset = sizeof(iphdr) + 2;  // In TCP and in UDP.

}  // namespace

Bottleneck::Bottleneck(EventLoop& loop, std::size_t index, const BottleneckConfig& config, std::uint64_t seed)
    : loop_(loop),
      config_(config),
      subnet_prefix_(fmt::format("198.18.{}.", index)),
      device_(
          create_network_device(DeviceKind::kTun, fmt::format("bottleneck{}", index), subnet_prefix_ + '1')),
      random_(seed) {
  loop.watch_descriptor(device_.get(), {.is_readable = true}, [this](Readiness) { receive_packets(); });
}

SocketAddress Bottleneck::make_address(int host_number) const {
  return parse_address(fmt::format("{}{}:{}", subnet_prefix_, host_number, kReceiverPort));
}

void Bottleneck::receive_packets() {
  std::array<std::uint8_t, kDeviceMtu> buffer;
  for (ssize_t size = 0; (size = read(device_.get(), buffer.data(), buffer.size())) > 0;) {
    if (buffer[0] == kIpv4WithoutOptions) relay_packet({buffer.begin(), buffer.begin() + size});
  }
}

void Bottleneck::relay_packet(Bytes packet) {
  TimePoint send_time = read_clock();
  if ((packet[kDestinationPortOffset] << 8 | packet[kDestinationPortOffset + 1]) == kReceiverPort) {
    if (idle_time_ - send_time > config_.max_queue_delay) return;
    idle_time_ =
        std::max(idle_time_, send_time) + from_seconds(8.0 * packet.size() / config_.bits_per_second);
    send_time = idle_time_;
    if (std::bernoulli_distribution{config_.loss_probability}(random_)) return;
  }
  // The checksums are sums, so they stay valid.
  std::swap_ranges(&packet[offsetof(iphdr, saddr)], &packet[offsetof(iphdr, daddr)],
                   &packet[offsetof(iphdr, daddr)]);
  loop_.add_timer(send_time + config_.rtt / 2, [this, bytes = std::move(packet)] {
    check_condition(write(device_.get(), bytes.data(), bytes.size()) > 0, "cannot write to the TUN device");
  });
}

}  // namespace hst::bench
