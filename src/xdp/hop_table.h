#pragma once

#include <bit>
#include <vector>

#include "support/mix_bits.h"
#include "xdp/udp_frame.h"

namespace hst::xdp {

// The hop over which each host has recently sent a frame. A reply returns over the same hop, so it needs no
// routing table or neighbor discovery. The table is a direct-mapped cache: after a miss, the kernel sends.
class HopTable {
 public:
  // Longer than a commit or a delayed acknowledgement. A failed router delays a silent host's data by at most
  // this.
  static constexpr Duration kLifetime = std::chrono::milliseconds{500};

  void set_hop(const SocketAddress& host, const Hop& hop, TimePoint now) {
    entries_[get_index(host)] = {host.ip, hop, now + kLifetime};
  }
  // Returns null if it is unknown or has expired.
  const Hop* find_hop(const SocketAddress& host, TimePoint now) const {
    const Entry& entry = entries_[get_index(host)];
    return entry.ip == host.ip && now < entry.expiry_time ? &entry.hop : nullptr;
  }

 private:
  struct Entry {
    decltype(SocketAddress::ip) ip{};
    Hop hop;
    TimePoint expiry_time = TimePoint::min();
  };

  // The 160 other hosts that a saturated core serves during a commit of 1 ms evict 1% of the entries.
  static constexpr std::size_t kEntryCount = 16'384;

  static std::size_t get_index(const SocketAddress& host) {
    const auto words = std::bit_cast<std::array<std::uint64_t, 2>>(host.ip);
    return mix_bits(mix_bits(words[0]) + words[1]) % kEntryCount;
  }

  std::vector<Entry> entries_{kEntryCount};
};

}  // namespace hst::xdp
