#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <utility>

#include "hst/address.h"

namespace hst::io {

using IpAddress = decltype(SocketAddress::ip);

// The local address that each peer of a wildcard socket last contacted. A NAT, a firewall or a connected
// socket discards replies from any other.
class SourceAddressTable {
 public:
  void set_source(const SocketAddress& peer, const IpAddress& source) {
    if (current_.size() == kGenerationSize) previous_ = std::exchange(current_, {});
    current_[{peer.ip, peer.port}] = source;
  }

  std::optional<IpAddress> find_source(const SocketAddress& peer) const {
    for (const Generation* generation : {&current_, &previous_}) {
      if (generation->empty()) continue;
      if (const auto entry = generation->find({peer.ip, peer.port}); entry != generation->end())
        return entry->second;
    }
    return std::nullopt;
  }

  void remove_source(const SocketAddress& peer) {
    current_.erase({peer.ip, peer.port});
    previous_.erase({peer.ip, peer.port});
  }

 private:
  using Generation = absl::flat_hash_map<std::pair<IpAddress, std::uint16_t>, IpAddress>;

  // A peer is forgotten after this many others have sent since it did, and until its next datagram. The value
  // fills a table of 2^18 slots, so both generations take at most 18 MiB.
  static constexpr std::size_t kGenerationSize = 229'000;

  Generation current_;
  Generation previous_;
};

}  // namespace hst::io
