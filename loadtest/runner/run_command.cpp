#include "loadtest/runner/run_command.h"

#include <absl/time/time.h>

#include "loadtest/history/log_reader.h"
#include "loadtest/report/report.h"
#include "loadtest/runner/host_run.h"
#include "loadtest/runner/host_sampler.h"
#include "loadtest/runner/node_events.h"
#include "loadtest/runner/node_totals.h"
#include "loadtest/scenario/overrides.h"
#include "support/cpu_affinity.h"
#include "support/errors.h"
#include "support/port_reservation.h"

namespace hst::runner {
namespace {

struct RunOptions {
  std::filesystem::path scenario_path;
  std::optional<std::uint64_t> seed;
  std::vector<std::string> overrides;
  std::filesystem::path output_directory;
  std::filesystem::path data_directory;
  bool is_json = false;
  std::filesystem::path hosts_path;
  std::optional<std::uint64_t> host_index;
  Coordination coordination;
};

WallTime parse_start_time(const std::string& text) {
  constexpr absl::Duration kMaxDistance = absl::Hours(24 * 31);
  absl::Time time;
  if (!absl::ParseTime("%s", text, &time, nullptr) &&
      !absl::ParseTime(absl::RFC3339_full, text, &time, nullptr)) {
    throw_invalid_input("expected Unix seconds or a time such as 2027-01-31T09:30:00Z, found {:?}", text);
  }
  if (absl::AbsDuration(time - absl::FromChrono(std::chrono::system_clock::now())) > kMaxDistance) {
    throw_invalid_input("{:?} is more than 31 days from now", text);
  }
  return absl::ToChronoTime(time);
}

HostPlan plan_single_host(const scenario::Scenario& scenario, PortReservation& ports) {
  const Host host{.name = "localhost", .core_count = list_allowed_cores().size()};
  return plan_host(scenario, {host}, 0, [&](std::size_t) { return ports.reserve_address(); });
}

HostPlan plan_listed_host(const scenario::Scenario& scenario, const RunOptions& options) {
  const std::vector<Host> hosts = load_hosts_file(options.hosts_path);
  if (*options.host_index >= hosts.size()) {
    throw_invalid_input("--host-index {} is out of range: {} has the hosts 0 to {}", *options.host_index,
                        options.hosts_path.string(), hosts.size() - 1);
  }
  return plan_host(scenario, hosts, *options.host_index, make_consecutive_allocator(hosts));
}

RunConfig make_run_config(const RunOptions& options, PortReservation& ports) {
  const bool has_hosts = !options.hosts_path.empty();
  if (options.host_index.has_value() != has_hosts ||
      options.coordination.credentials_directory.empty() == has_hosts ||
      (options.coordination.start_time != WallTime{}) != has_hosts) {
    throw_invalid_input("--hosts, --host-index, --credentials and --start-time must be given together");
  }
  const std::string text =
      scenario::apply_overrides(scenario::read_scenario_text(options.scenario_path), options.overrides);
  // With overrides, the line numbers in a message are not those of the file.
  const std::string source_name =
      options.scenario_path.string() + (options.overrides.empty() ? "" : " with --set");
  RunConfig config{.scenario_path = options.scenario_path,
                   .scenario_text = text,
                   .scenario = scenario::parse_scenario(text, source_name, report::list_report_fields),
                   .output_directory = options.output_directory,
                   .data_directory = options.data_directory};
  config.scenario.seed = options.seed.value_or(config.scenario.seed);
  config.plan =
      has_hosts ? plan_listed_host(config.scenario, options) : plan_single_host(config.scenario, ports);
  if (has_hosts) config.coordination = options.coordination;
  if (config.output_directory.empty()) config.output_directory = "output" / options.scenario_path.stem();
  if (config.data_directory.empty()) config.data_directory = config.output_directory;
  if (has_hosts && config.scenario.has_clone())
    throw_invalid_input("the action \"clone\" needs a run on one machine, without --hosts");
  return config;
}

void write_host_results(const RunConfig& config, const DataDirectory& data, report::MachineResult result) {
  result.scenario_name = config.scenario_path.stem();
  result.seed = config.scenario.seed;
  result.machine_index = config.plan.host_index;
  result.machine_count = config.plan.host_count;
  result.host.name = config.plan.host_name;
  result.host.terminal_shards = config.plan.terminal_shards;
  result.host.samples = read_host_samples(data);
  result.is_log_enabled = data.get_cluster().settings.is_log_enabled;
  const std::set<NodeIndex> dead_nodes =
      replay_past_events(config.scenario, config.scenario.duration).killed_nodes;
  std::vector<history::LogDisk> disks;
  for (const NodeIndex index : config.plan.local_nodes) {
    const ClusterNode& node = data.get_cluster().nodes[index];
    add_node_results(config.scenario, index,
                     node_results::read_node_results(data.get_node_results_file(node.name)), result);
    result.node_names.push_back(node.name);
    if (data.is_resumed()) result.crashed_nodes.push_back(node.name);
    // With replication, the surviving nodes must hold every record.
    if (!data.is_replicated() || !dead_nodes.contains(index))
      std::ranges::move(data.list_disks(node), std::back_inserter(disks));
  }
  if (result.is_log_enabled) history::summarize_logs(disks, config.output_directory, config.plan.host_index);
  report::write_machine_result(config.output_directory, data.get_scenario_file(), std::move(result));
}

int run_scenario(const RunOptions& options) {
  PortReservation ports;
  const RunConfig config = make_run_config(options, ports);
  const DataDirectory data(config);
  const report::MachineResult result = run_host(config, data);
  write_host_results(config, data, result);

  const std::string output_directory = config.output_directory;
  if (config.plan.host_count > 1) {
    fmt::print(stderr, "This host's results are in {}. Merge all hosts' results with \"hst report\".\n",
               output_directory);
    return result.errors.empty() ? kExitSuccess : kExitFailure;
  }
  const report::Report report = report::write_report({config.output_directory}, config.output_directory);
  fmt::print("{}", options.is_json ? report.json : report.text);
  std::fflush(stdout);
  fmt::print(stderr, "Wrote {0}/report.json and {0}/report.html\n", output_directory);
  return report.passed ? kExitSuccess : kExitFailure;
}

}  // namespace

Command make_run_command() {
  auto options = std::make_shared<RunOptions>();
  Coordination& coordination = options->coordination;
  const auto set_start_time = [&coordination](const std::string& text) {
    coordination.start_time = parse_start_time(text);
  };
  return {
      .name = "run",
      .summary = "Run a scenario, check its history and report",
      .details =
          R"(Starts the nodes, proxies and terminals, and applies the scenario's events. The exit status is 1
if the history has a violation or an expectation fails. See docs/reference/scenarios.md.

With --hosts, run the command on every host, each with its own index. Each starts only its share.
Then merge the output directories with "hst report". See docs/operations/deployment.md.

Examples:
  hst run scenarios/demo.toml
  hst run scenarios/demo.toml --set node.account_state=true --set terminals.0.count=100
  hst run venue.toml --hosts hosts.toml --host-index 3 --credentials venue/credentials \
      --start-time 2027-01-31T09:30:00Z --data-directory /var/tmp/hst --output-directory results)",
      .options = {{"SCENARIO", &options->scenario_path, "Scenario file", Presence::kRequired},
                  {"--seed", &options->seed, "Overrides the scenario's seed"},
                  {"--set", &options->overrides,
                   "KEY=VALUE that overrides a key of the scenario, the same on all hosts; repeatable"},
                  {"--output-directory", &options->output_directory,
                   "Results and reports; default: output/SCENARIO_NAME"},
                  {"--data-directory", &options->data_directory,
                   "Cluster file, delivery logs and process logs; default: the output directory"},
                  {"--json", &options->is_json, "Print the report as JSON"},
                  {"--hosts", &options->hosts_path, "Hosts file, to run on several machines"},
                  {"--host-index", &options->host_index, "This machine's index in the hosts file, from 0"},
                  {"--credentials", &coordination.credentials_directory,
                   "Credentials directory from \"hst init\", the same on all hosts"},
                  {"--start-time", set_start_time,
                   "Wall-clock time of scenario time 0: Unix seconds or RFC 3339"},
                  {"--setup-duration", &coordination.setup_duration,
                   "How long before the start time the setup logons begin"},
                  {"--linger-duration", &coordination.linger_duration,
                   "How long a host's nodes keep serving after their last connection at the end"}},
      .run = [options] { return run_scenario(*options); }};
}

}  // namespace hst::runner
