#include <CLI/CLI.hpp>

#include "bench/cases/catalog.h"
#include "bench/cases/summary.h"
#include "bench/harness/peer_server.h"
#include "bench/harness/tcp_delay_relay.h"
#include "support/errors.h"

namespace hst::bench {
namespace {

struct Arguments {
  bool is_json = false;
  unsigned repetition_count = 3;
  std::uint64_t seed = 1;
  std::optional<std::string> duration;
  std::optional<std::uint32_t> connection_count;
  std::string client_rtt = format_duration(kClientRtt);
  std::uint32_t busy_connection_count = 8;
  double busy_order_rate = 2000;
  std::vector<std::string> implementations;
  std::string hst_program = std::filesystem::path{get_program_path()}.replace_filename("hst");
  std::string baseline_program;
  std::vector<std::string> node_settings;
  // For the child processes.
  std::string cluster_path;
  std::string node_name;
  std::string parameter;
};

std::vector<CaseImplementation> select_implementations(const BenchmarkCase& benchmark,
                                                       const Arguments& arguments) {
  std::vector<CaseImplementation> selected;
  for (const std::string& name : arguments.implementations) {
    const auto entry = std::ranges::find(benchmark.implementations, name, &CaseImplementation::name);
    if (entry == benchmark.implementations.end()) {
      std::string names;
      for (const CaseImplementation& implementation : benchmark.implementations)
        names += ' ' + implementation.name;
      throw_invalid_input("{} has no implementation {}; choose from:{}", benchmark.name, name, names);
    }
    selected.push_back(*entry);
  }
  if (selected.empty()) selected = benchmark.implementations;
  if (!arguments.baseline_program.empty()) {
    selected.push_back({"hst_baseline", [&](RunOptions options) {
                          options.hst_program = arguments.baseline_program;
                          return benchmark.implementations.front().measure(options);
                        }});
  }
  return selected;
}

void run_case(const BenchmarkCase& benchmark, const Arguments& arguments) {
  RunOptions options{arguments.hst_program,
                     arguments.duration ? parse_duration(*arguments.duration) : benchmark.default_duration,
                     arguments.connection_count.value_or(benchmark.default_connection_count), arguments.seed};
  options.client_rtt = parse_duration(arguments.client_rtt);
  options.busy_connection_count = arguments.busy_connection_count;
  options.busy_order_rate = arguments.busy_order_rate;
  for (const std::string& setting : arguments.node_settings) options.node_settings += setting + '\n';
  if (arguments.duration && options.duration == Duration::zero())
    throw_invalid_input("--duration must be positive");
  const std::vector<CaseImplementation> implementations = select_implementations(benchmark, arguments);
  CaseResults results;
  for (unsigned repetition = 1; repetition <= arguments.repetition_count; ++repetition, ++options.seed) {
    for (const auto& [name, measure] : implementations) {
      fmt::print(stderr, "{} {}/{} {}: ", benchmark.name, repetition, arguments.repetition_count, name);
      const Measurement measurement = measure(options);
      if (measurement.metrics.empty()) {
        fmt::print(stderr, "skipped, because a permission or a program is missing\n");
        continue;
      }
      const Metric& metric = measurement.metrics.front();
      fmt::print(stderr, "{:.3f} {}{}\n", metric.value, metric.unit,
                 measurement.is_valid ? "" : " (invalid)");
      results[name].push_back(measurement);
    }
  }
  fmt::print("{}", arguments.is_json ? format_json(results) : format_table(results));
}

// The subcommands with which ServerGroup starts this program. The help text omits them.
void add_child_commands(CLI::App& parser, Arguments& arguments) {
  const auto add_command = [&](const char* name,
                               void (*run)(const ClusterConfig&, const ClusterNode&, const std::string&)) {
    CLI::App* command = parser.add_subcommand(name)->group("");
    command->add_option("--cluster", arguments.cluster_path)->required();
    command->add_option("NODE", arguments.node_name)->required();
    command->add_option("PARAMETER", arguments.parameter)->required();
    command->callback([&arguments, run] {
      const ClusterConfig cluster = load_cluster_file(arguments.cluster_path);
      run(cluster, cluster.get_node(arguments.node_name), arguments.parameter);
    });
  };
  add_command("serve", [](const ClusterConfig& cluster, const ClusterNode& node, const std::string& name) {
    const auto index = std::ranges::find(kImplementationNames, name) - kImplementationNames.begin();
    run_peer_server(static_cast<Implementation>(index), cluster, node);
  });
  add_command("relay", [](const ClusterConfig&, const ClusterNode& node, const std::string& rtt) {
    run_tcp_delay_relay(node, parse_duration(rtt), kServerRtt);
  });
}

int run_program(int argument_count, char** argument_values) {
  Arguments arguments;
  CLI::App parser("Measures HST against other transports. See docs/internals/benchmarks.md.",
                  "scripts/bench.sh");
  parser.require_subcommand(1)->fallthrough();
  parser.failure_message(CLI::FailureMessage::help);
  parser.add_flag("--json", arguments.is_json, "Print the results as JSON");
  parser.add_option("--repetitions", arguments.repetition_count, "Measurements of each implementation")
      ->check(CLI::Range(1, 1000))
      ->capture_default_str();
  parser.add_option("--duration", arguments.duration, "Length of each measurement or trial, such as 200ms");
  parser.add_option("--connections", arguments.connection_count, "Number of connections")
      ->check(CLI::Range(2, 1'000'000));
  parser.add_option("--rtt", arguments.client_rtt, "Client RTT in the handoff_delay cases")
      ->capture_default_str();
  parser
      .add_option("--moved-connections", arguments.busy_connection_count,
                  "Number of moved connections in those cases")
      ->check(CLI::Range(1, 1000))
      ->capture_default_str();
  parser
      .add_option("--order-rate", arguments.busy_order_rate,
                  "Orders/s of a moved connection in those cases, and of all in order_latency")
      ->check(CLI::Range(0.1, 100'000.0))
      ->capture_default_str();
  parser.add_option("--implementation", arguments.implementations, "Measure only these implementations")
      ->delimiter(',');
  parser.add_option("--hst-program", arguments.hst_program, "The hst program under test")
      ->check(CLI::ExistingFile);
  parser
      .add_option("--baseline-program", arguments.baseline_program,
                  "Another hst program, reported as hst_baseline")
      ->check(CLI::ExistingFile);
  parser.add_option("--node-setting", arguments.node_settings, "A line for the [node] table")
      ->allow_extra_args(false);
  parser.add_option("--seed", arguments.seed, "Seed of the first repetition")->capture_default_str();
  for (const BenchmarkCase& benchmark : list_cases()) {
    parser.add_subcommand(benchmark.name, benchmark.summary)
        ->group("Cases")
        ->callback([&arguments, benchmark] { run_case(benchmark, arguments); });
  }
  add_child_commands(parser, arguments);
  try {
    parser.parse(argument_count, argument_values);
    return 0;
  } catch (const CLI::ParseError& error) {
    return parser.exit(error) == 0 ? 0 : 2;
  }
}

}  // namespace
}  // namespace hst::bench

int main(int argument_count, char** argument_values) {
  try {
    return hst::bench::run_program(argument_count, argument_values);
  } catch (const std::exception& exception) {
    fmt::print(stderr, "hst_bench: {}\n", exception.what());
    const auto* error = dynamic_cast<const hst::Error*>(&exception);
    return error != nullptr && error->get_kind() == hst::ErrorKind::kInvalidArgument ? 2 : 1;
  }
}
