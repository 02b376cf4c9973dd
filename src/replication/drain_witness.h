#pragma once

#include <map>

#include "replication/peer_table.h"

namespace hst::replication {

// Tells the feed which nodes know of their drain marks. A dead or isolated node can get a mark too.
class DrainWitness {
 public:
  void set_nodes(const std::vector<LogNode>& nodes) {
    std::map<std::string, bool> confirmations;
    for (const LogNode& node : nodes) {
      if (node.is_draining) confirmations[node.name] = confirmations_[node.name];
    }
    confirmations_ = std::move(confirmations);
  }

  void observe_peers(PeerTable& peers) {
    for (auto& [name, is_confirmed] : confirmations_) {
      const Peer& peer = peers.get_peer(name);
      if (peers.is_responsive(peer)) is_confirmed = peer.get_health().state != LogNodeState::kServing;
    }
  }

  std::vector<std::string> list_draining_peers() const {
    std::vector<std::string> names;
    for (const auto& [name, is_confirmed] : confirmations_) {
      if (is_confirmed) names.push_back(name);
    }
    return names;
  }

 private:
  std::map<std::string, bool> confirmations_;  // By the name of each node that has a mark.
};

}  // namespace hst::replication
