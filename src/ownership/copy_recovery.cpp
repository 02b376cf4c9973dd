#include "ownership/copy_recovery.h"

#include <ranges>

#include "consensus/encoding.h"
#include "ownership/chunk_feeder.h"
#include "ownership/snapshot_reader.h"
#include "ownership/table_pass.h"

namespace hst::replication {
namespace {

std::optional<OwnershipTable> read_last_snapshot(
    const std::vector<storage::RecoveredGeneration>& generations) {
  for (const storage::RecoveredGeneration& generation : std::views::reverse(generations)) {
    if (generation.entries.empty() || generation.entries.front().kind != kBeginEntryKind) continue;
    if (const auto pass =
            convert_snapshot_to_pass(generation.entries.front().data, generation.begin_index + 1))
      return decode_pass({&*pass, 1});
  }
  return std::nullopt;
}

std::optional<Replica> recover_replica(const storage::GroupStorage& storage,
                                       storage::RecoveredGeneration& recovered) {
  auto decoded = decode_tagged<std::variant<ReplicaState>>(recovered.state);
  if (!decoded) return std::nullopt;
  ReplicaState& state = std::get<ReplicaState>(*decoded);
  if (!state.generation.is_valid() || recovered.begin_index < state.generation.begin_index)
    return std::nullopt;
  if (recovered.begin_index + recovered.entries.size() < state.accepted_end_index) state.accepted_term = 0;
  const std::optional<std::size_t> slot = state.generation.find_slot(storage.get_node_name());
  if (slot && storage.get_disk_history().is_damaged_since(state.generation.members[*slot].original))
    state.integrity = std::max(state.integrity, CopyIntegrity::kPossiblyLost);
  // No other voter could show that a copied or restored directory is old.
  if (slot && state.generation.members[*slot].is_voter && count_voters(state.generation.members) == 1 &&
      !storage.get_disk_history().has_all_batches_since(state.generation.members[*slot].original))
    state.integrity = std::max(state.integrity, CopyIntegrity::kPossiblyLost);

  std::vector<Entry> entries;
  for (auto& [term, position, kind, data, time] : recovered.entries) {
    // The storage removes the entries of an earlier term only when others overwrite them.
    if (recovered.begin_index + entries.size() >= state.accepted_end_index && term != state.accepted_term)
      break;
    entries.push_back({term, position, kind, share_bytes(std::move(data)), time});
  }
  if (entries.empty()) return std::nullopt;
  Replica replica(std::move(state), recovered.begin_index, std::move(entries));
  replica.advance_commit_index(recovered.commit_index);
  return replica;
}

// Applies the rest of the ended generation of `replica`, and the first entry of `successor`.
void advance_table(OwnershipTable& table, const Replica& replica, const Replica& successor) {
  const std::uint64_t begin_index = successor.get_begin_index();
  if (replica.get_commit_index() != begin_index || successor.get_first_index() != begin_index) return;
  while (table.get_index() <= begin_index) {
    const std::uint64_t index = table.get_index();
    table.apply_entry(to_storage_entry((index < begin_index ? replica : successor).get_entry(index)));
  }
}

}  // namespace

std::optional<RecoveredCopy> recover_copy(storage::GroupStorage& storage, ReleaseQueue& releases,
                                          Incarnation log,
                                          std::vector<storage::RecoveredGeneration> generations,
                                          const std::vector<Bytes>& pass) {
  std::optional<OwnershipTable> table = decode_pass(pass);
  const std::uint64_t pass_index = table ? table->get_index() : 0;
  if (!table) table = read_last_snapshot(generations);
  std::optional<Replica> replica;
  ChunkFeeder feeder(storage.get_chunks());
  for (storage::RecoveredGeneration& generation : generations) {
    std::optional<Replica> next = recover_replica(storage, generation);
    if (!next) continue;
    if (replica) advance_table(*table, *replica, *next);
    feeder.append_entries(*next, table ? table->get_header() : TableHeader{});
    if (table && next->get_first_index() < table->get_index() && table->get_index() <= next->get_end_index())
      replica = std::move(next);
  }

  std::deque<ReplicaWriter::EarlierGeneration> earlier_generations;
  for (const storage::RecoveredGeneration& generation : generations) {
    if (!replica || generation.id.number > replica->get_generation().number) {
      storage.get_chunks().close_log(log);
      releases.add_generation(generation.id, generation.commit_index);
    } else if (generation.id.number < replica->get_generation().number) {
      earlier_generations.push_back({generation.id, generation.commit_index});
    }
  }
  if (!replica) {
    storage.release_passes(log);
    return std::nullopt;
  }
  // A table has only committed entries, except for the generation's first.
  if (table->get_index() > replica->get_begin_index() + 1) replica->advance_commit_index(table->get_index());
  RecoveredCopy copy{replica->get_decided_index(), std::move(*replica), std::move(*table),
                     std::move(earlier_generations), pass_index};
  for (const Bytes& part : pass) copy.pass_size += part.size();
  return copy;
}

}  // namespace hst::replication
