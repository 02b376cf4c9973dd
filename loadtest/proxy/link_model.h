// What one direction of a link does to one packet. No I/O: time and randomness are arguments.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <random>

#include "loadtest/scenario/link.h"

namespace hst::proxy {

using RandomGenerator = std::mt19937_64;

// Empty for a dropped packet; two values for a duplicated one.
using DeliveryTimes = absl::InlinedVector<TimePoint, 2>;

// A two-state Markov process in continuous time, evaluated only when a packet arrives.
class BurstProcess {
 public:
  bool is_in_burst(const scenario::BurstLoss& parameters, TimePoint now, RandomGenerator& random);

 private:
  std::optional<TimePoint> sample_time_;
  bool is_in_burst_ = false;
};

// A tail-drop queue in front of a transmitter with the link's bandwidth.
class Bottleneck {
 public:
  // Returns the time at which the packet's last bit is sent, or nothing if the queue is full.
  std::optional<TimePoint> enqueue_packet(const scenario::Link& link, std::size_t size, TimePoint now);

 private:
  TimePoint idle_time_;
};

struct LinkDirection {
  const scenario::Link& link;
  Duration base_rtt;
  BurstProcess& burst_process;  // One for each sender.
  Bottleneck& bottleneck;       // One for each node.
};

// `size` includes the IP and UDP headers.
DeliveryTimes transmit_packet(const LinkDirection& direction, std::size_t size, TimePoint now,
                              RandomGenerator& random);

}  // namespace hst::proxy
