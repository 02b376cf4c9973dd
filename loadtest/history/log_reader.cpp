#include "loadtest/history/log_reader.h"

#include <fmt/core.h>

#include <set>
#include <span>

#include "hst/log_file_system.h"
#include "loadtest/history/history_file.h"
#include "loadtest/history/log_reducer.h"
#include "loadtest/history/parallel.h"

namespace hst::history {
namespace {

// A missing or damaged range is not itself a violation: the checker finds the bytes that no disk has.
History reduce_logs(std::span<const LogDisk> disks) {
  std::vector<std::unique_ptr<LogFileSystem>> owners;
  std::vector<LogFileSystem*> file_systems;
  for (const LogDisk& disk : disks) {
    if (!std::filesystem::exists(disk.directory)) continue;
    file_systems.push_back(
        owners.emplace_back(make_posix_file_system(disk.directory, disk.archive_directory)).get());
  }
  LogReducer reducer(disks.front().node_name);
  replay_cluster_logs(file_systems, [&](const ReplayedRecord& record) { reducer.add_record(record); });
  return reducer.make_history();
}

// Repair copies only the ranges that lack a holder, so possibly no single disk has a whole generation.
void add_combined_copies(std::span<const LogDisk> disks, History& history) {
  std::map<std::pair<Incarnation, std::uint64_t>, std::set<std::pair<std::uint64_t, std::uint64_t>>>
      entry_sets;
  for (const LogCopy& copy : history.log_copies)
    entry_sets[{copy.incarnation, copy.generation}].emplace(copy.entry_count, copy.index_digest);
  std::erase_if(entry_sets, [](const auto& entry) { return entry.second.size() == 1; });
  if (entry_sets.empty()) return;
  History combined = reduce_logs(disks);
  for (LogCopy& copy : combined.log_copies) {
    const auto sets = entry_sets.find({copy.incarnation, copy.generation});
    if (sets != entry_sets.end() && copy.entry_count > sets->second.rbegin()->first)
      history.log_copies.push_back(std::move(copy));
  }
}

}  // namespace

void summarize_logs(const std::vector<LogDisk>& disks, const std::filesystem::path& output_directory,
                    std::uint64_t machine_index) {
  std::vector<History> disk_histories(disks.size());
  run_parallel_tasks(disks.size(), [&](std::size_t index) {
    disk_histories[index] = reduce_logs(std::span(disks).subspan(index, 1));
  });

  History history;
  for (History& disk_history : disk_histories) history.merge(std::move(disk_history));
  add_combined_copies(disks, history);
  write_history(output_directory / fmt::format("logs-{}.history", machine_index), history);
}

}  // namespace hst::history
