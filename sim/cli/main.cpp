#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <map>
#include <string>
#include <thread>

#include "sim/cli/scale.h"
#include "sim/cli/sweep.h"
#include "sim/controller/controller_run.h"
#include "sim/spans/span_run.h"
#include "sim/venue/lifecycle_run.h"
#include "sim/venue/venue_run.h"
#include "support/logging.h"

namespace hst::sim {
namespace {

bool report_sweep(const SweepConfig& config, bool is_coverage_required, bool are_all_transitions_expected) {
  const SweepResult result = run_sweep(config);
  std::vector<std::string> missing_transitions;
  if (is_coverage_required) {
    if (are_all_transitions_expected) missing_transitions = find_missing_transitions(result.coverage);
    for (const auto& [name, count] : result.coverage) fmt::print("{:>12} {}\n", count, name);
    for (const std::string& name : missing_transitions) fmt::print("{:>12} {}\n", "MISSING", name);
  }
  fmt::print("{} seeds, {} failed\n", result.seed_count, result.failure_count);
  if (result.failure_count > 0) fmt::print("Replay one with: hst_sim --suite NAME --seed N --trace\n");
  return result.failure_count == 0 && missing_transitions.empty();
}

int run_program(int argument_count, char** arguments) {
  CLI::App app("Runs the HST transport, logs and server under seeded faults in virtual time.", "hst_sim");
  std::uint64_t seed = 0;
  std::pair<std::uint32_t, std::uint32_t> seeds{1, 1000};
  SweepConfig sweep{.job_count = std::max(1U, std::thread::hardware_concurrency())};
  bool is_tracing = false;
  bool is_coverage_required = false;
  std::string suite_name = "transport";
  const std::map<std::string, SeedRunner> suites = {
      {"transport", std::bind_front(run_seed, Suite::kTransport)},
      {"calls", std::bind_front(run_seed, Suite::kCalls)},
      {"replication", std::bind_front(run_seed, Suite::kReplication)},
      {"machines", std::bind_front(run_seed, Suite::kMachines)},
      {"server", std::bind_front(run_venue_seed, VenueSuite::kServer)},
      {"accounts", std::bind_front(run_venue_seed, VenueSuite::kAccounts)},
      {"messages", std::bind_front(run_venue_seed, VenueSuite::kMessages)},
      {"edges", std::bind_front(run_venue_seed, VenueSuite::kEdges)},
      {"controller", run_controller_seed},
      {"spans", run_spans_seed},
      {"lifecycle", run_lifecycle_seed}};
  app.add_option("--suite", suite_name, "The kind of run that a seed selects")
      ->transform(CLI::IsMember(suites, CLI::ignore_case))
      ->capture_default_str();
  CLI::Option* seed_option = app.add_option("--seed", seed, "Run one seed in this process");
  app.add_flag("--trace", is_tracing, "Print every datagram, event, transition and fault")
      ->needs(seed_option);
  app.add_option("--seeds", seeds, "Run a range of seeds (default: 1-1000)")
      ->delimiter('-')
      ->type_name("FIRST-LAST")
      ->excludes(seed_option);
  app.add_option("--jobs", sweep.job_count, "Parallel processes")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  app.add_option("--max-failures", sweep.max_failure_count, "Stop after about this many failed seeds")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  app.add_flag("--coverage", is_coverage_required,
               "Print what the seeds reached, and fail if the transport suite misses a handoff transition")
      ->excludes(seed_option);
  ScaleConfig scale;
  CLI::App* scale_command = app.add_subcommand("scale", "Measure a venue of a given size on a clean network");
  scale_command->add_option("--nodes", scale.node_count, "Servers")
      ->check(CLI::Range(2, 100'000))
      ->capture_default_str();
  scale_command
      ->add_option("--connections", scale.connection_count, "Connections, with 5 orders/s on average")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  app.callback([&] {
    if (seeds.first > seeds.second) throw CLI::ValidationError("--seeds", "FIRST must not exceed LAST");
  });
  CLI11_PARSE(app, argument_count, arguments);

  if (*scale_command) {
    measure_scale(scale);
    return EXIT_SUCCESS;
  }
  sweep.runner = suites.at(suite_name);
  set_log_level(is_tracing ? LogLevel::kDebug : LogLevel::kOff);
  if (*seed_option) {
    Coverage coverage;
    if (!check_seed(sweep.runner, seed, is_tracing, coverage)) return EXIT_FAILURE;
    fmt::print("seed {}: passed\n", seed);
    return EXIT_SUCCESS;
  }
  std::tie(sweep.first_seed, sweep.last_seed) = seeds;
  return report_sweep(sweep, is_coverage_required, suite_name == "transport") ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace
}  // namespace hst::sim

int main(int argument_count, char** arguments) { return hst::sim::run_program(argument_count, arguments); }
