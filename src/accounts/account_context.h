// What the parts of one AccountService share.
#pragma once

#include <deque>

#include "accounts/account_messages.h"
#include "hst/account_store.h"
#include "log_group/log_owner.h"

namespace hst::replication {

// For a claim that no client's failover has caused. It tolerates the longest silence that a client can.
inline constexpr Duration kDefaultClaimFailoverTimeout = 3 * PeerTable::kHeartbeatInterval;

struct AccountContext {
  TimePoint get_time() const { return schedule.get_time(); }
  const std::string& get_node_name() const { return config.node_name; }

  // A message to this node takes the same path as any other, in the next update.
  void send_message(const std::string& node_name, const core::WireMessage auto& message) {
    if (node_name == get_node_name()) {
      local_messages.push_back(encode_tagged(message));
      return schedule.request_update();
    }
    peers.send_message(monitor_node(node_name), AccountMessage{encode_tagged(message)});
  }

  // After a restart, a node opens links only to the members of its logs. Any other would keep its link to the
  // earlier process until liveness_timeout.
  Peer& monitor_node(const std::string& node_name) {
    Peer& peer = peers.get_peer(node_name);
    if (peers.is_silent(peer) && !registry.has_member(node_name)) peers.close_silent_link(peer);
    peers.monitor_peer(peer);
    return peer;
  }

  RowReference make_reference(Incarnation log, Epoch epoch, std::uint64_t position) const {
    RowReference reference{epoch, log, position, 0, {}};
    update_group(reference, registry.find_group(log));
    return reference;
  }

  bool has_seen_accounts() const { return knows_of_accounts || registry.has_held_account_rows(); }

  const ReplicatedLogConfig& config;
  const Incarnation incarnation;
  Schedule& schedule;
  PeerTable& peers;
  const NodeIndex& nodes;
  const CandidateRing& ring;
  LogRegistry& registry;
  LogOwner& log_owner;
  const LogEventCallback& report_event;

  std::deque<AccountEvent> events;
  std::deque<Bytes> local_messages;
  bool knows_of_accounts = false;  // This process has owned one, or a BootstrapReply has reported one.
};

}  // namespace hst::replication
