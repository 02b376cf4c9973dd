// Asks the members whether they would vote, so that a node that is cut off cannot depose a leader.
#pragma once

#include "consensus/group.h"

namespace hst::replication {

class PreVote {
 public:
  void handle_reply(const Group& group, std::size_t slot, const PollReply& reply) {
    supporters_[slot] = reply.is_granted ? group.get_member(slot).get_incarnation() : Incarnation{};
    highest_term_ = std::max(highest_term_, reply.promised_term);
  }

  // Returns the term to campaign for once a quorum agrees that the leader has been silent for `min_silence`.
  std::optional<Term> poll_term(ConsensusContext& context, const Group& group, Duration min_silence) {
    const Replica& replica = group.get_replica();
    const std::size_t local_slot = *group.get_local_slot();
    const bool can_vote = context.peers.is_usable(context.peers.get_local_peer());
    supporters_[local_slot] = can_vote ? context.incarnation : Incarnation{};
    highest_term_ = std::max(highest_term_, replica.get_promised_term());
    if (group.is_quorum(supporters_)) return get_next_term(highest_term_, local_slot);
    if (timer_.poll_due(context.schedule)) {
      group.send_to_other_members(
          Poll{replica.get_header(), replica.get_progress(), min_silence, highest_term_});
    }
    return std::nullopt;
  }

 private:
  Supporters supporters_{};
  Term highest_term_ = 0;
  BackoffTimer timer_;
};

}  // namespace hst::replication
