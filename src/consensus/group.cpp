#include "consensus/group.h"

#include <algorithm>

namespace hst::replication {

Group::Group(PeerTable& peers, Replica replica)
    : peers_(&peers), replica_(std::move(replica)), log_group_(get_generation().to_log_group()) {
  for (const Member& member : get_generation().members) members_.push_back(&peers.get_peer(member.name));
  local_slot_ = find_slot(peers.get_local_peer());
}

std::optional<std::size_t> Group::find_slot(const Peer& peer) const {
  const auto member = std::ranges::find(members_, &peer);
  if (member == members_.end()) return std::nullopt;
  return member - members_.begin();
}

LogMemberState Group::get_member_state(std::size_t slot) const {
  const Peer& peer = *members_[slot];
  if (!peers_->is_responsive(peer)) return LogMemberState::kUnreachable;
  if (peer.get_health().is_disk_failed) return LogMemberState::kDiskFailed;
  if (peer.get_incarnation() != get_generation().members[slot].original) return LogMemberState::kRestarted;
  return LogMemberState::kCurrent;
}

void Group::renew_copy(CopyIntegrity integrity) {
  replica_.set_integrity(integrity);
  is_copy_renewed_ = true;
}

CopyIntegrity Group::get_vote_integrity(const DiskWitness& witness) const {
  const bool is_old =
      !is_copy_renewed_ && witness.is_rolled_back(get_generation().members[*local_slot_].original);
  return std::max(replica_.get_state().integrity,
                  is_old ? CopyIntegrity::kPossiblyLost : CopyIntegrity::kIntact);
}

bool Group::is_quorum(const Supporters& supporters) const {
  if (replication::is_quorum(get_generation().members, supporters)) return true;
  for (std::size_t slot = 0; slot < members_.size(); ++slot) {
    if (forced_slots_[slot] && supporters[slot] == Incarnation{}) return false;
  }
  return is_quorum_forced();
}

void Group::force_quorum(const std::vector<std::string>& running_nodes) {
  for (std::size_t slot = 0; slot < members_.size(); ++slot) {
    forced_slots_[slot] = peers_->is_usable(*members_[slot]) ||
                          std::ranges::count(running_nodes, get_generation().members[slot].name) > 0;
  }
}

std::vector<std::string> Group::list_forced_members() const {
  std::vector<std::string> names;
  for (std::size_t slot = 0; slot < members_.size(); ++slot) {
    if (forced_slots_[slot]) names.push_back(get_generation().members[slot].name);
  }
  return names;
}

std::vector<Peer*> Group::take_state_requests() {
  std::vector<Peer*> peers;
  for (std::size_t slot = 0; slot < members_.size(); ++slot) {
    if (state_requests_[slot]) peers.push_back(members_[slot]);
  }
  state_requests_.reset();
  return peers;
}

}  // namespace hst::replication
