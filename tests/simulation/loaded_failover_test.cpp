// The benchmark `failover_delay` in virtual time, where every node and terminal has a core of its own.
#include <gtest/gtest.h>

#include <algorithm>

#include "sim/simulator/replica_checks.h"
#include "sim/venue/terminal_program.h"
#include "sim/venue/venue.h"
#include "support/logging.h"
#include "tests/simulation/testbed.h"

namespace hst::sim {
namespace {

// One admission node, and two gateways of which only the first has terminals.
class LoadedGateway {
 public:
  LoadedGateway() {
    set_log_level(LogLevel::kOff);
    DirectoryState directory = venue_.get_directory();
    directory.members.back().weight = 1e-9;
    venue_.set_directory(directory);
    simulation_.run_for(1s);
    wait_for_repair(simulation_);
    for (std::size_t index = 0; index < traders_.size(); ++index) {
      traders_[index].host = &venue_.add_terminal_host({}, {.delay = kRtt / 2});
      venue_.start_terminal(*traders_[index].host,
                            {.account = std::to_string(index), .failover_timeout = 100ms});
      simulation_.run_for(1ms);
    }
    simulation_.run_for(1s);
  }

  Host& get_owner() { return simulation_.get_host(1); }

  // At 80% of the owner's capacity. 5% of the terminals send 90% of the orders.
  void run_orders(Duration duration) {
    Random& random = simulation_.get_scheduler().get_random();
    const Duration interval = (kCosts.read + kCosts.datagram + kCosts.transmit + kCosts.order) * 5 / 4;
    for (auto count = duration / interval; count > 0; --count) {
      Trader& trader = traders_[random.draw_bool(0.9) ? random.draw_log_uniform(2, traders_.size() / 20)
                                                      : random.draw_index(traders_.size())];
      trader.order_times.push_back(simulation_.get_time());
      Host& host = *trader.host;
      host.schedule_task({}, [&host] { host.get_program<TerminalProgram>().draw_terminal().add_order(); });
      simulation_.run_for(interval);
      if (count % (1ms / interval) == 0) record_delays();
    }
  }

  // Of each terminal's largest excess latency.
  Duration compute_p99_delay() const {
    std::vector<Duration> delays(traders_.size());
    std::ranges::transform(traders_, delays.begin(), &Trader::max_delay);
    std::ranges::sort(delays);
    return delays[delays.size() * 99 / 100];
  }

 private:
  struct Trader {
    Host* host = nullptr;
    std::vector<TimePoint> order_times;
    Duration max_delay{};
  };

  // A node's three workers share its handshakes. Here its loop has a third of their cost.
  static constexpr CpuCosts kCosts{
      .step = 5us, .read = 2us, .datagram = 8us, .transmit = 8us, .handshake = 170us, .order = 3us};

  void record_delays() {
    for (std::size_t index = 0; index < traders_.size(); ++index) {
      Trader& trader = traders_[index];
      const std::uint64_t reply_count = history_.terminals[index].reply_count;
      if (reply_count == trader.order_times.size()) continue;
      trader.max_delay =
          std::max(trader.max_delay, simulation_.get_time() - trader.order_times[reply_count] - kRtt);
    }
  }

  Simulation simulation_{/*seed=*/1, std::getenv("HST_SIM_TRACE") != nullptr};
  FaultInjector faults_{simulation_, /*is_replicated=*/false};
  Coverage coverage_;
  VenueHistory history_{
      .faults = faults_, .coverage = coverage_, .is_replicated = true, .has_server_crashed = true};
  Venue venue_{simulation_, history_,
               std::vector(3, HostConfig{.store = StoreKind::kReplicated,
                                         .queues_datagrams = true,
                                         .cpu_costs = kCosts,
                                         .socket_capacity = 8192,
                                         .log = {.segment_size = 1 << 20}})};
  std::vector<Trader> traders_{667};
};

TEST(LoadedFailoverTest, TerminalsOfABusyGatewayTradeAgainWithinAQuarterOfASecond) {
  for (const bool is_paused : {false, true}) {
    LoadedGateway gateway;
    gateway.run_orders(300ms);
    if (is_paused) {
      gateway.get_owner().pause_process(10s);
    } else {
      gateway.get_owner().kill_process();
    }
    gateway.run_orders(1s);
    const Duration delay = gateway.compute_p99_delay();
    fmt::print("is_paused={}: p99 failover delay {} ms\n", is_paused, delay / 1ms);
    EXPECT_GT(delay, 100ms);
    EXPECT_LE(delay, 250ms);
  }
}

}  // namespace
}  // namespace hst::sim
