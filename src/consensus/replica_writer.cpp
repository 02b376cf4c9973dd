#include "consensus/replica_writer.h"

#include "consensus/encoding.h"

namespace hst::replication {
namespace {

storage::GenerationId get_storage_id(const Replica& replica) {
  return {replica.get_generation().log, replica.get_generation().number};
}

}  // namespace

void ReplicaWriter::adopt_recovered(Replica& replica, std::deque<EarlierGeneration> earlier_generations) {
  earlier_generations_ = std::move(earlier_generations);
  needs_pass_ = false;
  stored_id_ = get_storage_id(replica);
  stored_first_index_ = replica.get_first_index();
  marked_commit_index_ = replica.get_commit_index();
  replica.mark_saved();
  // The replica votes and acknowledges only after a sync of this process, which shows that the disk works.
  replica.mark_unsaved_from(replica.get_end_index());
}

void ReplicaWriter::write_changes(Replica& replica) {
  const storage::GenerationId id = get_storage_id(replica);
  const Replica::UnsavedChanges& unsaved = replica.get_unsaved_changes();
  needs_pass_ |= unsaved.first_index < replica.get_first_index();
  if (needs_pass_) return;
  if ((unsaved.has_state || unsaved.first_index < replica.get_end_index()) && queue_.has_capacity()) {
    write_entries_and_state(replica, id);
  }
  mark_committed(replica, replica.get_commit_index());
}

void ReplicaWriter::mark_saved_entries_committed(const Replica& replica) {
  if (!needs_pass_) mark_committed(replica, replica.get_end_index());
}

void ReplicaWriter::mark_committed(const Replica& replica, std::uint64_t end_index) {
  end_index = std::min(end_index, replica.get_unsaved_changes().first_index);
  if (stored_id_ != get_storage_id(replica) || end_index <= marked_commit_index_) return;
  marked_commit_index_ = end_index;
  storage_.mark_committed(*stored_id_, end_index);
}

void ReplicaWriter::write_entries_and_state(Replica& replica, storage::GenerationId id) {
  const ReplicaState& state = replica.get_state();
  const auto [has_state, first_index] = replica.get_unsaved_changes();
  std::uint64_t size = replica.get_size_from(first_index);
  if (stored_id_ != id) {
    if (stored_id_) earlier_generations_.push_back({*stored_id_, marked_commit_index_});
    stored_id_ = id;
    stored_first_index_ = marked_commit_index_ = first_index;
    releases_.release_if_queued(id);
    storage_.open_generation(id, first_index, state.generation.list_member_names());
  }
  for (std::uint64_t index = first_index; index < replica.get_end_index(); ++index) {
    storage_.append_entry(id, index, to_storage_entry(replica.get_entry(index)));
  }
  if (has_state) {
    const Bytes encoded_state = encode_tagged(state);
    storage_.save_state(id, encoded_state);
    size += encoded_state.size();
  }
  replica.mark_saved();
  pending_syncs_.push_back(
      {queue_.add_change(size), {state.promised_term, state.accepted_term, replica.get_end_index()}});
}

void ReplicaWriter::end_generation(const Replica& replica) {
  needs_pass_ |= replica.get_unsaved_changes().first_index < replica.get_end_index();
  pending_syncs_.clear();
  synced_ = {};
}

// The stored entries of an earlier generation stay, so only those of the same one matter.
bool ReplicaWriter::poll_replaceable(const Replica& replica) {
  const storage::GenerationId id = get_storage_id(replica);
  if (stored_id_ != id || releases_.poll_chunks(id.log, marked_commit_index_)) return true;
  if (!std::exchange(has_closed_chunk_, true)) storage_.get_chunks().close_log(id.log);
  return false;
}

void ReplicaWriter::replace_stored_copy(Replica& replica) {
  const storage::GenerationId id = get_storage_id(replica);
  if (stored_id_ == id) storage_.release_generation(*std::exchange(stored_id_, std::nullopt));
  needs_pass_ = has_closed_chunk_ = false;
  // The journal never gets the entries that left the replica unsaved, so their chunk cannot wait for a mark.
  storage::ChunkStore& chunks = storage_.get_chunks();
  if (chunks.get_required_index(id.log) < replica.get_first_index()) chunks.close_log(id.log);
  replica.mark_saved();
  replica.mark_unsaved_from(replica.get_first_index());
  write_entries_and_state(replica, id);
  write_changes(replica);
}

void ReplicaWriter::release_entries(std::uint64_t end_index) {
  if (needs_pass_) return;
  for (; !earlier_generations_.empty() && earlier_generations_.front().end_index <= end_index;
       earlier_generations_.pop_front()) {
    releases_.add_generation(earlier_generations_.front().id, earlier_generations_.front().end_index);
  }
  end_index =
      std::min({end_index, marked_commit_index_, storage_.get_chunks().get_required_index(stored_id_->log)});
  if (end_index <= stored_first_index_) return;
  stored_first_index_ = end_index;
  storage_.release_entries(*stored_id_, end_index);
}

void ReplicaWriter::release_generations() {
  for (const EarlierGeneration& generation : std::exchange(earlier_generations_, {}))
    releases_.add_generation(generation.id, generation.end_index);
  if (stored_id_) releases_.add_generation(*stored_id_, marked_commit_index_);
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
