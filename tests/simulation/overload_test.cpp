// Real Servers whose work costs virtual CPU time. The terminals' checker rejects any failure or failover.
#include <gtest/gtest.h>

#include "sim/simulator/replica_checks.h"
#include "sim/venue/venue.h"
#include "support/logging.h"

namespace hst::sim {
namespace {

struct OverloadConfig {
  bool queues_datagrams = true;
  int cpu_slowdown = 1;  // Relative to the roofline in journal/order-path.md.
  Duration order_cpu_time = 1us;
  std::optional<Duration> failover_timeout;
  std::size_t gateway_count = 2;
  Duration max_core_wait{};
};

// One admission node, and gateways of which the last has no terminals.
class OverloadedVenue {
 public:
  explicit OverloadedVenue(const OverloadConfig& config) : config_(config) {
    set_log_level(LogLevel::kOff);
    DirectoryState directory = venue_.get_directory();
    directory.members.back().weight = 1e-9;
    venue_.set_directory(directory);
    simulation_.get_observers().on_transition = [this](HostIndex, const TraceRecord& record) {
      if (record.machine == "source" && record.to_state == "aborted") ++abort_count_;
    };
    simulation_.run_for(1s);
    wait_for_repair(simulation_);
    for (Host*& host : terminal_hosts_)
      host = &venue_.add_terminal_host({.queues_datagrams = false, .socket_capacity = SIZE_MAX},
                                       {.delay = kClientRtt / 2});
  }

  // Returns the completed logons per second.
  double run_logons(int logon_rate, Duration duration) {
    const std::size_t earlier_count = count_connected_terminals();
    for (auto count = logon_rate * duration / 1s; count > 0; --count) {
      start_terminal();
      simulation_.run_for(Duration{1s} / logon_rate);
    }
    return report_phase("logons", logon_rate,
                        (count_connected_terminals() - earlier_count) / to_seconds(duration));
  }

  void connect_terminals(int terminal_count) {
    for (int index = 0; index < terminal_count; ++index) {
      start_terminal();
      simulation_.run_for(config_.cpu_slowdown * 1ms);
    }
    simulation_.run_for(1s);
  }

  // Returns the replies per second.
  double run_orders(int order_rate, Duration duration) {
    const std::uint64_t earlier_count = sum_terminals(&TerminalHistory::reply_count);
    for (auto count = order_rate * duration / 1s; count > 0; --count) {
      Host& host = *terminal_hosts_[count % terminal_hosts_.size()];
      host.schedule_task({}, [&host] { host.get_program<TerminalProgram>().draw_terminal().add_order(); });
      simulation_.run_for(Duration{1s} / order_rate);
    }
    return report_phase(
        "orders", order_rate,
        (sum_terminals(&TerminalHistory::reply_count) - earlier_count) / to_seconds(duration));
  }

  void pause_gateway(Duration duration) { simulation_.get_host(1).pause_process(duration); }
  // Acts like a CPU quota on a busy process: it runs for only `run_time` in each `period`.
  void throttle_gateway(Duration run_time, Duration period, Duration duration) {
    for (Duration delay = run_time; delay < duration; delay += period)
      simulation_.get_scheduler().schedule_after(delay, [=, this] { pause_gateway(period - run_time); });
  }
  // Returns the number of sessions that remain on them after `duration`.
  std::size_t drain_half_of_gateways(Duration duration) {
    DirectoryState directory = venue_.get_directory();
    for (std::size_t index = 1; index <= config_.gateway_count / 2; ++index)
      directory.drain_marks.insert(directory.members[index].name);
    venue_.set_directory(directory);
    simulation_.run_for(duration);
    std::size_t count = 0;
    for (std::size_t index = 1; index <= config_.gateway_count / 2; ++index) count += count_sessions(index);
    return count;
  }
  // Returns the sessions that are not on their account's gateway after `duration`.
  std::string end_overload(Duration duration) {
    for (Host* server : simulation_.get_servers()) server->set_cpu_costs({});
    simulation_.run_for(duration);
    return venue_.describe_misplaced_sessions([](const SessionHistory&) { return true; });
  }
  void end_node_overload(std::size_t node_index) { simulation_.get_host(node_index).set_cpu_costs({}); }
  std::size_t count_sessions(std::size_t node_index) {
    return simulation_.get_host(node_index).get_program<ServerProgram>().get_server().get_connection_count();
  }
  std::uint64_t count_refused_handshakes() {
    Server& server = simulation_.get_host(0).get_program<ServerProgram>().get_server();
    return server.get_endpoint().get_statistics().get_drop_count(DropReason::kOverload);
  }
  std::uint64_t count_datagrams() { return simulation_.get_network().get_statistics().datagram_count; }
  std::size_t get_abort_count() const { return abort_count_; }
  // Elections and replaced members.
  std::uint64_t count_group_changes() {
    std::uint64_t count = 0;
    for (const Host* server : simulation_.get_servers()) {
      const ReplicationStatus status = server->get_process().get_log().replicated->get_status();
      count += status.election_count + status.member_change_count;
    }
    return count;
  }
  std::uint64_t count_waiting_logons() const {
    return history_.terminals.size() - count_connected_terminals();
  }
  std::uint64_t count_waiting_orders() const {
    return sum_terminals(&TerminalHistory::order_count) - sum_terminals(&TerminalHistory::reply_count);
  }

