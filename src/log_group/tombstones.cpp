#include "log_group/tombstones.h"

namespace hst::replication {
namespace {

// Earlier releases evicted the oldest tombstone of an owner beyond this count.
constexpr std::size_t kMaxTombstonesPerOwner = 16;

}  // namespace

bool Tombstones::recover_tombstone(ByteView state) {
  const auto decoded = decode_tagged<std::variant<Tombstone>>(state);
  if (!decoded || !std::get<Tombstone>(*decoded).redirect.generation.is_valid()) return false;
  insert_tombstone(std::get<Tombstone>(*decoded));
  return true;
}

const Tombstone& Tombstones::insert_tombstone(Tombstone tombstone) {
  const Incarnation log = tombstone.redirect.generation.log;
  tombstone.group = tombstone.redirect.generation.to_log_group();
  return tombstones_[log] = std::move(tombstone);
}

void Tombstones::add_tombstone(const Redirect& redirect) {
  const Generation& generation = redirect.generation;
  const storage::GenerationId id{generation.log, kStorageGeneration};
  const Tombstone* previous = find_tombstone(generation.log);
  if (!previous) context_.storage.open_generation(id, /*begin_index=*/0, generation.list_member_names());
  Tombstone tombstone = previous ? *previous : Tombstone{};
  tombstone.redirect = redirect;
  const Bytes state = encode_tagged(insert_tombstone(std::move(tombstone)));
  context_.storage.save_state(id, state);
  context_.sync_queue.add_change(state.size());
  if (redirect.sealed_end_index) context_.storage.mark_sealed(generation.log, *redirect.sealed_end_index);
}

void Tombstones::merge_tombstone(const std::string& sender_name, const Redirect& redirect) {
  const Generation& generation = redirect.generation;
  const Tombstone* previous = find_tombstone(generation.log);
  if (!previous || (!previous->is_sealed() && (redirect.sealed_end_index ||
                                               generation.number > previous->redirect.generation.number))) {
    add_tombstone(redirect);
  }
  if (!previous) restored_logs_.insert(generation.log);
  // The holders of earlier generations need this node's tombstone if they lose their disks in turn.
  if (restored_logs_.contains(generation.log) && !generation.find_slot(sender_name))
    context_.storage.add_log_facts(generation.log, {generation.get_owner_name(), sender_name}, 0);
}

const Tombstone* Tombstones::find_tombstone(Incarnation log) const {
  const auto tombstone = tombstones_.find(log);
  return tombstone == tombstones_.end() ? nullptr : &tombstone->second;
}

bool Tombstones::may_have_evicted(const std::string& owner_name, Incarnation original) const {
  std::map<std::uint64_t, Incarnation> writers;
  for (const auto& [log, tombstone] : tombstones_) {
    if (tombstone.writer != Incarnation{} && tombstone.redirect.generation.get_owner_name() == owner_name)
      writers[tombstone.sequence_number] = tombstone.writer;
  }
  return original != context_.incarnation && writers.size() >= kMaxTombstonesPerOwner &&
         !context_.storage.get_disk_history().is_later(original, writers.begin()->second);
}

}  // namespace hst::replication
