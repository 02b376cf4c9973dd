// Delay and loss for the kernel's own packets, so that TCP and UDP meet the same network.
#pragma once

#include <memory>

#include "hst/cluster_file.h"
#include "loadtest/scenario/link.h"

namespace hst::bench {

// For each direction of each flow independently.
struct RelayLoss {
  double client_loss = 0;
  scenario::BurstLoss client_bursts;
  double server_loss = 0;
  // Emulates senders that transmit each packet on a client link or a lossy server link this many times,
  // except bare ACKs. Each transmission counts as wire bytes and can be lost, and only the first that is not
  // lost is delivered.
  std::size_t transmission_count = 1;
};

// A TUN device whose threads return each packet with its two addresses exchanged. Every socket has the
// device's address, and the destination address selects the link. Requires enter_network_namespace().
class PacketRelay {
 public:
  // Starts without loss.
  PacketRelay(Duration client_rtt, Duration server_rtt, std::uint64_t seed);
  ~PacketRelay();

  // Puts `node` behind the relay, with the port of its listen address.
  static void assign_addresses(ClusterNode& node);
  // Configures the namespace's TCP for the fastest recovery, with the congestion controller `algorithm`.
  // Requires a PacketRelay, and applies to sockets that are created later.
  static void tune_tcp(const std::string& algorithm);

  void set_loss(const RelayLoss& loss);
  // Bytes that entered the client links in either direction, with IP headers and including lost packets.
  std::uint64_t get_client_wire_size() const;

 private:
  class Worker;
  std::vector<std::unique_ptr<Worker>> workers_;
};

}  // namespace hst::bench
