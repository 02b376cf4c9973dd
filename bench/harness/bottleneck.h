// A slow link with a drop-tail queue, for the kernel's own packets.
#pragma once

#include <random>

#include "bench/harness/tun_packet.h"

namespace hst::bench {

struct BottleneckConfig {
  double bits_per_second = 0;
  Duration rtt{};
  Duration max_queue_delay{};
  double loss_probability = 0;
};

// A TUN device that returns each packet with its two addresses exchanged. So what a socket sends to
// get_relay_address() arrives at get_receiver_address(), and the replies return the same way. Only the
// direction to the receiver has the queue and the loss. Requires enter_network_namespace().
class Bottleneck {
 public:
  // No two instances in a namespace may have the same `index`, which must be below 256.
  Bottleneck(EventLoop& loop, std::size_t index, const BottleneckConfig& config, std::uint64_t seed);

  // Both are for TCP and UDP.
  SocketAddress get_receiver_address() const { return make_address(1); }
  SocketAddress get_relay_address() const { return make_address(2); }

 private:
  SocketAddress make_address(int host_number) const;
  void receive_packets();
  void relay_packet(TunPacket packet);

  EventLoop& loop_;
  BottleneckConfig config_;
  std::string subnet_prefix_;
  OwnedDescriptor device_;
  std::mt19937_64 random_;
  TimePoint idle_time_;  // When the queue will be empty.
};

}  // namespace hst::bench
