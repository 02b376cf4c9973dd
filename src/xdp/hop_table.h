#pragma once

#include <bit>
#include <optional>
#include <vector>

#include "support/mix_bits.h"
#include "xdp/udp_frame.h"

namespace hst::xdp {

// A direct-mapped cache of the MAC address of each host's next hop, or of the fact that it has none.
class HopTable {
 public:
  // A change of a route or a neighbor takes effect after at most this.
  static constexpr Duration kLifetime = std::chrono::milliseconds{500};

  // After a miss, stores and returns `look_up_hop(host)`.
  std::optional<MacAddress> find_hop(const SocketAddress& host, TimePoint now, const auto& look_up_hop) {
    Entry& entry = entries_[get_index(host)];
    if (entry.ip != host.ip || now >= entry.expiry_time)
      entry = {host.ip, look_up_hop(host), now + kLifetime};
    return entry.hop;
  }

 private:
  struct Entry {
    decltype(SocketAddress::ip) ip{};
    std::optional<MacAddress> hop;
    TimePoint expiry_time = TimePoint::min();
  };

  // Of 1,000 busy hosts, 1.5% share an entry.
  static constexpr std::size_t kEntryCount = 65'536;

  static std::size_t get_index(const SocketAddress& host) {
    const auto words = std::bit_cast<std::array<std::uint64_t, 2>>(host.ip);
    return mix_bits(mix_bits(words[0]) + words[1]) % kEntryCount;
  }

  std::vector<Entry> entries_{kEntryCount};
};

}  // namespace hst::xdp
