#include "loadtest/terminals/terminals_command.h"

#include <unistd.h>

#include <iostream>

#include "loadtest/history/history_file.h"
#include "loadtest/terminals/shard.h"
#include "support/errors.h"
#include "support/files.h"
#include "support/logging.h"
#include "support/signal_watcher.h"
#include "support/start_watcher.h"

namespace hst::terminals {
namespace {

constexpr Duration kProgressInterval = std::chrono::milliseconds{500};

struct TerminalsOptions {
  std::filesystem::path cluster_path;
  std::filesystem::path scenario_path;
  std::filesystem::path output_directory = "results";
  std::optional<std::uint64_t> seed;
  ShardConfig shard;
  bool is_controlled = false;

  std::filesystem::path get_output_path(std::string_view extension) const {
    return output_directory / fmt::format("terminals-{}.{}", shard.shard_index, extension);
  }
};

ShardConfig validate_shard_config(ShardConfig config) {
  if (config.shard_index >= config.shard_count) {
    throw_invalid_input("--shard-index {} must be less than --shard-count {}", config.shard_index,
                        config.shard_count);
  }
  if (!(config.logon_rate >= 1 && config.logon_rate <= 1e6)) {
    throw_invalid_input("--logon-rate {} must be between 1 and 1000000", config.logon_rate);
  }
  config.socket_count = std::min<std::uint64_t>(config.socket_count, sysconf(_SC_OPEN_MAX) * 4 / 5);
  return config;
}

void print_progress(const Shard& shard) {
  report::ConnectionCounts connections;
  report::OrderCounts orders;
  std::uint64_t handoff_count = 0;
  for (const report::ClassResult& result : shard.get_result().classes) {
    connections.merge(result.connections);
    orders.merge(result.orders);
    handoff_count += result.committed_handoff_count;
  }
  std::cout << fmt::format("progress {} {} {} {} {}", connections.established, orders.sent, orders.answered,
                           handoff_count, connections.failed)
            << std::endl;
}

void schedule_progress(EventLoop& loop, const Shard& shard) {
  loop.add_timer(read_clock() + kProgressInterval, [&] {
    print_progress(shard);
    schedule_progress(loop, shard);
  });
}

// Returns whether an earlier process recorded the same start time.
bool record_start(const std::filesystem::path& path, std::int64_t unix_ns) {
  const std::string text = std::to_string(unix_ns);
  if (std::filesystem::exists(path) && read_file(path) == text) return true;
  write_file_atomically(path, text);
  return false;
}

bool has_failed(const Shard& shard) {
  const report::TerminalResult& result = shard.get_result();
  const std::uint64_t lost_count = result.get_total().orders.lost;
  if (lost_count > 0) log_error("orders were not answered", {{"count", lost_count}});
  for (const auto& [kind, entry] : shard.get_history().violations.entries) {
    log_error("invalid messages were received", {{"count", entry.count}, {"first", entry.examples.front()}});
  }
  return lost_count > 0 || shard.get_history().violations.get_count() > 0 ||
         !result.unexplained_failure_counts.empty();
}

int run_terminals(const TerminalsOptions& options) {
  const ShardConfig config = validate_shard_config(options.shard);
  const ClusterConfig cluster = load_cluster_file(options.cluster_path);
  scenario::Scenario scenario = scenario::load_scenario(options.scenario_path);
  scenario.seed = options.seed.value_or(scenario.seed);

  EventLoop loop;
  Shard shard(loop, cluster, scenario, config);
  const auto start_shard = [&](TimePoint start_time, std::int64_t unix_ns) {
    shard.start(start_time, record_start(options.get_output_path("start"), unix_ns));
  };
  const SignalWatcher signal_watcher(loop, {SIGINT, SIGTERM}, [&](int) { shard.interrupt(); });
  std::optional<StartWatcher> start_watcher;
  if (options.is_controlled) start_watcher.emplace(loop, start_shard, [&] { shard.interrupt(); });
  schedule_progress(loop, shard);
  shard.run([&] {
    std::cout << "ready" << std::endl;
    if (!options.is_controlled) shard.start(read_clock(), false);
  });

  print_progress(shard);
  history::write_history(options.get_output_path("history"), shard.get_history());
  report::write_terminal_result(options.get_output_path("result"), shard.get_result());
  // A runner takes the verdict from the result files.
  return has_failed(shard) && !options.is_controlled ? kExitFailure : kExitSuccess;
}

}  // namespace

Command make_terminals_command() {
  auto options = std::make_shared<TerminalsOptions>();
  return {
      .name = "terminals",
      .summary = "Simulate a scenario's terminals against a running cluster",
      .details =
          "Prints \"ready\" when the setup logons have finished, and twice per second\n"
          "\"progress LOGONS SENT ANSWERED HANDOFFS FAILED\". See docs/reference/terminals.md.\n\n"
          "Example:\n  hst terminals --cluster venue/cluster.toml --scenario scenarios/demo.toml",
      .options = {{"--cluster", &options->cluster_path, "Cluster file", Presence::kRequired},
                  {"--scenario", &options->scenario_path, "Scenario file", Presence::kRequired},
                  {"--seed", &options->seed, "Replaces the scenario's seed"},
                  {"--output-directory", &options->output_directory, "Directory for the result files"},
                  {"--shard-index", &options->shard.shard_index, "Index of this process among the shards"},
                  {"--shard-count", &options->shard.shard_count, "Number of processes on all machines"},
                  {"--socket-count", &options->shard.socket_count,
                   "Maximum number of sockets; further terminals share them"},
                  {"--logon-rate", &options->shard.logon_rate,
                   "Setup logons per second for each admission node, from all shards"},
                  {"--controlled", &options->is_controlled,
                   "Start at the stdin line \"start UNIX_NS\", and stop when stdin ends"}},
      .run = [options] { return run_terminals(*options); }};
}

}  // namespace hst::terminals
