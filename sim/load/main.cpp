// Runs the venue's traffic through real Servers and Connectors, with CPU costs, in virtual time.
#include <CLI/CLI.hpp>
#include <atomic>
#include <thread>

#include "sim/load/load_run.h"
#include "support/logging.h"

namespace hst::sim {
namespace {

struct SweepOptions {
  std::uint64_t first_seed = 1;
  std::size_t seed_count = 2;
  std::size_t job_count = 2;
  bool prints_packets = false;
  bool prints_timeline = false;
  bool prints_log = false;
};

void add_duration_option(CLI::App& app, const std::string& name, Duration& duration,
                         const std::string& description) {
  app.add_option_function<double>(
         name,
         [&duration](double seconds) {
           duration = std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
         },
         description)
      ->check(CLI::NonNegativeNumber)
      ->default_str(fmt::format("{}", to_seconds(duration)));
}

void add_options(CLI::App& app, LoadConfig& config, SweepOptions& sweep) {
  const CLI::Range share(0.0, 0.99);
  app.option_defaults()->always_capture_default();
  app.add_option("--seeds", sweep.seed_count, "Number of seeds")->check(CLI::PositiveNumber);
  app.add_option("--first-seed", sweep.first_seed);
  app.add_option("--jobs", sweep.job_count, "Threads")->check(CLI::PositiveNumber);
  app.add_flag("--packets", sweep.prints_packets, "Print the datagrams by kind");
  app.add_flag("--timeline", sweep.prints_timeline, "Print the first seed in steps of 250 ms");
  app.add_flag("--log", sweep.prints_log, "Print the nodes' logs");
  app.add_option("--gateways", config.gateway_count)->check(CLI::Range(2, 10'000));
  app.add_option("--spare-gateways", config.spare_gateway_count, "Further ones, without terminals");
  app.add_option("--admission-nodes", config.admission_count, "0 is one for 15 gateways");
  app.add_option("--terminals", config.terminals_per_gateway, "For each gateway")->check(CLI::PositiveNumber);
  app.add_option("--terminals-per-host", config.terminals_per_host)->check(CLI::PositiveNumber);
  app.add_option_function<double>(
         "--load", [&config](double factor) { config.orders_per_gateway *= factor; },
         fmt::format("Multiplies the {} orders/s of each gateway", config.orders_per_gateway))
      ->check(CLI::PositiveNumber);
  app.add_option("--batch", config.batch_size, "Orders for each arrival")->check(CLI::PositiveNumber);
  app.add_option_function<double>(
         "--rtt-factor",
         [&config](double factor) {
           for (TerminalClass& group : config.classes) {
             for (Duration* rtt : {&group.min_rtt, &group.max_rtt})
               *rtt = std::chrono::round<Duration>(factor * *rtt);
           }
         },
         "Multiplies the terminals' RTTs")
      ->check(CLI::PositiveNumber);
  add_duration_option(app, "--failover-timeout", config.failover_timeout, "Seconds; 0 is none");
  app.add_option("--copies", config.replica_count)->check(CLI::Range(1, 5));
  app.add_option("--account-state", config.terminals_per_account,
                 "Terminals for each account; 0 is no state");
  app.add_option("--cpu-factor", config.cpu_factor, "Multiplies every CPU cost")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--cpu-spread", config.cpu_spread, "Relative difference between nodes")->check(share);
  add_duration_option(app, "--network-cost", config.network_cost, "Seconds of CPU time for each datagram");
  app.add_option("--cores", config.core_count, "Shared by all nodes; 0 gives each its own");
  app.add_option("--server-machines", config.server_machine_count, "Each has one queue for all datagrams");
  app.add_option("--terminal-machines", config.terminal_machine_count, "Likewise; 0 is no queue");
  add_duration_option(app, "--machine-cost", config.machine.datagram_cost, "Seconds for each datagram");
  app.add_option("--machine-stalls", config.machine.stall_share, "Share of the time")
      ->check(CLI::Range(0.0, 0.5));
  app.add_option("--machine-spread", config.machine_spread, "Relative difference in both")->check(share);
  app.add_option("--slow-machine-stalls", config.slow_machine.stall_share,
                 "Of the last gateway's own machine")
      ->check(share);
  add_duration_option(app, "--slow-machine-cost", config.slow_machine.datagram_cost,
                      "Seconds for each datagram");
  add_duration_option(app, "--slow-machine-stall", config.slow_machine.max_stall, "Seconds; the longest");
  app.add_option("--loss", config.fault_loss, "On all links, in the fault")->check(share);
  app.add_option("--steady-loss", config.steady_loss, "On the terminals' links")->check(share);
  app.add_option("--burst", config.mean_burst_length, "Mean length of a loss burst")
      ->check(CLI::Range(1.0, 1e3));
  add_duration_option(app, "--burst-duration", config.mean_burst_duration, "Mean seconds of a loss burst");
  app.add_option("--eject", config.ejects_slow_gateways, "Whether a controller relieves slow gateways");
  app.add_option("--slow-share", config.slow_cpu_share, "Of one gateway's CPU need, from the fault on")
      ->check(CLI::NonNegativeNumber);
  add_duration_option(app, "--kill", config.kill_delay, "Seconds into the fault; 0 destroys no gateway");
  add_duration_option(app, "--pause", config.pause_duration, "Seconds, of one gateway as the fault starts");
  app.add_option("--drain", config.drained_share, "Share of the gateways")->check(CLI::Range(0.0, 1.0));
  add_duration_option(app, "--drain-delay", config.drain_delay, "Seconds after the start of the fault");
  add_duration_option(app, "--drain-duration", config.drain_duration, "Seconds; 0 is the default pace");
  app.add_option("--move-rate", config.move_rate, "Of each gateway, in the rebalance")
      ->check(CLI::PositiveNumber);
  add_duration_option(app, "--rebalance", config.rebalance_duration, "Seconds");
  add_duration_option(app, "--fault", config.fault_duration, "Seconds");
  add_duration_option(app, "--tail", config.tail_duration, "Seconds");
}

bool run_seeds(const LoadConfig& config, const SweepOptions& sweep) {
  set_log_level(sweep.prints_log ? LogLevel::kInfo : LogLevel::kOff);
  std::vector<LoadResult> results(sweep.seed_count);
  std::atomic<std::size_t> next_index = 0;
  std::atomic<bool> has_failed = false;
  const auto run_jobs = [&] {
    for (std::size_t index = next_index++; index < results.size(); index = next_index++) {
      try {
        results[index] = run_load(config, sweep.first_seed + index, sweep.prints_packets);
      } catch (const std::exception& error) {
        fmt::print("seed {}: {}\n", sweep.first_seed + index, error.what());
        has_failed = true;
      }
    }
  };
  {
    std::vector<std::jthread> threads(sweep.job_count);
    for (std::jthread& thread : threads) thread = std::jthread(run_jobs);
  }
  if (sweep.prints_timeline) fmt::print("{}\n", results.front().timeline);
  print_results(results, sweep.prints_packets);
  return !has_failed;
}

int run_program(int argument_count, char** arguments) {
  CLI::App app("Measures a venue under load, loss and drains in virtual time.", "hst_load");
  app.require_subcommand(1);
  SweepOptions sweep;
  std::map<std::string, LoadConfig> cases = list_load_cases();
  for (auto& [name, config] : cases) add_options(*app.add_subcommand(name), config, sweep);
  CLI11_PARSE(app, argument_count, arguments);
  return run_seeds(cases.at(app.get_subcommands().front()->get_name()), sweep) ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace
}  // namespace hst::sim

int main(int argument_count, char** arguments) { return hst::sim::run_program(argument_count, arguments); }
