// One log of which this node has a copy, its own included. It applies the committed entries, moves from one
// generation to the next, and gets fences, resumes and the seal committed.
#pragma once

#include <memory>

#include "consensus/consensus.h"
#include "log_group/group_context.h"
#include "log_group/inquiry_timer.h"
#include "log_group/owner_monitor.h"
#include "log_group/record_writer.h"
#include "log_group/seal_monitor.h"
#include "ownership/checkpoint_writer.h"
#include "ownership/chunk_feeder.h"
#include "ownership/copy_recovery.h"
#include "ownership/proposal_queue.h"

namespace hst::replication {

class HeldLog {
 public:
  // `replica` has the last entry that `table` has applied.
  HeldLog(GroupContext& context, Replica replica, OwnershipTable table);
  HeldLog(GroupContext& context, RecoveredCopy copy);

  Incarnation get_id() const { return id_; }
  const OwnershipTable& get_table() const { return table_; }
  Consensus& get_consensus() { return *consensus_; }
  const Consensus& get_consensus() const { return *consensus_; }
  const Group& get_group() const { return consensus_->get_group(); }
  const Replica& get_replica() const { return get_group().get_replica(); }
  const Generation& get_generation() const { return get_group().get_generation(); }
  // The generation, with its own committed entries added to its history. Requires that it has ended.
  Generation make_ended_generation() const;
  const CheckpointWriter& get_checkpoint_writer() const { return checkpoint_writer_; }
  // Whether this node has sent a member a state without the first entries of the open generation.
  bool has_member_skipped_entries() const { return skipped_generation_ == get_generation().number; }
  std::uint64_t get_chunk_end_index() const { return chunk_feeder_.get_next_index(); }
  // Whether it is unsealed, and its owner has been silent for member_timeout or has been replaced.
  bool is_orphaned() const { return !table_.is_sealed() && owner_monitor_.has_failed(); }
  // Whether it is sealed, and its accounts cannot leave or its overdue sessions cannot end, because a quorum
  // needs a silent or failed member.
  bool has_blocked_rows() const;
  // Whether the record has a later generation. The copy then only learns of commits.
  bool is_superseded() const { return record_writer_.is_superseded(get_generation()); }
  RecordWriter& get_record_writer() { return record_writer_; }
  const StateSender& get_state_sender() const { return state_sender_; }
  bool is_owner_reachable() const { return owner_monitor_.is_reachable(); }
  bool is_owner_active(Duration max_age) const { return owner_monitor_.is_active(max_age); }
  // Whether it has been sealed for answer_retention, all its accounts have left and all its sessions have
  // ended.
  bool has_expired() const {
    return table_.is_sealed() && seal_monitor_->has_expired() && table_.get_account_rows().empty() &&
           !table_.has_interrupted_sessions() && context_.schedule.get_time() >= min_expiry_time_;
  }
  bool is_seal_under_replicated() const {
    return table_.is_sealed() && (next_members_ || !get_replica().is_established() ||
                                  seal_monitor_->is_under_replicated(get_group()));
  }
  // Whether clients may still need it, and its members can replace one of themselves without the owner.
  bool is_movable() const;

  // For a session that needs an end. `is_overdue` means that it has waited for answer_retention.
  void postpone_expiry(TimePoint time, bool is_overdue) {
    min_expiry_time_ = time;
    if (is_overdue) overdue_end_time_ = time;
  }
  std::vector<OwnershipKey> take_interrupted_sessions(std::size_t max_count) {
    return table_.take_interrupted_sessions(max_count);
  }
  // Replaces the copy by a transferred one of a later generation.
  void install_generation(Replica replica, OwnershipTable table);
  // The same within this generation, unless the copy is better. Pass `append` to handle_message() next.
  void install_state(const Append& append, OwnershipTable table);
  // For the storage, which wants to free the files with this log's entries or its pass.
  void rewrite_entries();
  void request_pass() { checkpoint_writer_.request_pass(); }
  // Call it before the log is destroyed, unless the process ends.
  void release_storage(const CommitHistory& history);
  // The disk may lack what this copy has acknowledged.
  void mark_possibly_lost();
  void force_quorum(const std::vector<std::string>& running_nodes);

