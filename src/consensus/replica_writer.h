// Copies the changes of one log's Replica to the disk, and tracks how much of it is synced.
#pragma once

#include <deque>
#include <optional>

#include "consensus/release_queue.h"
#include "consensus/replica.h"
#include "consensus/sync_queue.h"

namespace hst::replication {

// All zero until the replica's current generation has been synced. Votes and acknowledgements depend on it.
struct SyncedState {
  Term promised_term = 0;
  Term accepted_term = 0;
  std::uint64_t end_index = 0;
};

class ReplicaWriter {
 public:
  ReplicaWriter(storage::GroupStorage& storage, SyncQueue& queue, ReleaseQueue& releases)
      : storage_(storage), queue_(queue), releases_(releases) {}

  // A stored generation before the replica's, with the end of its committed entries.
  struct EarlierGeneration {
    storage::GenerationId id;
    std::uint64_t end_index = 0;
  };

  // The storage has these from an earlier process.
  void adopt_recovered(Replica& replica, std::deque<EarlierGeneration> earlier_generations);
  // Writes all unsaved changes in one submission, or none if the queue is full or needs_pass().
  void write_changes(Replica& replica);
  // For the leader of a group of one, whose sync is the commit. A crash then leaves no entry in doubt.
  void mark_saved_entries_committed(const Replica& replica);
  // Call it before `replica` is replaced by one of a later generation.
  void end_generation(const Replica& replica);
  // The replica no longer continues the stored copy, which stays as it is until replace_stored_copy().
  void require_pass() { needs_pass_ = true; }
  bool needs_pass() const { return needs_pass_; }
  // Whether replace_stored_copy() would lose no entry that the chunks still need.
  bool poll_replaceable(const Replica& replica);
  // It follows the end of a pass, in the same submission, so the disk always has one of the two copies.
  void replace_stored_copy(Replica& replica);
  // A pass in this submission or an earlier one covers the entries before `end_index`.
  void release_entries(std::uint64_t end_index);
  void release_generations();
  const SyncedState& poll_synced_state();

 private:
  struct PendingSync {
    std::uint64_t submission = 0;
    SyncedState state;
  };

  void mark_committed(const Replica& replica, std::uint64_t end_index);
  void write_entries_and_state(Replica& replica, storage::GenerationId id);

  storage::GroupStorage& storage_;
  SyncQueue& queue_;
  ReleaseQueue& releases_;
  std::deque<EarlierGeneration> earlier_generations_;
  std::optional<storage::GenerationId> stored_id_;
  std::uint64_t stored_first_index_ = 0;
  bool needs_pass_ = true;
  bool has_closed_chunk_ = false;  // For poll_replaceable().
  std::uint64_t marked_commit_index_ = 0;
  std::deque<PendingSync> pending_syncs_;
  SyncedState synced_;
};

}  // namespace hst::replication
