#include "loadtest/history/log_reader.h"

#include <fmt/core.h>

#include <atomic>
#include <future>

#include "hst/log_file_system.h"
#include "loadtest/history/history_file.h"
#include "loadtest/history/log_reducer.h"

namespace hst::history {
namespace {

// A missing or damaged range is not itself a violation: the checker finds the bytes that no disk has.
History reduce_logs(const LogDisk& disk) {
  if (!std::filesystem::exists(disk.directory)) return {};
  LogReducer reducer(disk.node_name);
  const std::unique_ptr<LogFileSystem> file_system =
      make_posix_file_system(disk.directory, disk.archive_directory);
  replay_cluster_logs(std::vector{file_system.get()},
                      [&](const ReplayedRecord& record) { reducer.add_record(record); });
  return reducer.make_history();
}

}  // namespace

void summarize_logs(const std::vector<LogDisk>& disks, const std::filesystem::path& output_directory,
                    std::uint64_t machine_index) {
  std::vector<History> disk_histories(disks.size());
  std::atomic<std::size_t> next_index = 0;
  std::vector<std::future<void>> workers(std::max(1U, std::thread::hardware_concurrency()));
  for (std::future<void>& worker : workers) {
    worker = std::async(std::launch::async, [&] {
      for (std::size_t index = next_index++; index < disks.size(); index = next_index++) {
        disk_histories[index] = reduce_logs(disks[index]);
      }
    });
  }
  for (std::future<void>& worker : workers) worker.get();

  History history;
  for (History& disk_history : disk_histories) history.merge(std::move(disk_history));
  write_history(output_directory / fmt::format("logs-{}.history", machine_index), history);
}

}  // namespace hst::history