 private:
  static constexpr Duration kClientRtt = 10ms;

  HostConfig make_node_config() const {
    const Duration unit = config_.cpu_slowdown * 1us;
    return {.store = StoreKind::kReplicated,
            .queues_datagrams = config_.queues_datagrams,
            .cpu_costs = {.step = 5 * unit,
                          .read = unit,
                          .datagram = 5 * unit,
                          .transmit = 5 * unit,
                          .handshake = 500 * unit,
                          .order = config_.order_cpu_time,
                          .max_core_wait = config_.max_core_wait},
            .socket_capacity = 8192,
            .log = {.segment_size = 1 << 20}};
  }

  void start_terminal() {
    const std::size_t index = history_.terminals.size();
    venue_.start_terminal(
        *terminal_hosts_[index % terminal_hosts_.size()],
        {.account = fmt::format("account{}", index), .failover_timeout = config_.failover_timeout});
  }

  std::size_t count_connected_terminals() const {
    return std::ranges::count(history_.terminals, true, &TerminalHistory::is_connected);
  }

  std::uint64_t sum_terminals(std::uint64_t TerminalHistory::* counter) const {
    std::uint64_t sum = 0;
    for (const TerminalHistory& terminal : history_.terminals) sum += terminal.*counter;
    return sum;
  }

  double report_phase(std::string_view unit, int offered_rate, double goodput) const {
    fmt::print("queues_datagrams={}: {:.0f} of {} {}/s; {} are waiting\n", config_.queues_datagrams, goodput,
               offered_rate, unit, count_waiting_logons() + count_waiting_orders());
    return goodput;
  }

