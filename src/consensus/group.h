// A Replica together with the nodes of its generation: what the leader, candidate and follower roles share.
#pragma once

#include <bitset>
#include <optional>

#include "consensus/consensus_context.h"
#include "consensus/replica.h"

namespace hst::replication {

class Group {
 public:
  Group(PeerTable& peers, Replica replica);

  Replica& get_replica() { return replica_; }
  const Replica& get_replica() const { return replica_; }
  const Generation& get_generation() const { return replica_.get_generation(); }
  const LogGroup& get_log_group() const { return log_group_; }
  std::size_t get_member_count() const { return members_.size(); }
  Peer& get_member(std::size_t slot) const { return *members_[slot]; }
  std::optional<std::size_t> find_slot(const Peer& peer) const;
  // Empty on a member of the previous generation, which keeps the table until this one is established.
  std::optional<std::size_t> get_local_slot() const { return local_slot_; }
  // Never kJoining, which only the leader can tell.
  LogMemberState get_member_state(std::size_t slot) const;

  // A leader or an election has replaced this node's copy with one of that `integrity`.
  void renew_copy(CopyIntegrity integrity);
  // With which this node votes. Requires get_local_slot().
  CopyIntegrity get_vote_integrity(const DiskWitness& witness) const;

  bool is_quorum(const Supporters& supporters) const;
  // Whether the usable members for which `is_included(const Peer&)` holds are a quorum.
  bool has_usable_quorum(const auto& is_included) const {
    Supporters supporters{};
    for (std::size_t slot = 0; slot < members_.size(); ++slot) {
      const Peer& peer = *members_[slot];
      if (peers_->is_usable(peer) && is_included(peer)) supporters[slot] = peer.get_incarnation();
    }
    return is_quorum(supporters);
  }
  bool has_usable_quorum() const {
    return has_usable_quorum([](const Peer&) { return true; });
  }
  bool has_quorum_after_stops() const {
    return has_usable_quorum([](const Peer& peer) { return !peer.is_stopping(); });
  }
  // From now on the members that are usable at this moment, together with those in `running_nodes`, also
  // count as a quorum on this node.
  void force_quorum(const std::vector<std::string>& running_nodes);
  std::vector<std::string> list_forced_members() const;
  bool is_quorum_forced() const { return forced_slots_.any(); }

  // The member needs a state transfer, which ends with Consensus::finish_transfer().
  void request_state(std::size_t slot) { state_requests_[slot] = true; }
  std::vector<Peer*> take_state_requests();

  void send_to_other_members(const core::WireMessage auto& message) const {
    for (std::size_t slot = 0; slot < members_.size(); ++slot) {
      if (slot != local_slot_) peers_->send_message(*members_[slot], message);
    }
  }

 private:
  PeerTable* peers_;
  Replica replica_;
  LogGroup log_group_;
  std::vector<Peer*> members_;
  std::optional<std::size_t> local_slot_;
  std::bitset<kMaxMemberCount> forced_slots_;
  std::bitset<kMaxMemberCount> state_requests_;
  bool is_copy_renewed_ = false;
};

}  // namespace hst::replication
