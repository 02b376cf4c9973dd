// The interface between a UdpDriver and the network.
#pragma once

#include <span>

#include "hst/endpoint.h"

namespace hst {

// Datagrams whose payloads are adjacent in memory.
struct DatagramSequence {
  std::span<const Transmit> transmits;
  ByteView payloads;

  bool is_empty() const { return transmits.empty(); }
  // Removes the first `datagram_count` datagrams and returns them.
  DatagramSequence take_prefix(std::size_t datagram_count);
};

struct SocketStatistics {
  // Datagrams that the kernel dropped because the buffer was full.
  std::uint64_t receive_drops = 0;
  // Datagrams that the kernel refused, including MTU probes that are too large.
  std::uint64_t send_errors = 0;
};

// Carries UDP datagrams in batches. No call may wait.
class DatagramSocket {
 public:
  struct ReceiveResult {
    // Valid until the next receive_datagrams() of any socket on the same loop.
    std::span<const ReceivedDatagram> datagrams;
    bool may_have_more = false;
    Duration wait{};            // Of the first datagram in the socket, or zero if that is unknown.
    bool has_overflow = false;  // Whether the socket has dropped datagrams since the previous result.
  };

  virtual ~DatagramSocket() = default;

  // It is readable while datagrams are waiting.
  virtual int get_descriptor() const = 0;
  virtual ReceiveResult receive_datagrams() = 0;
  // Whether the socket reaches that destination with that size.
  virtual bool can_send(const Transmit& transmit) const = 0;
  // Requires can_send() for each datagram. It may drop some, and then counts them.
  virtual void send_datagrams(DatagramSequence datagrams) = 0;
  virtual SocketStatistics get_statistics() const = 0;
};

}  // namespace hst
