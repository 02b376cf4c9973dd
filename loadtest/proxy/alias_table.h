// Nodes see each sender under an alias: an address in 127.64.0.0/10. One socket sends from and receives on
// all aliases, so a sender costs no descriptor. The same table models a terminal's NAT.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <deque>

#include "hst/address.h"
#include "loadtest/proxy/link_model.h"
#include "loadtest/scenario/event.h"

namespace hst::proxy {

using scenario::NodeIndex;

// An IPv4 address in host byte order.
using Alias = std::uint32_t;

// Which of a node's two proxied addresses a sender uses.
enum class Interface : std::uint8_t { kPublic, kPeer };

struct Sender {
  SocketAddress address;
  Interface interface = Interface::kPublic;
  bool operator==(const Sender&) const = default;
};

struct MappingKey {
  Sender sender;
  std::optional<NodeIndex> node;  // Set behind a symmetric NAT, which has one mapping for each destination.

  bool operator==(const MappingKey&) const = default;
  template <typename State>
  friend State AbslHashValue(State state, const MappingKey& key) {
    return State::combine(std::move(state), key.sender.address.ip, key.sender.address.port, key.node);
  }
};

struct Mapping {
  MappingKey key;
  Alias alias = 0;
  TimePoint expiry_time;
  absl::flat_hash_map<NodeIndex, TimePoint> last_send_times;
  std::array<BurstProcess, 2> burst_processes;  // One for each direction.

  // Whether the sender's NAT passes a packet from `node`.
  bool is_open_for(NodeIndex node, const scenario::Link& link, TimePoint now) const;
};

class AliasTable {
 public:
  // The lifetime of an unused mapping on a link without a NAT.
  static constexpr Duration kIdleTimeout = std::chrono::minutes{10};

  // Records a packet from `sender` to `node`. An expired mapping is replaced by one with a new alias. Returns
  // null if the table is full.
  Mapping* refresh_mapping(const Sender& sender, NodeIndex node, const scenario::Link& link, TimePoint now);
  // Returns null if `alias` is unknown or expired.
  Mapping* find_mapping(Alias alias, TimePoint now);
  std::size_t get_mapping_count() const { return mappings_.size(); }

 private:
  Mapping* create_mapping(const MappingKey& key, TimePoint now);
  void remove_expired_mappings(TimePoint now);

  absl::node_hash_map<Alias, Mapping> mappings_;
  absl::flat_hash_map<MappingKey, Mapping*> newest_mappings_;
  std::deque<Alias> sweep_order_;
  std::uint32_t allocation_count_ = 0;
};

}  // namespace hst::proxy
