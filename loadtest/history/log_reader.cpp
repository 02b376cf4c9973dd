#include "loadtest/history/log_reader.h"

#include <atomic>
#include <future>

#include "loadtest/history/history_file.h"
#include "loadtest/history/log_reducer.h"
#include "support/logging.h"

namespace hst::history {
namespace {

History reduce_logs(const NodeLogs& node) {
  LogReducer reducer(node.name, node.is_gateway);
  for (const std::filesystem::path& directory : node.directories) {
    // A missing or damaged log is not itself a violation: the checker finds the bytes that it lacks.
    if (!std::filesystem::exists(directory)) continue;
    const ReplaySummary summary =
        replay_delivery_log(directory, [&](const ReplayedRecord& record) { reducer.add_record(record); });
    for (const std::string& damage : summary.damage) {
      log_warning("a delivery log is damaged", {{"directory", directory.string()}, {"damage", damage}});
    }
    reducer.begin_copy();
  }
  return reducer.make_history();
}

}  // namespace

void summarize_logs(const std::vector<NodeLogs>& nodes, const std::filesystem::path& output_directory,
                    std::uint64_t machine_index) {
  std::vector<History> node_histories(nodes.size());
  std::atomic<std::size_t> next_index = 0;
  std::vector<std::future<void>> workers(std::max(1U, std::thread::hardware_concurrency()));
  for (std::future<void>& worker : workers) {
    worker = std::async(std::launch::async, [&] {
      for (std::size_t index = next_index++; index < nodes.size(); index = next_index++) {
        node_histories[index] = reduce_logs(nodes[index]);
      }
    });
  }
  for (std::future<void>& worker : workers) worker.get();

  History history;
  for (History& node_history : node_histories) history.merge(std::move(node_history));
  write_history(output_directory / fmt::format("logs-{}.history", machine_index), history);
}

}  // namespace hst::history
