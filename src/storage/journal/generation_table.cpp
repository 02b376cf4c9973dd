#include "storage/journal/generation_table.h"

#include "hst/events.h"

namespace hst::storage::journal {
namespace {

// Returns whether it has removed an entry.
bool remove_entries_from(OpenGeneration& generation, std::uint64_t index) {
  std::vector<EntryRun>& runs = generation.runs;
  if (runs.empty() || runs.back().range.end <= index) return false;
  while (!runs.empty() && runs.back().range.begin >= index) runs.pop_back();
  if (!runs.empty()) runs.back().range.end = std::min(runs.back().range.end, index);
  return true;
}

void release_entries_before(OpenGeneration& generation, std::uint64_t index) {
  if (index <= generation.begin_index) return;
  generation.begin_index = index;
  generation.commit_index = std::max(generation.commit_index, index);
  std::erase_if(generation.runs, [&](const EntryRun& run) { return run.range.end <= index; });
  if (generation.runs.empty()) return;
  IndexRange& range = generation.runs.front().range;
  range.begin = std::max(range.begin, index);
}

// A replacement starts a run, so that recovery cannot take the replaced entry if the new one is unreadable.
void add_entry(OpenGeneration& generation, const EntryItem& item, BatchAddress address) {
  if (item.index < generation.begin_index || item.index == UINT64_MAX) return;
  std::vector<EntryRun>& runs = generation.runs;
  if (remove_entries_from(generation, item.index) || runs.empty() || runs.back().address.use != address.use ||
      runs.back().range.end != item.index)
    runs.push_back({{item.index, item.index}, address});
  ++runs.back().range.end;
  runs.back().size += item.entry.data.size();
}

}  // namespace

void GenerationTable::apply_item(const Item& item, BatchAddress address) {
  const auto update = [&](GenerationId id, const auto& change) {
    if (const auto entry = generations_.find(id); entry != generations_.end()) change(entry->second);
  };
  std::visit(Overloaded{
                 [&](const EntryItem& entry) {
                   update(entry.generation,
                          [&](OpenGeneration& generation) { add_entry(generation, entry, address); });
                 },
                 [&](const CommitItem& commit) {
                   update(commit.generation, [&](OpenGeneration& generation) {
                     generation.commit_index = std::max(
                         generation.commit_index, std::min(commit.end_index, generation.get_end_index()));
                   });
                 },
                 [&](const OpenItem& open) {
                   const OpenGeneration generation{open.generation, std::string(open.owner_name),
                                                   open.has_other_members};
                   release_entries_before(generations_.try_emplace(generation.id, generation).first->second,
                                          open.begin_index);
                 },
                 [&](const StateItem& state) {
                   update(state.generation, [&](OpenGeneration& generation) {
                     generation.state.assign(state.state.begin(), state.state.end());
                   });
                 },
                 [&](const ReleaseItem& release) { generations_.erase(release.generation); },
                 [&](const UseBeginItem& begin) {
                   generations_.clear();
                   for (const OpenGeneration& generation : begin.generations)
                     generations_[generation.id] = generation;
                 },
                 [](const UseEndItem&) {},
                 [](const CloseItem&) {},
             },
             item);
}

void GenerationTable::discard_uncommitted_entries() {
  for (auto& [id, generation] : generations_) remove_entries_from(generation, generation.commit_index);
}

void GenerationTable::truncate_generation(GenerationId id, std::uint64_t end_index) {
  OpenGeneration& generation = generations_.at(id);
  remove_entries_from(generation, end_index);
  generation.commit_index = std::min(generation.commit_index, end_index);
}

std::set<std::uint64_t> GenerationTable::list_needed_uses() const {
  std::set<std::uint64_t> uses;
  for (const auto& [id, generation] : generations_) {
    for (const EntryRun& run : generation.runs) uses.insert(run.address.use);
  }
  return uses;
}

}  // namespace hst::storage::journal
