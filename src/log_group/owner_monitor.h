// Decides whether the owner of a log has failed, as far as this node can tell.
#pragma once

#include <algorithm>
#include <map>

#include "consensus/group.h"
#include "log_group/group_context.h"

namespace hst::replication {

class OwnerMonitor {
 public:
  OwnerMonitor(GroupContext& context, const Generation& generation)
      : context_(context),
        log_(generation.log),
        owner_(context.peers.get_peer(generation.get_owner_name())),
        creation_time_(context.schedule.get_time()) {}

  // A client's answer from the owner is overdue. `failover_timeout` is zero if the client has none.
  void handle_query(Duration failover_timeout) {
    context_.peers.probe_peer(owner_);
    if (failover_timeout == 0s) return;
    context_.schedule.request_update_at(context_.schedule.get_time() + PeerTable::kProbeInterval);
    const Duration min_silence = get_required_silence(failover_timeout);
    if (has_suspicion() && min_silence > suspicion_silence_) return;
    suspicion_silence_ = min_silence;
    suspicion_end_time_ = context_.schedule.get_time() + 3 * min_silence;
  }

  // `member` has reported that it reaches the owner. It repeats that for each inquiry.
  void handle_owner_report(const Peer& member) {
    report_expiry_times_[&member] = context_.schedule.get_time() + 2 * PeerTable::kHeartbeatInterval;
  }

  // Call it in every update.
  void run_update(const Group& group, bool is_tick, bool may_have_connections) {
    const TimePoint now = context_.schedule.get_time();
    if (has_suspicion() && context_.peers.is_ping_unanswered(owner_) && !is_suspicion_confirmed()) {
      context_.schedule.request_update_at(now + PeerTable::kProbeInterval);
    }
    if (!is_tick) return;
    // Time without a quorum does not count: after a partition of all nodes, the owner gets time to reconnect.
    // Neither does time in which the quorum needs a member that reaches the owner.
    std::erase_if(report_expiry_times_, [&](const auto& entry) { return entry.second <= now; });
    const bool is_orphaned =
        context_.peers.is_silent(owner_) &&
        group.has_usable_quorum([&](const Peer& peer) { return !report_expiry_times_.contains(&peer); });
    const bool is_removed = context_.nodes.find_node(owner_.get_name()) == nullptr;
    const bool is_seal_early = is_orphaned && (is_removed || needs_early_seal(group, may_have_connections));
    const Duration remaining_time =
        is_seal_early ? 0s : context_.config.seal_timeout - context_.config.member_timeout;
    seal_time_ = is_orphaned ? std::min(seal_time_, now + remaining_time) : kNever;
  }

  // Probes start at half of the timeout. A third leaves time for lost probes and for the election. The bounds
  // keep one client's choice from causing elections, or from delaying them for the others.
  Duration get_required_silence(Duration failover_timeout) const {
    return std::clamp<Duration>(failover_timeout / 3, 4 * PeerTable::kProbeInterval,
                                PeerTable::kHeartbeatInterval);
  }
  // How long a leader must be silent before a member that needs a commit replaces it.
  Duration get_min_silence() const { return has_suspicion() ? suspicion_silence_ : kDefaultMinSilence; }
  bool is_suspicion_confirmed() const { return has_suspicion() && is_lost(suspicion_silence_); }
  bool is_lost(Duration min_silence) const { return context_.peers.is_lost(owner_, log_, min_silence); }
  bool is_active(Duration max_age) const {
    const TimePoint now = context_.schedule.get_time();
    // An owner that receives nothing still sends, so its silence can be longer than its last message's age.
    return !is_ejected() && owner_.get_incarnation() == log_ && owner_.get_receive_time() > now - max_age &&
           owner_.get_receive_time() <= now - context_.peers.get_silence(owner_);
  }
  bool is_ejected() const {
    const LogNode* node = context_.nodes.find_node(owner_.get_name());
    return node != nullptr && node->is_ejected;
  }
  bool is_reachable() const { return context_.peers.is_responsive(owner_) && !is_lost(get_min_silence()); }
  bool has_failed() const { return is_lost(context_.config.member_timeout); }
  bool is_seal_due() const {
    // A process that was last heard before this node got the log may have preceded the owner.
    const bool is_process_current =
        owner_.get_receive_time() > creation_time_ || &owner_ == &context_.peers.get_local_peer();
    return (is_process_current && context_.peers.is_replaced(owner_, log_)) ||
           context_.schedule.get_time() >= seal_time_;
  }

 private:
  // Several retransmissions on a lossy link. An unnecessary election only delays commits by two round trips.
  static constexpr Duration kDefaultMinSilence = 100ms;

  // A member that stops would leave the log without a quorum, and no node can replace it. An early seal costs
  // a paused owner its connections, unless it has none, or could not commit anyway because all other members
  // stop.
  bool needs_early_seal(const Group& group, bool may_have_connections) const {
    return !group.has_quorum_after_stops() &&
           std::ranges::none_of(context_.config.nodes, [&](const LogNode& node) {
             const Peer& peer = context_.peers.get_peer(node.name);
             return &peer != &owner_ && !peer.is_stopping() &&
                    (may_have_connections || !group.find_slot(peer));
           });
  }
  bool has_suspicion() const { return context_.schedule.get_time() < suspicion_end_time_; }

  GroupContext& context_;
  Incarnation log_;
  Peer& owner_;
  TimePoint creation_time_;
  std::map<const Peer*, TimePoint> report_expiry_times_;
  Duration suspicion_silence_{};  // For the shortest failover_timeout among the recent queries.
  TimePoint suspicion_end_time_ = TimePoint::min();
  TimePoint seal_time_ = kNever;
};

}  // namespace hst::replication
