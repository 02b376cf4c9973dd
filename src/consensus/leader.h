// The role that appends entries, sends them to the other members and decides when they are committed.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "consensus/fast_quorum.h"
#include "consensus/group.h"
#include "consensus/replica_writer.h"

namespace hst::replication {

// For each slot, what the member had when it voted.
using VoterProgress = std::array<std::optional<Progress>, kMaxMemberCount>;

class Leader {
 public:
  // The group's replica has accepted the term to lead.
  Leader(ConsensusContext& context, Group& group, const VoterProgress& voters);

  // False while the entries from earlier terms, the generation's last entry or a SealCommand are undecided.
  bool can_append() const { return replica_.get_decided_index() >= barrier_index_; }
  // Whether a quorum has synced this leader's copy, so that no later term can adopt other entries.
  bool is_term_established() const;
  void append_records(std::uint64_t position, SharedBytes records);
  // Ignores a fence that it has already appended.
  void append_command(const Command& command);
  bool has_uncommitted_fences() const { return !uncommitted_fences_.empty(); }
  bool has_uncommitted_fence(const OwnershipKey& key) const { return uncommitted_fences_.contains(key); }
  void handle_committed_fence(const OwnershipKey& key) { uncommitted_fences_.erase(key); }

  void handle_acknowledgement(std::size_t slot, const Acknowledgement& acknowledgement);
  void handle_gap_report(std::size_t slot, const GapReport& report);
  // Sends an Append even if it is empty, so that the member reports a gap if it has one.
  void probe_member(std::size_t slot) { streams_[slot].is_probe_due = true; }
  // Forgets what the member has acknowledged.
  void restart_stream(std::size_t slot);
  // The member has been sent the last part of a state transfer.
  void finish_transfer(std::size_t slot);
  // Advances the commit index, and sends what each member lacks.
  void run_update(const SyncedState& synced);

  // Zero if the member has acknowledged nothing in this term.
  std::uint64_t get_synced_index(std::size_t slot) const { return streams_[slot].synced_index; }

 private:
  struct Stream {
    std::uint64_t id = Append::kRelayed + 1;
    Progress sent;  // What the member has once the messages in flight have arrived, unless it reports a gap.
    bool is_probe_due = true;
    TimePoint send_time = core::kImmediately;  // Of the last Append with an uncommitted entry.
    TimePoint commit_deadline = kNever;        // For sending only what is committed.
    Incarnation incarnation;                   // The process that has acknowledged `synced_index`.
    std::uint64_t synced_index = 0;
  };

  void append_entry(std::uint8_t kind, std::uint64_t position, SharedBytes data);
  void send_append(std::size_t slot, Append append);
  void advance_commit_index();
  bool is_append_due(std::size_t slot);

  ConsensusContext& context_;
  Group& group_;
  Replica& replica_;
  Term term_;
  std::uint64_t barrier_index_;
  std::uint64_t awaited_index_;  // Members wait for the commit of the entries before it.
  std::array<Stream, kMaxMemberCount> streams_;
  FastQuorum fast_quorum_;
  absl::flat_hash_set<OwnershipKey> uncommitted_fences_;
};

}  // namespace hst::replication
