#pragma once

#include <optional>

#include "hst/event_loop.h"
#include "support/files.h"

namespace hst::bench {

// A TCP segment or UDP datagram with its IPv4 header.
class TunPacket {
 public:
  // Discards packets of other protocols. Empty if `device` has no more packets.
  static std::optional<TunPacket> read_from(const OwnedDescriptor& device);

  std::size_t get_size() const { return bytes_.size(); }
  bool is_tcp_syn() const;
  // The last byte of the IP address.
  std::uint8_t get_destination_host() const;
  std::uint16_t get_source_port() const;
  std::uint16_t get_destination_port() const;

  // At `time`, writes the packet to `device` with its two IP addresses exchanged.
  void reflect_at(TimePoint time, EventLoop& loop, const OwnedDescriptor& device) &&;

 private:
  explicit TunPacket(ByteView bytes) : bytes_(bytes.begin(), bytes.end()) {}

  std::uint16_t read_port(std::size_t offset) const { return bytes_[offset] << 8 | bytes_[offset + 1]; }

  Bytes bytes_;
};

}  // namespace hst::bench