  OverloadConfig config_;
  std::size_t abort_count_ = 0;  // Of handoff attempts.
  Simulation simulation_{/*seed=*/1, std::getenv("HST_SIM_TRACE") != nullptr};
  FaultInjector faults_{simulation_, /*is_replicated=*/false};
  Coverage coverage_;
  // Without overload control, any failure is tolerated.
  VenueHistory history_{.faults = faults_,
                        .coverage = coverage_,
                        .is_replicated = true,
                        .has_shutdown = !config_.queues_datagrams};
  Venue venue_{simulation_, history_, std::vector(1 + config_.gateway_count, make_node_config())};
  std::array<Host*, 4> terminal_hosts_{};
};

// A logon costs a handshake and about 20 datagrams. An order costs a read, a datagram and a transmit.
constexpr int kLogonCapacity = 1650;
constexpr int kOrderCapacity = 80'000;

TEST(OverloadTest, LogonsCollapseOnlyWithoutTheIngressQueue) {
  constexpr int kCapacity = kLogonCapacity / 2;
  for (const bool queues_datagrams : {false, true}) {
    OverloadedVenue venue({.queues_datagrams = queues_datagrams, .cpu_slowdown = 2});
    venue.run_logons(kCapacity * 12 / 10, 8s);
    const double goodput = venue.run_logons(kCapacity * 8 / 10, 2s);
    if (!queues_datagrams) {
      EXPECT_LT(goodput, 0.1 * kCapacity);
      continue;
    }
    EXPECT_GT(goodput, 0.9 * kCapacity);
    venue.run_logons(kCapacity * 8 / 10, 8s);
    EXPECT_LT(venue.count_waiting_logons(), 0.1 * kCapacity);
  }
}

TEST(OverloadTest, LogonsKeepTheirGoodputAtFourTimesTheCapacity) {
  OverloadedVenue venue({});
  venue.run_logons(4 * kLogonCapacity, 1s);
  EXPECT_GT(venue.run_logons(4 * kLogonCapacity, 1s), 0.9 * kLogonCapacity);
  venue.run_logons(kLogonCapacity / 10, 9s);
  EXPECT_LT(venue.count_waiting_logons(), 0.02 * kLogonCapacity);
}

TEST(OverloadTest, ADeferredLogonIsRefusedAboutOnce) {
  constexpr int kCapacity = kLogonCapacity / 2;
  OverloadedVenue venue({.cpu_slowdown = 2});
  venue.run_logons(2 * kCapacity, 2s);
  venue.run_logons(kCapacity / 10, 3s);
  EXPECT_LT(venue.count_waiting_logons(), 0.02 * kCapacity);
  const double refusals_per_logon = venue.count_refused_handshakes() / (4.3 * kCapacity);
  fmt::print("{:.2f} refusals per logon\n", refusals_per_logon);
  EXPECT_LT(refusals_per_logon, 1.2);
}

TEST(OverloadTest, OrdersRecoverAfterAPause) {
  constexpr int kOrderRate = kOrderCapacity / 2 * 65 / 100;
  OverloadedVenue venue({.cpu_slowdown = 2});
  venue.connect_terminals(4000);
  venue.run_orders(kOrderRate, 500ms);
  const std::uint64_t normal_count = venue.count_waiting_orders();
  venue.pause_gateway(300ms);
  // The spare 35% of the CPU serve the backlog in under 600 ms.
  venue.run_orders(kOrderRate, 300ms + 600ms + 1s);
  EXPECT_LT(venue.count_waiting_orders(), 2 * normal_count);
}

TEST(OverloadTest, OrdersAtFourTimesTheCapacityCauseNoFailover) {
  struct TestCase {
    const char* name;
    int cpu_slowdown;
    Duration order_cpu_time;
    int terminal_count;
  };
  const TestCase test_cases[] = {
      {"slow handlers", 1, 300us, 1000},
      {"slow handlers and few connections", 1, 300us, 4},
      {"a quarter of a core", 4, 4us, 4000},
      {"a tenth of a core", 10, 10us, 1000},
  };
  for (const TestCase& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    const int capacity = static_cast<int>(
        1s / (test_case.cpu_slowdown * Duration{1s} / kOrderCapacity + test_case.order_cpu_time));
    OverloadedVenue venue({.cpu_slowdown = test_case.cpu_slowdown,
                           .order_cpu_time = test_case.order_cpu_time,
                           .failover_timeout = 100ms});
    EXPECT_NO_THROW({
      venue.connect_terminals(test_case.terminal_count);
      venue.run_orders(capacity / 4, 500ms);
      venue.run_orders(4 * capacity, 1s);
      EXPECT_GT(venue.run_orders(4 * capacity, 1s), 0.9 * capacity);
      venue.run_orders(capacity / 4, 10s);
      EXPECT_LT(venue.count_waiting_orders(), capacity / 4.0 * to_seconds(25ms));
    });
    EXPECT_EQ(venue.count_group_changes(), 0U);
  }
}

// Their sockets overflow and drop the log's acknowledgements too, so the goodput falls.
TEST(OverloadTest, NodesThatCannotReadTheirSocketsCauseNoFailover) {
  for (const auto& [cpu_slowdown, terminal_count] : {std::pair(10, 4000), std::pair(20, 1000)}) {
    const int capacity = kOrderCapacity / cpu_slowdown;
    OverloadedVenue venue({.cpu_slowdown = cpu_slowdown, .failover_timeout = 100ms});
    venue.connect_terminals(terminal_count);
    venue.run_orders(4 * capacity, 2s);
    venue.run_orders(capacity / 10, 15s);
    EXPECT_LT(venue.count_waiting_orders(), capacity / 10.0 * to_seconds(25ms));
    EXPECT_EQ(venue.count_group_changes(), 0U);
  }
}

// The part of scenarios/wide_drain.toml that does not depend on the load test's own processes.
TEST(OverloadTest, NodesThatWaitForACoreNeitherRepeatNorAbortTheirWork) {
  constexpr int kTerminalCount = 400;
  constexpr int kOrderRate = 300;
  OverloadedVenue venue({.gateway_count = 40, .max_core_wait = 400ms});
  venue.run_logons(kTerminalCount / 40, 40s);
  venue.run_logons(1, 20s);
  EXPECT_LT(venue.count_waiting_logons(), 5U);
  const std::uint64_t earlier_count = venue.count_datagrams();
  venue.run_orders(kOrderRate, 10s);
  const double datagrams_per_order = (venue.count_datagrams() - earlier_count) / (10.0 * kOrderRate);
  EXPECT_EQ(venue.count_group_changes(), 0U);
  EXPECT_EQ(venue.drain_half_of_gateways(10s), 0U);
  EXPECT_NE(venue.end_overload(0s), "") << "the drain has opened a link to every placement";
  EXPECT_EQ(venue.end_overload(10s), "");
  fmt::print("{:.1f} datagrams per order, {} in all, {} aborts\n", datagrams_per_order,
             venue.count_datagrams(), venue.get_abort_count());
  EXPECT_LT(datagrams_per_order, 7);
  EXPECT_LT(venue.get_abort_count(), kTerminalCount / 100.0);
}

TEST(OverloadTest, SessionsDoNotConvergeWhileOtherNodesAreOverloaded) {
  OverloadedVenue venue({.gateway_count = 40, .max_core_wait = 400ms});
  venue.run_logons(10, 40s);
  ASSERT_EQ(venue.drain_half_of_gateways(20s), 0U);
  std::size_t fullest_index = 0;
  for (std::size_t index = 1; index <= 40; ++index) {
    if (venue.count_sessions(index) > venue.count_sessions(fullest_index)) fullest_index = index;
  }
  const std::size_t session_count = venue.count_sessions(fullest_index);
  venue.end_node_overload(fullest_index);
  venue.run_orders(100, 15s);
  EXPECT_EQ(venue.count_sessions(fullest_index), session_count);
  EXPECT_EQ(venue.end_overload(20s), "");
  EXPECT_LT(venue.count_sessions(fullest_index), session_count);
}

// Each logon needs a new link, and the links open more slowly than the logons arrive.
TEST(OverloadTest, LogonsThatWaitForLinksDeferFurtherOnes) {
  OverloadedVenue venue({.gateway_count = 80, .max_core_wait = 400ms});
  venue.end_node_overload(0);
  venue.run_logons(50, 4s);
  EXPECT_LT(venue.count_sessions(0), 100U);
  venue.end_overload(5s);
  EXPECT_EQ(venue.count_waiting_logons(), 0U);
}

TEST(OverloadTest, WaitingForACoreCausesNoFailover) {
  OverloadedVenue venue({.failover_timeout = 100ms, .max_core_wait = 200ms});
  venue.run_logons(20, 5s);
  venue.run_orders(1000, 20s);
  EXPECT_LT(venue.count_waiting_orders(), 2000U);
  EXPECT_EQ(venue.count_group_changes(), 0U);
}

TEST(OverloadTest, ACpuQuotaCausesNoFailover) {
  OverloadedVenue venue({.failover_timeout = 100ms});
  venue.connect_terminals(1000);
  venue.throttle_gateway(10ms, 100ms, 4s);
  venue.run_orders(4 * kOrderCapacity / 10, 2s);
  venue.run_orders(kOrderCapacity / 40, 4s);
  EXPECT_LT(venue.count_waiting_orders(), kOrderCapacity / 40.0 * to_seconds(25ms));
}

}  // namespace
}  // namespace hst::sim
