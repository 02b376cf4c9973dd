#pragma once

#include <map>
#include <set>

#include "consensus/peer_table.h"

namespace hst::replication {

// Tells the connected peers whether this node's drain has copied its logs.
class DrainReporter {
 public:
  void report_drain(PeerTable& peers, bool is_draining, const auto& is_drained) {
    if (!is_draining) return is_finished_.reset();
    const bool is_finished = is_finished_ == true || is_drained();
    if (std::exchange(is_finished_, is_finished) == is_finished) return;
    for (Peer* peer : peers.list_connected_peers()) handle_reconnection(peers, *peer);
  }

  void handle_reconnection(PeerTable& peers, Peer& peer) const {
    if (is_finished_.has_value()) peers.send_message(peer, DrainReport{*is_finished_});
  }

 private:
  std::optional<bool> is_finished_;  // Empty without such a drain.
};

// Tells the feed which nodes have finished their drains. A dead or isolated node can get a mark too.
class DrainWitness {
 public:
  void set_nodes(const std::vector<LogNode>& nodes) {
    std::map<std::string, bool> confirmations;
    for (const LogNode& node : nodes) {
      if (node.is_draining) confirmations[node.name] = confirmations_[node.name];
    }
    for (const auto& [name, is_confirmed] : confirmations_) {
      if (!confirmations.contains(name)) finished_names_.erase(name);
    }
    confirmations_ = std::move(confirmations);
  }

  void observe_peers(PeerTable& peers) {
    for (auto& [name, is_confirmed] : confirmations_) {
      const Peer& peer = peers.get_peer(name);
      if (peers.is_responsive(peer)) is_confirmed = peer.get_health().state != LogNodeState::kServing;
    }
  }

  void handle_report(const Peer& sender, const DrainReport& report) {
    if (report.is_finished) {
      finished_names_.insert(sender.get_name());
    } else {
      finished_names_.erase(sender.get_name());
    }
  }

  std::vector<std::string> list_draining_peers() const {
    std::vector<std::string> names;
    for (const auto& [name, is_confirmed] : confirmations_) {
      if (is_confirmed && finished_names_.contains(name)) names.push_back(name);
    }
    return names;
  }

 private:
  std::map<std::string, bool> confirmations_;  // By the name of each node that has a mark.
  std::set<std::string> finished_names_;       // A report can precede the mark.
};

}  // namespace hst::replication
