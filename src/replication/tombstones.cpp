#include "replication/tombstones.h"

namespace hst::replication {
namespace {

// Each segment repeats all tombstones. The limit is for each owner, so that one that restarts in a loop does
// not evict the tombstones of logs that are still open.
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
  next_sequence_number_ = std::max(next_sequence_number_, tombstone.sequence_number + 1);
  return tombstones_[log] = std::move(tombstone);
}

void Tombstones::add_tombstone(const Redirect& redirect) {
  const Generation& generation = redirect.generation;
  const storage::GenerationId id{generation.log, kStorageGeneration};
  if (!tombstones_.contains(generation.log)) {
    context_.storage.open_generation(id, /*begin_index=*/0, generation.list_member_names());
  }
  const Bytes state =
      encode_tagged(insert_tombstone({next_sequence_number_, context_.incarnation, redirect, {}}));
  context_.storage.save_state(id, state);
  context_.sync_queue.add_change(state.size());

  const auto logs = list_logs(generation.get_owner_name());
  if (logs.size() <= kMaxTombstonesPerOwner) return;
  const Incarnation oldest_log = logs.begin()->second;
  context_.storage.release_generation({oldest_log, kStorageGeneration});
  tombstones_.erase(oldest_log);
  evicted_logs_.insert(oldest_log);
}

const Tombstone* Tombstones::find_tombstone(Incarnation log) const {
  const auto tombstone = tombstones_.find(log);
  return tombstone == tombstones_.end() ? nullptr : &tombstone->second;
}

bool Tombstones::may_have_evicted(const std::string& owner_name, Incarnation original) const {
  const auto logs = list_logs(owner_name);
  return original != context_.incarnation && logs.size() >= kMaxTombstonesPerOwner &&
         !context_.storage.get_disk_history().is_later(original, tombstones_.at(logs.begin()->second).writer);
}

std::map<std::uint64_t, Incarnation> Tombstones::list_logs(const std::string& owner_name) const {
  std::map<std::uint64_t, Incarnation> logs;
  for (const auto& [log, tombstone] : tombstones_) {
    if (tombstone.redirect.generation.get_owner_name() == owner_name) logs[tombstone.sequence_number] = log;
  }
  return logs;
}

}  // namespace hst::replication
