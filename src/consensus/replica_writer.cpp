#include "consensus/replica_writer.h"

#include "consensus/encoding.h"

namespace hst::replication {
namespace {

storage::GenerationId get_storage_id(const Replica& replica) {
  return {replica.get_generation().log, replica.get_generation().number};
}

}  // namespace

void ReplicaWriter::adopt_recovered(Replica& replica) {
  stored_id_ = get_storage_id(replica);
  marked_commit_index_ = replica.get_commit_index();
  replica.mark_saved();
  // The replica votes and acknowledges only after a sync of this process, which shows that the disk works.
  replica.mark_unsaved_from(replica.get_end_index());
}

void ReplicaWriter::write_changes(Replica& replica) {
  const storage::GenerationId id = get_storage_id(replica);
  const Replica::UnsavedChanges& unsaved = replica.get_unsaved_changes();
  if ((unsaved.has_state || unsaved.first_index < replica.get_end_index()) && queue_.has_capacity()) {
    write_entries_and_state(replica, id);
  }
  const std::uint64_t commit_index = std::min(replica.get_commit_index(), unsaved.first_index);
  if (stored_id_ == id && commit_index > marked_commit_index_) {
    marked_commit_index_ = commit_index;
    storage_.mark_committed(id, commit_index);
  }
}

void ReplicaWriter::write_entries_and_state(Replica& replica, storage::GenerationId id) {
  const ReplicaState& state = replica.get_state();
  const auto [has_state, first_index] = replica.get_unsaved_changes();
  std::uint64_t size = replica.get_size_from(first_index);
  if (stored_id_ != id) {
    storage_.open_generation(id, replica.get_begin_index(), state.generation.list_member_names());
  }
  for (std::uint64_t index = first_index; index < replica.get_end_index(); ++index) {
    storage_.append_entry(id, index, to_storage_entry(replica.get_entry(index)));
  }
  if (has_state) {
    const Bytes encoded_state = encode_tagged(state);
    storage_.save_state(id, encoded_state);
    size += encoded_state.size();
  }
  if (stored_id_ != id) {
    release_generation();
    stored_id_ = id;
    marked_commit_index_ = replica.get_begin_index();
  }
  replica.mark_saved();
  pending_syncs_.push_back(
      {queue_.add_change(size), {state.promised_term, state.accepted_term, replica.get_end_index()}});
}

void ReplicaWriter::forget_synced_state() {
  pending_syncs_.clear();
  synced_ = {};
}

void ReplicaWriter::release_generation() {
  if (stored_id_) storage_.release_generation(*stored_id_);
  stored_id_.reset();
}

const SyncedState& ReplicaWriter::poll_synced_state() {
  while (!pending_syncs_.empty() && queue_.is_durable(pending_syncs_.front().submission)) {
    synced_ = pending_syncs_.front().state;
    pending_syncs_.pop_front();
  }
  return synced_;
}

}  // namespace hst::replication
