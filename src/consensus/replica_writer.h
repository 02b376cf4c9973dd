// Copies the changes of one log's Replica to the disk, and tracks how much of it is synced.
#pragma once

#include <deque>
#include <optional>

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
  ReplicaWriter(storage::GroupStorage& storage, SyncQueue& queue) : storage_(storage), queue_(queue) {}

  // The storage has `replica` from an earlier process.
  void adopt_recovered(Replica& replica);
  // Writes all unsaved changes in one submission, or none if the queue is full. A new generation replaces the
  // stored one in that submission, so the disk always has one of the two.
  void write_changes(Replica& replica);
  // Call it when the replica is replaced by one of a later generation.
  void forget_synced_state();
  void release_generation();
  const SyncedState& poll_synced_state();

 private:
  struct PendingSync {
    std::uint64_t submission = 0;
    SyncedState state;
  };

  void write_entries_and_state(Replica& replica, storage::GenerationId id);

  storage::GroupStorage& storage_;
  SyncQueue& queue_;
  std::optional<storage::GenerationId> stored_id_;
  std::uint64_t marked_commit_index_ = 0;
  std::deque<PendingSync> pending_syncs_;
  SyncedState synced_;
};

}  // namespace hst::replication
