#include "storage/unreplicated_logs.h"

#include <ranges>

#include "storage/group_storage.h"
#include "storage/unrecorded_log.h"

namespace hst::storage {
namespace {

// Empty if the entry at `index` is missing or unreadable.
ChunkEntries read_stored_entries(ChunkStore& chunks, Incarnation log, std::uint64_t index) {
  auto read = chunks.start_read(log, index, [](ChunkEntries entries) { return entries; });
  if (!read) return {};
  chunks.flush_changes();
  return read->get();
}

std::optional<SealCommand> read_stored_seal(ChunkStore& chunks, Incarnation log, std::uint64_t index) {
  std::optional<SealCommand> seal;
  read_stored_entries(chunks, log, index).visit_entries([&](std::uint64_t, const EntryView& entry) {
    seal = find_seal(entry);
    return false;
  });
  return seal;
}

// It includes the expired and the damaged ones.
std::uint64_t find_stored_end_index(const ChunkStore& chunks, Incarnation log) {
  std::uint64_t end_index = chunks.get_floor(log);
  for (const IndexSet& indexes : {chunks.get_indexes(log), chunks.get_damaged_catalog().get_indexes(log)}) {
    if (!indexes.empty()) end_index = std::max(end_index, indexes.rbegin()->end);
  }
  return end_index;
}

std::optional<RecoveredGeneration> release_sealed_log(GroupStorage& storage, Incarnation log,
                                                      std::uint64_t seal_index, bool may_lack_entries) {
  storage.get_chunks().flush_changes();
  if (storage.get_chunks().get_required_index(log) != UINT64_MAX) return std::nullopt;
  RecoveredGeneration unrecorded{{log, UnrecordedLog::kGeneration}};
  core::append_tagged_message(
      unrecorded.state,
      UnrecordedLog{.is_unreplicated = true,
                    .end_index = seal_index + 1,
                    .end_position = may_lack_entries ? std::nullopt : std::optional(seal_index),
                    .may_lack_entries = may_lack_entries});
  storage.open_generation(unrecorded.id, /*begin_index=*/0, {""});
  storage.save_state(unrecorded.id, unrecorded.state);
  storage.release_generation({log, 0});
  storage.flush_journal();
  return unrecorded;
}

// Damage leaves only the entries after it.
DeliveryIndex read_delivery_index(ChunkStore& chunks, Incarnation log, IndexRange range) {
  DeliveryIndex deliveries;
  deliveries.remove_prefix(range.begin);
  deliveries.set_end_position(range.end);
  for (std::uint64_t next_index = range.begin; next_index < range.end;) {
    const std::optional<ChunkInfo> chunk = chunks.get_catalog().find_chunk(log, next_index);
    const ChunkEntries entries = read_stored_entries(chunks, log, next_index);
    entries.visit_entries([&](std::uint64_t index, const EntryView& entry) {
      // A restore can leave the chunk of an earlier, lossy seal, which hides the entry with its index.
      if (index < range.end && find_seal(entry)) deliveries.remove_prefix(index + 1);
      visit_entry_records(entry, [&](std::uint64_t, const Record& record) {
        if (const auto* delivery = std::get_if<DeliveryRecord>(&record))
          deliveries.add_record(*delivery, index);
      });
      return true;
    });
    next_index = !entries.is_empty() ? entries.range.end : chunk ? chunk->range.end : next_index + 1;
    if (entries.is_empty()) deliveries.remove_prefix(next_index);
  }
  return deliveries;
}

}  // namespace

void append_committed_entries(ChunkStore& chunks, const RecoveredGeneration& generation) {
  const auto is_seal = [](const Entry& entry) { return find_seal(view_entry(entry)).has_value(); };
  std::uint64_t index = generation.begin_index;
  for (const Entry& entry : generation.entries) {
    if (index >= generation.commit_index) break;
    chunks.append_entry(generation.id, generation.owner_name, index++, view_entry(entry));
    if (is_seal(entry)) return;
  }
  for (const auto& [later_index, entry] : generation.later_entries) {
    chunks.append_entry(generation.id, generation.owner_name, later_index, view_entry(entry));
    if (is_seal(entry)) return;
  }
}

std::optional<RecoveredGeneration> seal_unreplicated_log(GroupStorage& storage, Incarnation log,
                                                         const Entry& seal) {
  const GenerationId id{log, 0};
  const std::uint64_t index = seal.position;
  // The journal gets it first, so that no crash can leave two different seals.
  storage.append_entry(id, index, view_entry(seal));
  storage.mark_committed(id, index + 1);
  storage.flush_journal();
  if (storage.get_failure()) return std::nullopt;
  storage.get_chunks().append_entry(id, /*owner_name=*/"", index, view_entry(seal));
  return release_sealed_log(storage, log, index, is_lossy_seal(seal));
}

std::optional<RecoveredGeneration> seal_recovered_log(GroupStorage& storage,
                                                      const RecoveredGeneration& generation) {
  const Incarnation log = generation.id.log;
  ChunkStore& chunks = storage.get_chunks();
  append_committed_entries(chunks, generation);
  // After damage or a restore, the chunks can have later entries than the journal.
  const std::uint64_t journal_end_index = generation.begin_index + generation.entries.size();
  const std::uint64_t end_index = std::max(journal_end_index, find_stored_end_index(chunks, log));
  const bool ends_in_journal = end_index == journal_end_index && !generation.entries.empty();
  const std::optional<SealCommand> seal = ends_in_journal ? find_seal(view_entry(generation.entries.back()))
                                          : end_index > 0 ? read_stored_seal(chunks, log, end_index - 1)
                                                          : std::nullopt;
  if (seal) return release_sealed_log(storage, log, end_index - 1, seal->may_lack_entries);
  if (end_index > journal_end_index) {
    chunks.close_log(log);
    chunks.flush_changes();
    if (chunks.get_required_index(log) != UINT64_MAX) return std::nullopt;
    storage.open_generation(generation.id, end_index, {""});
  }
  const bool may_lack_entries =
      !storage.get_disk_history().has_all_batches(log) || end_index > journal_end_index;
  // The present time would postpone the expiry of the last chunk.
  const SystemTime time = ends_in_journal ? generation.entries.back().time : storage.get_time();
  return seal_unreplicated_log(storage, log, make_seal_entry(end_index, may_lack_entries, time));
}

void UnreplicatedAnswers::read_logs(ChunkStore& chunks, const DiskHistory& history, std::uint64_t max_size) {
  std::uint64_t size = 0;
  for (const DiskHistory::Process& process : std::views::reverse(history.get_processes())) {
    const Incarnation log = process.incarnation;
    const IndexSet indexes = chunks.get_indexes(log);
    if (indexes.empty() || size >= max_size) continue;
    const auto [begin_index, end_index] = *indexes.rbegin();
    const std::vector<ChunkInfo> stored_chunks =
        chunks.get_catalog().list_chunks(log, {begin_index, end_index});
    if (!stored_chunks.empty() && stored_chunks.back().generation != 0) continue;
    if (read_stored_seal(chunks, log, end_index - 1).value_or(SealCommand{true}).may_lack_entries) continue;
    std::uint64_t first_index = begin_index;
    for (const ChunkInfo& chunk : std::views::reverse(stored_chunks)) {
      if (size >= max_size) {
        first_index = chunk.range.end;
        break;
      }
      size += chunk.file_size;
    }
    indexes_.emplace(log, read_delivery_index(chunks, log, {first_index, end_index - 1}));
  }
}

void UnreplicatedAnswers::remove_expired_entries(const ChunkStore& chunks) {
  for (auto& [log, index] : indexes_) index.remove_prefix(chunks.get_floor(log));
  std::erase_if(indexes_, [&](const auto& entry) { return chunks.get_indexes(entry.first).empty(); });
}

DeliveryAnswer UnreplicatedAnswers::find_delivery(const OwnershipId& ownership,
                                                  DeliveryStore::ObservedPositions positions) {
  const auto entry = indexes_.find(ownership.incarnation);
  if (entry == indexes_.end()) return {DeliveryState::kUnknown};
  return entry->second.find_delivery(ownership, positions);
}

}  // namespace hst::storage
