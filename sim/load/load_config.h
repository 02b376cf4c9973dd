#pragma once

#include <map>
#include <string>
#include <vector>

#include "sim/simulator/host_config.h"
#include "sim/simulator/machine_queue.h"

namespace hst::sim {

struct TerminalClass {
  std::string name;
  double terminal_share = 1;
  double order_share = 1;
  double zipf_exponent = 0;
  double report_rate = 0;  // For each terminal.
  Duration min_rtt{};
  Duration max_rtt{};
};

// A run has the phases warm-up, steady, rebalance, fault and tail. The defaults are scenarios/coldwater.toml
// with 5 of its 600 gateways.
struct LoadConfig {
  std::size_t gateway_count = 5;
  std::size_t spare_gateway_count = 0;  // Further gateways, which get terminals only from a drain.
  std::size_t admission_count = 0;      // By default one for 15 gateways.
  std::size_t terminals_per_gateway = 667;
  std::size_t terminals_per_host = 1;
  double orders_per_gateway = 3333;  // Per second.
  std::size_t batch_size = 1;        // Orders for each arrival.
  std::vector<TerminalClass> classes{{"algorithmic", 0.05, 0.9, 0.5, 0, 2ms, 13ms},
                                     {"retail", 0.95, 0.1, 0, 0.05, 10ms, 60ms}};
  Duration failover_timeout = 500ms;  // Zero is none.
  std::size_t replica_count = 3;
  std::size_t terminals_per_account = 0;  // If set, each order changes its account's state.

  double cpu_factor = 1;    // Multiplies every CPU cost.
  double cpu_spread = 0.2;  // Each node's own factor is uniform in [1 - cpu_spread, 1 + cpu_spread].
  // Added to each datagram, sent or received, by a tunnel or a virtual network on the same core.
  Duration network_cost{};
  std::size_t core_count = 0;  // Shared by all nodes. Zero gives each its own.

  // The nodes, and the terminals' hosts, are dealt to this many machines with a MachineQueue. Zero is none.
  std::size_t server_machine_count = 0;
  std::size_t terminal_machine_count = 0;
  MachineConditions machine{.datagram_cost = 6us, .stall_share = 0.15};
  double machine_spread = 0.4;  // As `cpu_spread`, for each machine's `datagram_cost` and `stall_share`.
  // If its `stall_share` is set, the last gateway, which is drained first, has this machine to itself.
  MachineConditions slow_machine;

  double steady_loss = 0;  // On the terminals' links, in every phase.
  double fault_loss = 0;   // On all links.
  double mean_burst_length = 1;
  Duration mean_burst_duration{};
  double slow_cpu_share =
      0;  // In the fault, the first gateway gets this share of the CPU that it used before.
  bool ejects_slow_gateways = false;
  bool ejects_last_gateway = false;  // After the warm-up, as an operator would.
  // From the start of the fault until the first gateway's machine is destroyed. Zero is never.
  Duration kill_delay{};
  Duration pause_duration{};     // Of the first gateway, at the start of the fault.
  double drained_share = 0;      // Of the gateways.
  Duration drain_delay = 500ms;  // From the start of the fault.
  Duration drain_duration{};     // MovePolicy::duration.
  double move_rate = 8.33;       // For each gateway, in the rebalance.

  Duration steady_duration = 1s;
  Duration rebalance_duration{};
  Duration fault_duration = 5s;  // The fault also lasts until the drain is complete.
  Duration tail_duration = 1s;
};

inline std::map<std::string, LoadConfig> list_load_cases() {
  const std::vector<TerminalClass> traders{{"traders", 1, 1, 0, 0, 200us, 30ms}};
  // Processes that share a few cores find cold caches. The proxies and terminals take the other cores of 8.
  constexpr double kSharedCpuFactor = 2.5;
  return {
      {"venue", {.fault_loss = 0.3, .drained_share = 0.2, .rebalance_duration = 1s, .fault_duration = 2s}},
      {"venue_loss_1",
       {.steady_loss = 0.01, .drained_share = 0.2, .rebalance_duration = 1s, .fault_duration = 2s}},
      {"recovery", {.cpu_spread = 0.4, .network_cost = 40us, .fault_loss = 0.3, .tail_duration = 4s}},
      {"small_machines",
       {.gateway_count = 10,
        .cpu_spread = 0.4,
        .network_cost = 50us,
        .fault_loss = 0.3,
        .drained_share = 0.1,
        .tail_duration = 6s}},
      {"machines",
       {.spare_gateway_count = 115,
        .admission_count = 2,
        .server_machine_count = 40,
        .terminal_machine_count = 2,
        .fault_loss = 0.3,
        .drained_share = 1,
        .tail_duration = 2s}},
      {"slow_machine",
       {.gateway_count = 3,
        .slow_machine = {.datagram_cost = 30us, .stall_share = 0.7, .max_stall = 64ms},
        .fault_loss = 0.3,
        .drained_share = 0.34,
        .steady_duration = 10s,
        .rebalance_duration = 2s}},
      // As the gateway that decided the wide drain's p99 on 42 machines (journal/handoff-delay-causes.md).
      {"slow_source",
       {.gateway_count = 2,
        .spare_gateway_count = 10,
        .slow_machine = {.datagram_cost = 26us, .stall_share = 0.45},
        .fault_loss = 0.3,
        .drained_share = 0.5,
        .fault_duration = 2s}},
      {"failover", {.failover_timeout = 100ms, .kill_delay = 1s, .fault_duration = 3s}},
      {"mass_failover",
       {.gateway_count = 1,
        .spare_gateway_count = 7,
        .admission_count = 4,
        .terminals_per_gateway = 10'000,
        .terminals_per_host = 20,
        .orders_per_gateway = 20'000,
        .classes = traders,
        .kill_delay = 250ms,
        .steady_duration = 250ms,
        .fault_duration = 4s}},
      // scenarios/large_table.toml with a tenth of the terminals and of the CPU.
      {"quiet_terminals",
       {.gateway_count = 1,
        .admission_count = 2,
        .terminals_per_gateway = 5000,
        .terminals_per_host = 20,
        .orders_per_gateway = 2000,
        .classes = {{"retail", 1, 1, 0, 0, 200us, 2ms}},
        .failover_timeout = 10s,
        .cpu_factor = 10,
        .cpu_spread = 0,
        .pause_duration = 100ms,
        .steady_duration = 2s}},
      {"slow_node", {.slow_cpu_share = 0.1, .ejects_slow_gateways = true, .fault_duration = 10s}},
      {"drain",
       {.gateway_count = 60,
        .terminals_per_host = 20,
        .orders_per_gateway = 167,
        .classes = traders,
        .failover_timeout = {},
        .cpu_factor = kSharedCpuFactor,
        .core_count = 4,
        .fault_loss = 0.3,
        .drained_share = 0.5,
        .drain_delay = 2s,
        .fault_duration = 2s}},
      {"wide_drain",
       {.gateway_count = 600,
        .terminals_per_gateway = 67,
        .terminals_per_host = 20,
        .orders_per_gateway = 8.33,
        .classes = traders,
        .failover_timeout = {},
        .cpu_factor = kSharedCpuFactor,
        .core_count = 5,
        .drained_share = 0.5,
        .drain_delay = {},
        .fault_duration = {}}}};
}

}  // namespace hst::sim
