// Keeps the record of one held log current, and gets the approval for a change of its voters
// (docs/internals/controller.md, "Logs").
#pragma once

#include <set>

#include "consensus/consensus.h"
#include "log_group/group_context.h"
#include "ownership/ownership_table.h"

namespace hst::replication {

// In ascending order.
std::vector<std::string> list_voter_names(const std::vector<Member>& members);
// Tells `leader` that this node's disk has the proposal of `record`, unless that would make it a voter
// although it is draining.
void confirm_proposal(GroupContext& context, const LogRecord& record, Peer& leader);

class RecordWriter {
 public:
  RecordWriter(GroupContext& context, Incarnation log) : context_(context), log_(log) {
    handle_record_change();
  }

  void handle_record_change();
  // Whether the record shows that a quorum has a later generation than `generation`.
  bool is_superseded(const Generation& generation) const { return generation.number < recorded_generation_; }
  // Whether the record has a proposal for `generation`, which only a leader can withdraw.
  bool has_proposal(const Generation& generation) const {
    return has_recorded_proposal_ && generation.number == recorded_generation_;
  }
  // Whether the leader, which can append, may end its generation with `next_members`. Call it in each update
  // until then, or run_update() withdraws the proposal.
  bool poll_approval(const Consensus& consensus, const std::vector<Member>& next_members);
  void handle_confirmation(const Peer& sender, const ProposalConfirmation& confirmation);
  // Call it after the leader's appends. `is_finished` means that the sealed `table` is no longer needed.
  void run_update(const Consensus& consensus, const OwnershipTable& table, bool is_finished, bool is_tick);

 private:
  // What a report depends on, besides the record.
  struct Facts {
    std::uint64_t generation = 0;
    bool is_established = false;
    LogState state = LogState::kOpen;

    bool operator==(const Facts&) const = default;
  };

  static bool can_propose(const Consensus& consensus);
  bool is_last_request_current(const Replica& replica) const;
  void submit_proposal(const Replica& replica, std::vector<std::string> voter_names);
  void report_facts(const Generation& generation, const OwnershipTable& table, const Facts& facts);

  GroupContext& context_;
  const Incarnation log_;
  std::uint64_t recorded_generation_ = 0;
  bool has_recorded_proposal_ = false;
  std::optional<Facts> reported_facts_;
  // This process's last request as a leader, and the nodes that have confirmed it.
  LogRank request_rank_;
  std::vector<std::string> proposed_names_;
  std::set<std::string> confirmed_names_;
  bool is_proposal_renewed_ = false;  // In this update.
};

}  // namespace hst::replication
