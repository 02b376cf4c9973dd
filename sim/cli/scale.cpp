#include "sim/cli/scale.h"

#include "sim/simulator/measurement.h"
#include "sim/simulator/simulation.h"
#include "sim/simulator/violation.h"

namespace hst::sim {
namespace {

constexpr std::int64_t kConnectionsPerClient = 1000;
constexpr Duration kClientRtt = 30ms;
constexpr Duration kPhaseDuration = 2s;
// One connection in 20 is busy, and these send 90% of the orders.
constexpr Duration kBusyOrderInterval = 11'111us;
constexpr Duration kQuietOrderInterval = 1900ms;
constexpr std::int64_t kConnectionsPerHandoff = 100;
// A probe is an additional connection that sends 2,000 orders/s and moves once.
constexpr std::int64_t kProbeCount = 200;
constexpr Duration kProbeOrderInterval = 500us;
constexpr Duration kProbeHandoffTime = 150ms;
constexpr std::uint64_t kProbeOrderCount = 700;

class ScaleRun {
 public:
  explicit ScaleRun(const ScaleConfig& config) : config_(config) {
    HostConfig server{.store = StoreKind::kLocal};
    server.log.retention_size = 8 * server.log.segment_size;
    for (std::int64_t index = 0; index < config.node_count; ++index) simulation_.add_server(server);
  }

  void open_connections() {
    Host* client = nullptr;
    for (std::int64_t index = 0; index < config_.connection_count; ++index) {
      if (index % kConnectionsPerClient == 0) client = &add_client();
      const Duration interval = index % 20 == 0 ? kBusyOrderInterval : kQuietOrderInterval;
      simulation_.open_connection(*client, draw_server(), make_order_workload(1 << 30, interval));
      simulation_.run_for(kPhaseDuration / config_.connection_count);
    }
    simulation_.run_for(10 * kClientRtt);
  }

  void measure_order_cost() {
    std::uint64_t order_count = 0;
    simulation_.get_observers().on_delivery = [&](const ConnectionHistory&, Side reader) {
      order_count += reader == Side::kClient;
    };
    const Duration initial_busy_time = sum_server_busy_time();
    simulation_.run_for(kPhaseDuration);
    simulation_.get_observers().on_delivery = nullptr;
    fmt::print("orders per virtual second:     {:.0f}\nserver time per order:         {:.1f} us\n",
               order_count / to_seconds(kPhaseDuration),
               1e6 * to_seconds(sum_server_busy_time() - initial_busy_time) / order_count);
  }

  void measure_handoff_delay() {
    std::vector<Duration> delays(kProbeCount);
    simulation_.get_observers().on_delivery = [&](const ConnectionHistory& history, Side reader) {
      const std::size_t probe_index = history.get_index() - config_.connection_count;
      if (reader == Side::kServer || probe_index >= delays.size() || history.get_attempts().empty()) return;
      const std::int64_t order_index = history.get_stream(Side::kServer).consumed_offset / kOrderSize - 1;
      const TimePoint scheduled_time = history.get_start_time() + order_index * kProbeOrderInterval;
      delays[probe_index] =
          std::max(delays[probe_index], simulation_.get_time() - scheduled_time - kClientRtt);
    };
    std::int64_t pending_count = kProbeCount;
    for (std::int64_t index = 0; index < config_.connection_count;
         index += kConnectionsPerHandoff + 1, ++pending_count) {
      schedule_handoff(simulation_.get_histories()[index], random_.draw_duration(kPhaseDuration));
    }
    for (std::int64_t index = 0; index < kProbeCount; ++index) {
      const Workload workload = make_order_workload(kProbeOrderCount, kProbeOrderInterval);
      Host& client = add_client();
      schedule_handoff(simulation_.open_connection(client, draw_server(), workload), kProbeHandoffTime);
      simulation_.run_for(kPhaseDuration / kProbeCount);
    }
    simulation_.run_for(500ms);
    simulation_.get_observers().on_delivery = nullptr;
    for (const ConnectionHistory& history : simulation_.get_histories())
      pending_count -= history.get_ownerships().size() == 2;
    SIM_REQUIRE(pending_count == 0, "progress: {} handoffs did not commit", pending_count);
    fmt::print("handoff delay, p50 and p99:    {:.2f} ms, {:.2f} ms\n",
               1e3 * to_seconds(compute_percentile(delays, 50)),
               1e3 * to_seconds(compute_percentile(delays, 99)));
  }

  // Destroys the servers' endpoints and counts the bytes that this frees.
  void measure_memory() {
    const std::int64_t initial_size = get_heap_size();
    for (HostIndex index = 0; index < config_.node_count; ++index)
      simulation_.get_host(index).get_program<Application>().get_monitor().destroy_endpoint();
    fmt::print("server memory per connection:  {} bytes\n",
               (initial_size - get_heap_size()) / config_.connection_count);
  }

 private:
  Host& add_client() { return simulation_.add_client({}, {.delay = kClientRtt / 2}); }
  Host& draw_server() { return simulation_.get_host(random_.draw_index(config_.node_count)); }

  void schedule_handoff(ConnectionHistory& history, Duration delay) {
    const HostIndex target =
        (history.get_first_server() + random_.draw_integer(1, config_.node_count - 1)) % config_.node_count;
    simulation_.get_scheduler().schedule_after(delay, [this, &history, target] {
      simulation_.start_handoff(history, simulation_.get_host(target));
    });
  }

  Duration sum_server_busy_time() {
    Duration sum{};
    for (HostIndex index = 0; index < config_.node_count; ++index)
      sum += simulation_.get_host(index).get_busy_time();
    return sum;
  }

  ScaleConfig config_;
  Simulation simulation_{1};
  Random& random_ = simulation_.get_scheduler().get_random();
};

}  // namespace

void measure_scale(const ScaleConfig& config) {
  ScaleRun run(config);
  run.open_connections();
  run.measure_order_cost();
  run.measure_handoff_delay();
  run.measure_memory();
}

}  // namespace hst::sim
