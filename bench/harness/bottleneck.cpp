#include "bench/harness/bottleneck.h"

#include <fmt/core.h>

#include <algorithm>

#include "support/units.h"
#include "tests/support/network_namespace.h"

namespace hst::bench {
namespace {

constexpr int kReceiverPort = 7000;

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
  while (std::optional<TunPacket> packet = TunPacket::read_from(device_)) relay_packet(std::move(*packet));
}

void Bottleneck::relay_packet(TunPacket packet) {
  TimePoint send_time = read_clock();
  if (packet.get_destination_port() == kReceiverPort) {
    if (idle_time_ - send_time > config_.max_queue_delay) return;
    idle_time_ =
        std::max(idle_time_, send_time) + from_seconds(8.0 * packet.get_size() / config_.bits_per_second);
    send_time = idle_time_;
    if (std::bernoulli_distribution{config_.loss_probability}(random_)) return;
  }
  std::move(packet).reflect_at(send_time + config_.rtt / 2, loop_, device_);
}

}  // namespace hst::bench
