// The time of commands that a user waits for, at the usual size and at ten times that size.
#include "bench/cases/command_timing.h"
#include "bench/transports/sockets.h"
#include "hst/log_payload.h"
#include "loadtest/history/log_reducer.h"

namespace hst::bench {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kEchoSize = 100'000'000;
constexpr std::uint32_t kLoggedOrdersPerConnection = 300;  // One minute at the average rate.

constexpr std::string_view kHistoryScenario = R"(duration = "{}"
admission_count = 4
gateway_count = 8
terminals = [{{ name = "bench", count = {}, order_rate = {}, batch_size = 20 }}]
)";

// Writes one record for each order.
void write_order_log(const std::filesystem::path& directory, std::uint32_t connection_count) {
  constexpr std::uint32_t kOrderSize = 160;
  DeliveryLog log(directory);
  for (std::uint64_t sequence = 0; sequence < kLoggedOrdersPerConnection; ++sequence) {
    for (std::uint32_t index = 0; index < connection_count; ++index) {
      const std::string account = get_account_name(index);
      Bytes order;
      venue::append_message(order, venue::hash_account(account), venue::Order{kOrderSize, sequence});
      Bytes payload;
      append_log_payload(payload, {account, order});
      const StreamOffset offset{sequence * kOrderSize};
      log.append_record({ConnectionId{index + 1}, Epoch{1}, offset, offset + kOrderSize, payload});
    }
    log.flush_records();
  }
}

}  // namespace

Measurement measure_connect_command(const RunOptions& options) {
  const CpuReservation cpus;
  const ServerGroup servers({.admission_count = 1, .is_log_enabled = true, .application = "echo"}, options,
                            cpus.get_reserved_cpu());
  const auto time_echo = [&](const std::string& name, std::size_t size) {
    const TemporaryDirectory directory;
    Bytes input(size);
    venue::fill_payload({{}, venue::PayloadKind::kOrder, options.seed}, input, 0);
    const std::filesystem::path input_path = directory.write_file("input", to_text(input));
    const std::filesystem::path output_path = directory.get_path() / "output";
    time_command("sync", {{"sync", input_path}});  // Otherwise the write-back would delay the log.
    Metric metric = time_command(name, {{options.hst_program, "connect", "--cluster",
                                         servers.get_cluster().path, "--account", "bench"},
                                        input_path,
                                        output_path});
    time_command("cmp", {{"cmp", input_path, output_path}});
    return metric;
  };
  Measurement measurement = measure_both_sizes(
      [&](std::uint32_t scale) { return std::vector{time_echo("echo", scale * kEchoSize)}; });
  measurement.metrics.push_back(time_echo("echo_100_bytes", 100));
  return measurement;
}

Measurement measure_ctl_command(const RunOptions& options) {
  return measure_both_sizes([&](std::uint32_t scale) {
    Testbed testbed({.gateway_count = std::size_t{8} * scale}, options);
    testbed.connect_terminals(scale * options.connection_count);
    std::vector<Metric> metrics;
    for (std::vector<std::string> arguments :
         std::vector<std::vector<std::string>>{{"status"},
                                               {"move", get_account_name(0), "gateway-1"},
                                               {"drain", "gateway-0"},
                                               {"undrain", "gateway-0"},
                                               {"rebalance"}}) {
      const std::string name = arguments.front();
      arguments.insert(arguments.begin(),
                       {options.hst_program, "ctl", "--cluster", testbed.get_cluster().path});
      metrics.push_back(time_command(name, {arguments}));
    }
    testbed.run_load({.closed_loop_depth = 1});  // Verifies each connection.
    return metrics;
  });
}

Measurement measure_log_command(const RunOptions& options) {
  return measure_both_sizes([&](std::uint32_t scale) {
    TimePoint start_time;
    const auto write_log = [&](const ClusterConfig& cluster) {
      write_order_log(cluster.get_node("gateway-0").log_directory, scale * options.connection_count);
      start_time = read_clock();
    };
    const CpuReservation cpus;
    const ServerGroup servers({.admission_count = 1, .is_log_enabled = true, .prepare_cluster = write_log},
                              options, cpus.get_reserved_cpu());
    const Metric recovery = make_elapsed_metric("recovery", start_time);
    const auto time_log = [&](const std::string& name, std::vector<std::string> arguments) {
      arguments.insert(arguments.begin(), {options.hst_program, "log", "--cluster",
                                           servers.get_cluster().path, "--name", "gateway-0"});
      return time_command(name, {arguments});
    };
    return std::vector{time_log("print", {}), time_log("print_account", {"--account", get_account_name(0)}),
                       time_log("print_raw", {"--raw"}), recovery};
  });
}

Measurement measure_history_check(const RunOptions& options) {
  return measure_both_sizes([&](std::uint32_t scale) {
    const std::uint32_t connection_count = scale * options.connection_count;
    const TemporaryDirectory directory;
    const std::filesystem::path& path = directory.get_path();
    const std::string scenario = fmt::format(kHistoryScenario, format_duration(options.duration),
                                             connection_count, 5 * connection_count);
    time_command("run", {{options.hst_program, "run", directory.write_file("scenario.toml", scenario),
                          "--output-directory", path / "run"}});
    const Metric merge = time_command(
        "merge", {{options.hst_program, "report", path / "run", "--output-directory", path / "report"}});

    write_order_log(path / "log", connection_count / 3);
    const TimePoint start_time = read_clock();
    history::LogReducer reducer("gateway-0");
    replay_delivery_log(path / "log", [&](const ReplayedRecord& record) { reducer.add_record(record); });
    reducer.make_history();
    return std::vector{merge, make_elapsed_metric("log_reduction", start_time)};
  });
}

}  // namespace hst::bench
