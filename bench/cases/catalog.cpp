#include "bench/cases/catalog.h"

#include <algorithm>

namespace hst::bench {
namespace {

std::vector<CaseImplementation> bind_implementations(MeasureFunction measure,
                                                     const std::vector<Implementation>& implementations) {
  std::vector<CaseImplementation> result;
  for (const Implementation implementation : implementations) {
    result.push_back({to_string(implementation), std::bind_front(measure, implementation)});
  }
  return result;
}

// Follows each of `names` with a variant that keeps one copy of the log instead of the default number.
std::vector<CaseImplementation> add_one_copy_variant(std::vector<CaseImplementation> implementations,
                                                     std::initializer_list<std::string> names = {"hst"}) {
  for (const std::string& name : names) {
    const auto entry = std::ranges::find(implementations, name, &CaseImplementation::name);
    const auto measure = [measure_default = entry->measure](RunOptions options) {
      options.node_settings += "replica_count = 1\n";
      return measure_default(options);
    };
    implementations.insert(entry + 1, {name + "_one_copy", measure});
  }
  return implementations;
}

BenchmarkCase make_loss_case(const std::string& suffix, const std::string& condition, RelayLoss loss) {
  using enum Implementation;
  const auto bind = [&](Implementation implementation, std::size_t transmission_count = 1,
                        const char* tcp_algorithm = "cubic") {
    loss.transmission_count = transmission_count;
    return std::bind_front(measure_lossy_handoff_delay, implementation, tcp_algorithm, loss);
  };
  return {"handoff_delay_loss_" + suffix, "The same " + condition, std::chrono::seconds{14}, 1334,
          add_one_copy_variant({{"hst", bind(kHst)},
                                {"tcp_pipelined", bind(kTcpPipelined)},
                                {"tcp_pipelined_bbr", bind(kTcpPipelined, 1, "bbr")},
                                {"tcp_pipelined_x3", bind(kTcpPipelined, 3, "bbr")},
                                {"quic", bind(kQuic)},
                                {"quic_x2", bind(kQuic, 2)},
                                {"quic_x3", bind(kQuic, 3)}})};
}

std::vector<BenchmarkCase> list_load_control_cases() {
  using enum Implementation;
  return {
      {"venue",
       "p99 handoff delay of the venue's traffic in a drain at 30% loss",
       {},
       1,
       {{"hst", std::bind_front(measure_venue, VenueVariant::kSuddenLoss)},
        {"hst_loss_1", std::bind_front(measure_venue, VenueVariant::kSteadyLoss)},
        {"no_handoffs", std::bind_front(measure_venue, VenueVariant::kNoHandoffs)},
        {"hst_relay", std::bind_front(measure_relayed_venue, kHst, 1)},
        {"quic_x3", std::bind_front(measure_relayed_venue, kQuic, 3)},
        {"tcp_pipelined_x3", std::bind_front(measure_relayed_venue, kTcpPipelined, 3)}}},
      {"recovery",
       "Goodput and recovery time of gateways at 70% CPU after 5 s of 30% loss",
       {},
       1,
       {{"hst", std::bind_front(measure_recovery, std::nullopt)},
        {"hst_half_core", std::bind_front(measure_recovery, 0.5)}}},
      {"slow_node",
       "Time until normal latency after one gateway has lost 90% of its CPU",
       {},
       1,
       {{"hst", std::bind_front(measure_slow_node, std::nullopt)},
        {"hst_tenth_core", std::bind_front(measure_slow_node, 0.1)}}},
  };
}

std::vector<BenchmarkCase> list_command_cases() {
  using namespace std::chrono_literals;
  return {
      {"connect", "Time of hst connect to echo a file", {}, 1, {{"hst", measure_connect_command}}},
      {"ctl", "Time of hst ctl commands", {}, 1000, {{"hst", measure_ctl_command}}},
      {"log", "Time of hst log and of log recovery", {}, 667, {{"hst", measure_log_command}}},
      {"interfaces",
       "Time of a resume and of echoes through each client interface",
       500ms,
       1,
       {{"cpp", std::bind_front(measure_interface, ClientInterface::kCpp)},
        {"c", std::bind_front(measure_interface, ClientInterface::kC)},
        {"python", std::bind_front(measure_interface, ClientInterface::kPython)},
        {"connect", std::bind_front(measure_interface, ClientInterface::kConnect)}}},
      {"repair",
       "Time until a member has the log again, after a lost disk or a pause",
       60s,
       667,
       {{"hst", measure_repair}}},
      {"log_growth",
       "Retained bytes per order, and the times that may depend on the log's size",
       60s,
       667,
       {{"hst", measure_log_growth}}},
      {"feed",
       "Time to read the feed through C++ and hst log, and its latency",
       60s,
       667,
       {{"hst", measure_feed}}},
      {"history_check", "Time of the history check", 3s, 2000, {{"hst", measure_history_check}}},
  };
}

std::vector<BenchmarkCase> list_cpu_cases() {
  using namespace std::chrono_literals;
  return {
      {"order_profile",
       "CPU per order of three copies and the kernel, at 5 orders/s per connection",
       20s,
       667,
       {{"hst", measure_order_profile}}},
      {"order_latency", "Median latency of one colocated terminal", 5s, 1, {{"hst", measure_order_latency}}},
      {"order_capacity",
       "Highest rate of three copies on one core, with resumable connections",
       20s,
       10'000,
       {{"hst", measure_order_capacity}}},
      {"idle_cpu",
       "CPU of a node without terminals, among 1,000 nodes and among 64",
       20s,
       1000,
       {{"hst", std::bind_front(measure_idle_cpu, std::nullopt)},
        {"hst_64_nodes", std::bind_front(measure_idle_cpu, 64)}}},
  };
}

}  // namespace

std::vector<BenchmarkCase> list_cases() {
  using namespace std::chrono_literals;
  using enum Implementation;
  const std::vector transports{kHst, kRawUdp, kTcpExportedKeys, kTcpTls, kEnet, kQuic};
  const std::vector handoff_methods{kHst, kTcpPipelined, kTcpTlsReconnect, kTcpTlsMakeBeforeBreak};
  auto handoff_cpu = bind_implementations(measure_handoff_cpu, {kHst, kTcpPipelined, kTcpTlsReconnect});
  handoff_cpu.push_back({"tcp_repair", measure_tcp_repair});
  auto order_rate = bind_implementations(measure_order_rate, transports);
  order_rate.insert(order_rate.begin() + 1, {"hst_xdp", measure_xdp_order_rate});
  auto order_rate_log = add_one_copy_variant(bind_implementations(measure_order_rate_log, transports),
                                             {"hst", "tcp_exported_keys"});
  order_rate_log.push_back({"hst_owner_core", measure_owner_order_rate});
  // Only the cost of three copies depends on the terminals' RTT.
  auto order_cpu =
      add_one_copy_variant(bind_implementations(measure_order_cpu, transports), {"hst", "tcp_exported_keys"});
  order_cpu.front().name = "hst_colocated";
  order_cpu.insert(order_cpu.begin(), {"hst", std::bind_front(measure_order_cpu_at, kClientRtt, kHst)});
  std::vector<BenchmarkCase> cases{
      {"handoff_delay", "p99 delay that a handoff adds to an order, at 30 ms RTT", 14s, 1334,
       add_one_copy_variant(bind_implementations(measure_handoff_delay, handoff_methods),
                            {"hst", "tcp_pipelined"})},
      make_loss_case("0", "through the packet relay, without loss", {}),
      make_loss_case("0_2", "at 0.2% loss on client links", {.client_loss = 0.002}),
      make_loss_case("1", "at 1%", {.client_loss = 0.01}),
      make_loss_case("bursts", "at 1% in outages of 1.5 ms", {.client_bursts = {1, 1500us, 99 * 1500us}}),
      make_loss_case("5", "at 5%", {.client_loss = 0.05}),
      make_loss_case("30", "at 30%", {.client_loss = 0.3}),
      make_loss_case("30_all", "at 30% on all links", {.client_loss = 0.3, .server_loss = 0.3}),
      {"handoff_floor",
       "The same at every RTT, against no-op requests",
       3600ms,
       334,
       {{"hst", std::bind_front(measure_handoff_floor, false)},
        {"no_op", std::bind_front(measure_handoff_floor, true)},
        {"floor", measure_stall_floor}}},
      {"background_latency", "p99 excess latency of unmoved connections during a drain", 8s, 1334,
       add_one_copy_variant({{"hst", std::bind_front(measure_background_latency, true)},
                             {"no_handoffs", std::bind_front(measure_background_latency, false)}})},
      {"failover_delay",
       "p99 delay after a gateway at 80% load is killed or paused",
       4s,
       667,
       {{"hst", std::bind_front(measure_failover_delay, std::nullopt)},
        {"hst_venue_load", std::bind_front(measure_failover_delay, kVenueGatewayRate)}}},
      {"slow_disk",
       "p99 excess latency while one gateway's syncs take 1 s",
       8s,
       2000,
       {{"hst", std::bind_front(measure_slow_disk, true)},
        {"no_fault", std::bind_front(measure_slow_disk, false)}}},
      {"handoff_duration", "p99 duration at 2,000 handoffs/s and 30% loss", 3s, 6000,
       add_one_copy_variant({{"hst", measure_handoff_duration}})},
      {"drain", "Time to drain 30 of 60 gateways at 30% loss", 20s, 20'000,
       add_one_copy_variant({{"hst", measure_drain}})},
      {"overload", "Share of the peak goodput at 1, 2 and 4 times the capacity", 2s, 4000,
       add_one_copy_variant(bind_implementations(measure_overload, {kHst, kTcpExportedKeys}))},
      {"tcp_fairness",
       "Largest throughput ratio of a bulk connection and TCP in one queue",
       30s,
       1,
       {{"cubic", std::bind_front(measure_tcp_fairness, "cubic")},
        {"bbr", std::bind_front(measure_tcp_fairness, "bbr")}}},
      {"order_rate", "Highest rate of one core with p99 under 5 ms", 10s, 10'000, order_rate},
      {"order_rate_skewed", "The same with skewed rates", 10s, 10'000,
       bind_implementations(measure_order_rate_skewed, transports)},
      {"order_rate_log", "The same with the delivery log", 10s, 10'000, order_rate_log},
      {"order_cpu", "CPU per order at 3,333 orders/s with the delivery log", 4s, 667, order_cpu},
      {"log_group",
       "Replicated writes per core, against Valkey and etcd",
       3s,
       1000,
       {{"hst", measure_log_group},
        {"valkey", std::bind_front(measure_external_store, start_valkey)},
        {"etcd", std::bind_front(measure_external_store, start_etcd)}}},
      {"handoff_cpu", "CPU per handoff, source and target", 3s, 2000, handoff_cpu},
      {"handoff_rate", "Handoffs per second of one source core", 500ms, 20'000,
       bind_implementations(measure_handoff_rate, {kHst, kRawUdp})},
      {"idle_memory", "Server memory per idle connection", 3s, 10'000,
       bind_implementations(measure_idle_memory, {kHst, kTcpExportedKeys, kTcpTls})},
      {"bulk", "Throughput of one connection", 8s, 1,
       bind_implementations(measure_bulk, {kHst, kTcpExportedKeys, kTcpTls})},
      {"bulk_handoff", "Share of 1 Gbit/s delivered at 10 handoffs/s", 6s, 1,
       bind_implementations(measure_bulk_handoff, handoff_methods)},
      {"logon_rate",
       "Logons per second of one core, against bare TLS accepts",
       {},
       15'000,
       add_one_copy_variant(bind_implementations(measure_logon_rate, {kHst, kTcpTls}))},
      {"wire_overhead", "Bytes per datagram above the payload", 15s, 1,
       add_one_copy_variant({{"hst", measure_wire_overhead}})},
  };
  std::ranges::copy(list_load_control_cases(), std::inserter(cases, cases.begin()));
  for (const auto& more_cases : {list_cpu_cases(), list_command_cases()})
    std::ranges::copy(more_cases, std::back_inserter(cases));
  return cases;
}

}  // namespace hst::bench
