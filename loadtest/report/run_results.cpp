#include "loadtest/report/run_results.h"

#include <algorithm>

#include "loadtest/history/history_file.h"
#include "loadtest/history/parallel.h"
#include "support/errors.h"
#include "support/files.h"
#include "support/units.h"

namespace hst::report {
namespace {

namespace fs = std::filesystem;

using PathsByName = std::map<std::string, fs::path>;

PathsByName find_result_files(const std::vector<fs::path>& directories) {
  PathsByName paths;
  for (const fs::path& directory : directories) {
    if (!fs::is_directory(directory)) throw_invalid_input("{} is not a directory", directory.string());
    for (const fs::directory_entry& entry : fs::recursive_directory_iterator(directory)) {
      const fs::path& path = entry.path();
      if (path.extension() != ".result" && path.extension() != ".history") continue;
      const fs::path& first_path = paths.emplace(path.filename(), path).first->second;
      if (!fs::equivalent(first_path, path)) {
        throw_invalid_input("{} and {} have the same name; pass the directories of one run only",
                            first_path.string(), path.string());
      }
    }
  }
  return paths;
}

fs::path find_first_machine_result(const PathsByName& paths) {
  for (const auto& [name, path] : paths) {
    if (name.starts_with("machine-")) return path;
  }
  throw_invalid_input("found no machine-INDEX.result file; pass the output directories of `hst run`");
}

std::uint64_t read_shard_count(const PathsByName& paths) {
  for (const auto& [name, path] : paths) {
    if (name.starts_with("terminals-") && name.ends_with(".result"))
      return read_terminal_result(path).shard_count;
  }
  return 1;
}

void add_shard_to_host(const TerminalResult& shard, RunResults& run) {
  for (HostResult& host : run.hosts) {
    if (std::ranges::count(host.activity.terminal_shards, shard.shard_index) == 0) continue;
    host.terminal_count +=
        (run.scenario.get_terminal_count() + shard.shard_count - 1 - shard.shard_index) / shard.shard_count;
    host.steady_latency.merge(
        sum_slices(run.scenario, shard, get_steady_window(run.scenario)).background_latency);
  }
}

history::History read_histories(const std::vector<fs::path>& paths) {
  std::vector<history::History> parts(paths.size());
  history::run_parallel_tasks(paths.size(),
                              [&](std::size_t index) { parts[index] = history::read_history(paths[index]); });
  history::History history;
  for (history::History& part : parts) history.merge(std::move(part));
  return history;
}

history::CheckResult check_run(const RunResults& run, const history::History& history) {
  const history::CheckOptions options{
      .get_account_name =
          [&](std::uint32_t terminal_index) { return run.scenario.get_account_name(terminal_index); },
      .has_every_connection = !run.terminals.is_restarted,
      .book_count = run.scenario.book_count};
  history::CheckResult result =
      run.machines.is_log_enabled ? history::check_history(history, options) : history::CheckResult{};
  result.violations.merge(history.violations);
  return result;
}

}  // namespace

TimeWindow get_steady_window(const scenario::Scenario& scenario) {
  return {0, to_seconds(scenario.events.empty() ? scenario.duration : scenario.events.front().at)};
}

TimeWindow get_interval_window(const scenario::Scenario& scenario, std::size_t index) {
  const double interval_s = to_seconds(scenario.duration) / kIntervalCount;
  return {interval_s * static_cast<double>(index), interval_s * static_cast<double>(index + 1)};
}

Slice sum_slices(const scenario::Scenario& scenario, const TerminalResult& terminals, TimeWindow window) {
  const std::vector<Duration> times = list_slice_times(scenario);
  Slice sum;
  for (std::size_t index = 0; index < std::min(terminals.slices.size(), times.size() - 1); ++index) {
    if (to_seconds(times[index]) < window.end_s && to_seconds(times[index + 1]) > window.begin_s)
      sum.merge(terminals.slices[index]);
  }
  return sum;
}

RunResults load_run_results(const std::vector<fs::path>& result_directories,
                            const HostIndexes& failed_hosts) {
  const PathsByName paths = find_result_files(result_directories);
  const fs::path first_path = find_first_machine_result(paths);
  const auto get_scenario_path = [](const fs::path& path) { return path.parent_path() / "scenario.toml"; };
  RunResults run{scenario::load_scenario(get_scenario_path(first_path)), read_machine_result(first_path)};
  run.terminals.classes.resize(run.scenario.classes.size());

  const auto find_path = [&](const std::string& name) -> const fs::path* {
    if (paths.contains(name)) return &paths.at(name);
    run.machines.errors.push_back(fmt::format("the result file {} is missing", name));
    return nullptr;
  };
  const auto require_same_run = [&](const fs::path& path, bool is_same_run) {
    if (is_same_run) return;
    throw_invalid_input("{} and {} have different seeds or scenarios", first_path.string(), path.string());
  };
  std::vector<fs::path> history_paths;
  const auto add_history = [&](const std::string& name) {
    if (const fs::path* path = find_path(name)) history_paths.push_back(*path);
  };

  if (!failed_hosts.empty() && *failed_hosts.rbegin() >= run.machines.machine_count) {
    throw_invalid_input("--failed-hosts has {}, but the run has the hosts 0 to {}", *failed_hosts.rbegin(),
                        run.machines.machine_count - 1);
  }
  std::set<std::string> failed_nodes;
  for (scenario::NodeIndex index = 0; index < run.scenario.get_node_count() && !failed_hosts.empty(); ++index)
    failed_nodes.insert(run.scenario.get_node_name(index));

  const std::string scenario_text = read_file(get_scenario_path(first_path));
  for (std::uint64_t index = 0; index < run.machines.machine_count; ++index) {
    const std::string name = fmt::format("machine-{}.result", index);
    run.hosts.push_back({index});
    if (failed_hosts.contains(index) && !paths.contains(name)) continue;
    if (run.machines.is_log_enabled) add_history(fmt::format("logs-{}.history", index));
    const fs::path* path = find_path(name);
    if (path == nullptr) continue;
    MachineResult machine = read_machine_result(*path);
    require_same_run(
        *path, machine.seed == run.machines.seed && read_file(get_scenario_path(*path)) == scenario_text);
    if (*path != first_path) run.machines.merge(machine);
    run.hosts.back() = {index, true, machine.node_names, std::move(machine.host)};
    if (failed_hosts.contains(index)) continue;
    for (const std::string& node_name : machine.node_names) failed_nodes.erase(node_name);
  }
  std::ranges::copy(failed_nodes, std::back_inserter(run.machines.crashed_nodes));
  run.terminals.shard_count = read_shard_count(paths);
  for (std::uint64_t index = 0; index < run.terminals.shard_count; ++index) {
    add_history(fmt::format("terminals-{}.history", index));
    const fs::path* path = find_path(fmt::format("terminals-{}.result", index));
    if (path == nullptr) continue;
    const TerminalResult shard = read_terminal_result(*path);
    require_same_run(*path,
                     shard.seed == run.machines.seed && shard.classes.size() == run.scenario.classes.size());
    run.terminals.merge(shard);
    add_shard_to_host(shard, run);
  }
  run.check = check_run(run, read_histories(history_paths));
  return run;
}

}  // namespace hst::report
