// The cost of holding, accepting and moving connections.
#include <unistd.h>

#include <numeric>
#include <thread>

#include "bench/cases/analysis.h"
#include "bench/cases/measurements.h"

namespace hst::bench {
namespace {

std::vector<std::uint32_t> list_terminals(std::uint32_t terminal_count) {
  std::vector<std::uint32_t> terminals(terminal_count);
  std::iota(terminals.begin(), terminals.end(), 0);
  return terminals;
}

// The result is per second of the node's CPU time, which the speed of the other processes does not limit.
Measurement measure_core_rate(Testbed& testbed, const std::string& node_name, std::uint32_t operation_count,
                              const std::string& unit, const std::function<void()>& run_operations) {
  const TimePoint start_time = read_clock();
  const Duration initial_cpu_time = testbed.read_node_cpu_time(node_name);
  run_operations();
  const Duration cpu_time = testbed.read_node_cpu_time(node_name) - initial_cpu_time;
  return {{{"rate_per_core", operation_count / to_seconds(cpu_time), unit},
           {"wall_clock_rate", operation_count / to_seconds(read_clock() - start_time), unit}}};
}

}  // namespace

Measurement measure_idle_memory(Implementation implementation, const RunOptions& options) {
  Testbed testbed({implementation}, options);
  const int pid = testbed.get_pid("gateway-0");
  struct Usage {
    double user_bytes, slab_bytes;
    std::size_t server_descriptor_count, client_descriptor_count;
  };
  const auto measure_usage = [&](std::uint32_t terminal_count) {
    testbed.connect_terminals(terminal_count);
    testbed.run_load({.closed_loop_depth = 1});  // One order on each connection.
    testbed.run_until(read_clock() + options.duration);
    return Usage{read_anonymous_memory(pid), read_slab_memory(), count_descriptors(pid),
                 count_descriptors(getpid())};
  };
  const std::uint32_t initial_count = options.connection_count / 5;
  const Usage before = measure_usage(initial_count);
  const Usage after = measure_usage(options.connection_count);

  const double added_count = options.connection_count - initial_count;
  const double server_socket_count = after.server_descriptor_count - before.server_descriptor_count;
  const double socket_count =
      server_socket_count + after.client_descriptor_count - before.client_descriptor_count;
  const double user_bytes = (after.user_bytes - before.user_bytes) / added_count;
  const double kernel_bytes = (after.slab_bytes - before.slab_bytes) * server_socket_count /
                              std::max(socket_count, 1.0) / added_count;
  return {{{"memory_per_connection", user_bytes + kernel_bytes, "bytes"},
           {"user", user_bytes, "bytes"},
           {"kernel", kernel_bytes, "bytes"}}};
}

Measurement measure_idle_cpu(std::optional<std::uint32_t> node_count, const RunOptions& options) {
  const std::size_t count = std::max(node_count.value_or(options.connection_count), 2U);
  const std::size_t admission_count = (count + 15) / 16;
  ServerGroup servers({.gateway_count = count - admission_count,
                       .admission_count = admission_count,
                       .is_log_enabled = true,
                       .pinned_node = ""},
                      options, /*pinned_cpu=*/0);
  std::this_thread::sleep_for(options.duration / 2);  // The log groups form.
  const Duration initial_cpu_time = servers.read_total_cpu_time();
  std::this_thread::sleep_for(options.duration);
  const Duration cpu_time = servers.read_total_cpu_time() - initial_cpu_time;
  servers.check_processes();
  return {{{"cpu_per_node", 100.0 * cpu_time / options.duration / static_cast<double>(count), "%"}}};
}

Measurement measure_logon_rate(Implementation implementation, const RunOptions& options) {
  constexpr std::uint32_t kWarmUpCount = 100;
  const bool is_hst = implementation == Implementation::kHst;
  const ServerLayout layout{.implementation = implementation,
                            .admission_count = 1,
                            .is_log_enabled = is_hst,
                            .pinned_node = is_hst ? "admission-0" : "gateway-0"};
  Testbed testbed(layout, options, /*is_logon_skipped=*/!is_hst);
  testbed.connect_terminals(kWarmUpCount);
  return measure_core_rate(testbed, layout.pinned_node, options.connection_count, "logons/s",
                           [&] { testbed.connect_terminals(kWarmUpCount + options.connection_count); });
}

Measurement measure_handoff_cpu(Implementation implementation, const RunOptions& options) {
  // On 8 CPUs, the polling threads leave one to the second gateway.
  Testbed testbed({.implementation = implementation, .gateway_count = 2, .max_generator_thread_count = 4},
                  options);
  testbed.connect_terminals(options.connection_count);
  testbed.gather_terminals();
  const auto read_total_cpu_time = [&] {
    return testbed.read_node_cpu_time("gateway-0") + testbed.read_node_cpu_time("gateway-1");
  };
  const auto measure_cpu_time = [&](std::size_t pass_count, Duration pass_duration) {
    const Duration initial_cpu_time = read_total_cpu_time();
    const TimePoint end_time = read_clock() + options.duration;
    for (std::size_t source = 0; source < pass_count; ++source) {
      testbed.request_handoffs(list_terminals(options.connection_count), source, {}, pass_duration);
      testbed.wait_for_handoffs();
    }
    testbed.run_until(end_time);
    testbed.run_load({.closed_loop_depth = 1});  // Verifies each connection.
    return read_total_cpu_time() - initial_cpu_time;
  };
  // Otherwise the idle period would include the end of the logons and the cost of each first order.
  testbed.run_until(read_clock() + options.duration / 6);
  testbed.run_load({.closed_loop_depth = 1});
  Duration idle_cpu_time = measure_cpu_time(0, {});
  const auto measure_cpu_per_handoff = [&](Duration pass_duration) {
    return get_microseconds_each(measure_cpu_time(2, pass_duration) - idle_cpu_time,
                                 2 * options.connection_count);
  };
  const double cpu_with_wakeups = measure_cpu_per_handoff(options.duration / 3);
  testbed.start_polling();
  idle_cpu_time = measure_cpu_time(0, {});
  return {{{"cpu_per_handoff", measure_cpu_per_handoff(options.duration / 3), "us"},
           {"unpaced", measure_cpu_per_handoff({}), "us"},
           {"with_client_wakeups", cpu_with_wakeups, "us"}}};
}

Measurement measure_handoff_rate(Implementation implementation, const RunOptions& options) {
  if (implementation == Implementation::kRawUdp) {
    RunOptions order_options = options;
    order_options.connection_count = std::min(options.connection_count, 10'000U);
    return measure_order_rate(implementation, order_options);
  }
  Testbed testbed({.implementation = implementation, .gateway_count = 4}, options);
  testbed.connect_terminals(options.connection_count);
  testbed.gather_terminals();
  testbed.run_until(read_clock() + options.duration);
  Measurement measurement =
      measure_core_rate(testbed, "gateway-0", options.connection_count, "handoffs/s", [&] {
        testbed.request_handoffs(list_terminals(options.connection_count), 0);
        testbed.wait_for_handoffs();
      });
  testbed.run_load({.closed_loop_depth = 1});  // Verifies each connection.
  return measurement;
}

}  // namespace hst::bench