  // As in ReplicatedStore.
  // An account's `successor`, if there is one, commits together with the fence.
  DeliveryAnswer answer_query(const OwnershipKey& key, DeliveryStore::ObservedPositions positions,
                              QueryKind query, Duration failover_timeout,
                              const Successor* successor = nullptr);
  // `command` concerns one row. An OwnershipNotice follows if it commits; otherwise call it again.
  void propose_command(const Command& command);
  // Whether a fault beyond P6 may have removed committed entries, so that no row can get a successor.
  bool may_lack_entries() const { return table_.may_lack_entries() || consensus_->may_lack_entries(); }
  bool has_proposal(const OwnershipKey& key) const { return proposals_.has_proposal(key); }
  // Makes this node learn of every entry that is committed by now.
  void request_current_table();
  // Queues an OwnershipNotice, and ends the proposal for `key`.
  void notify_endpoint(const OwnershipKey& key);

  // `message` has a header with this generation or an earlier one.
  void handle_message(Peer& sender, const GroupHeader& header, const Message& message);
  SealReply answer_seal_query(const SealQuery& query);
  void handle_seal_reply(const Peer& sender, const SealReply& reply);
  // This node is a member of `generation`, which it does not have yet.
  void request_generation(const Generation& generation);
  // Whether the leader may end the generation with `next_members`, or else with the same voters and new
  // originals. Returns the members if so. Call it in each update until then.
  std::optional<std::vector<Member>> poll_next_members(const std::vector<Member>& next_members);
  void handle_reconnection(const Peer& peer);
  void run_update(bool is_tick);

 private:
  HeldLog(GroupContext& context, Replica replica, OwnershipTable table, std::uint64_t recovered_index);

  Replica& get_mutable_replica() { return consensus_->get_group().get_replica(); }
  bool is_own() const { return id_ == context_.incarnation; }
  bool is_close_due() const { return next_members_ && context_.schedule.get_time() >= next_move_time_; }
  bool is_seal_due() const;
  // Whether the log is sealed, and an election can decide whether this voter's copy is intact again.
  bool is_renewal_due() const;
  Poll make_inquiry() const { return {get_replica().get_header(), get_replica().get_progress(), {}}; }

  bool needs_fence(const ResumeCommand& resume) const;
  void add_proposal(ProposalQueue::Item item);
  void handle_proposal(const Command& command);
  void exchange_owner_report(Peer& sender, const Message& message);
  void release_old_entries();
  void run_tick();
  void request_disk_reports();
  void update_next_members();
  Command make_close_command(std::vector<Member> next_members) const;
  bool is_seal_lost() const;
  void send_inquiry();
  bool needs_leader() const;
  void seek_leader();
  void append_proposals(Leader& leader);
  void save_committed_entries(const CommitHistory& history);
  void replace_table(OwnershipTable table);
  void start_generation(Replica replica);
  void append_chunk_entries();
  void write_changes();
  void apply_committed_entries();
  std::optional<Command> apply_next_entry();
  void handle_command(const Command& command);
  void handle_seal();
  void handle_close(const std::vector<Member>& next_members);

  GroupContext& context_;
  Incarnation id_;
  std::unique_ptr<Consensus> consensus_;
  ReplicaWriter writer_;
  ChunkFeeder chunk_feeder_;
  OwnershipTable table_;
  CheckpointWriter checkpoint_writer_;
  StateSender state_sender_;
  std::uint64_t skipped_generation_ = 0;
  const std::uint64_t recovered_index_;  // The end of the decided entries on the disk at the start, or zero.
  std::uint64_t chunk_generation_ = 0;   // The last one that GroupContext::generation_callback has got.
  std::uint64_t reported_index_ = 0;     // The synced end index at the last DiskReport.
  OwnerMonitor owner_monitor_;
  std::optional<std::vector<Member>> next_members_;  // Set if the last tick has selected other members.
  TimePoint next_move_time_ = TimePoint::min();
  ProposalQueue proposals_;
  std::pair<std::uint64_t, Term> proposal_term_;  // The generation and term in which they were last sent.
  // Until then, the clients of an ejected owner are failing over.
  TimePoint failover_end_time_ = TimePoint::min();
  // The last applied entry at the last two samples of release_old_entries().
  std::uint64_t sampled_index_ = 0;
  std::uint64_t aged_index_ = 0;
  TimePoint next_release_time_ = TimePoint::min();
  TimePoint term_change_time_ = TimePoint::min();  // The last one within this generation.
  TimePoint table_request_end_time_ = TimePoint::min();
  TimePoint min_expiry_time_ = TimePoint::min();
  TimePoint overdue_end_time_ = TimePoint::min();
  RecordWriter record_writer_{context_, id_};
  InquiryTimer inquiry_timer_;
  BackoffTimer catch_up_timer_;
  TimePoint proposal_time_ = kNever;         // Since when other voters have been awaiting their approval.
  std::uint64_t requested_generation_ = 0;   // Since the last tick.
  std::optional<SealMonitor> seal_monitor_;  // Set once the log is sealed.
};

}  // namespace hst::replication
