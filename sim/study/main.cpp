// Measures handoffs in virtual time on clean, lossy and queue-limited networks. The results are deterministic
// and exclude CPU time, so two builds show what a protocol change gains and costs by itself.
#include <regex>

#include "sim/simulator/measurement.h"
#include "sim/simulator/order_schedule.h"
#include "sim/simulator/simulation.h"
#include "sim/simulator/violation.h"

namespace hst::sim {
namespace {

struct NetworkCase {
  const char* name;
  LinkConditions access_link;
  // Both apply to the servers of the order study.
  StoreKind store = StoreKind::kLocal;
  CpuCosts cpu_costs{};
};

// Ten times a real gateway's costs, so that one busy connection loads it as ten do.
constexpr CpuCosts kSlowCpu{.step = 200us, .read = 20us, .datagram = 100us, .transmit = 150us};
constexpr CpuCosts kSharedCpu{.max_core_wait = 12ms};

// One connection that moves back and forth between two servers.
class Study : public Simulation {
 public:
  Study(const LinkConditions& access_link, const Workload& workload, const HostConfig& config = {})
      : Simulation(/*seed=*/1),
        servers_{&add_server(config), &add_server(config), &add_server(config)},
        client_(add_client({}, access_link)),
        history_(open_connection(client_, *servers_[0], workload)) {
    get_network().get_server_link() = {.loss_probability = access_link.loss_probability,
                                       .bits_per_second = 10'000'000'000,
                                       .queue_size = 4 << 20};
    run_for(3s);
  }

  // Runs for `interval`, and until the attempt has settled. `observe` runs after each step.
  void run_handoff(Duration interval, const std::function<void()>& observe) {
    const TimePoint end_time = get_time() + interval;
    start_handoff(history_, *servers_[history_.get_ownerships().size() % 2]);
    const auto is_finished = [&] {
      observe();
      if (get_time() < end_time) return false;
      const HandoffAttempt& attempt = history_.get_attempts().back();
      return attempt.confirmation_time != kNever || attempt.source_outcome == HandoffOutcome::kAborted;
    };
    SIM_REQUIRE(run_until(is_finished, 60s), "the handoff did not settle");
  }

  // The time between two points of each committed attempt.
  std::vector<Duration> collect_durations(TimePoint HandoffAttempt::* begin,
                                          TimePoint HandoffAttempt::* end) const {
    std::vector<Duration> durations;
    for (const HandoffAttempt& attempt : history_.get_attempts()) {
      if (attempt.confirmation_time != kNever) durations.push_back(attempt.*end - attempt.*begin);
    }
    return durations;
  }

  const StreamHistory& get_stream(Side writer) const { return history_.get_stream(writer); }
  Duration get_connection_age() const { return get_time() - history_.get_start_time(); }
  double count_client_datagrams() {
    const EndpointStatistics& statistics = client_.get_endpoint().get_statistics();
    return static_cast<double>(statistics.datagrams_sent + statistics.datagrams_received);
  }
  double count_sent_datagrams() {
    std::uint64_t count = client_.get_endpoint().get_statistics().datagrams_sent;
    for (Host* server : servers_) count += server->get_endpoint().get_statistics().datagrams_sent;
    return static_cast<double>(count);
  }
  double count_client_bytes() {
    const EndpointStatistics& statistics = client_.get_endpoint().get_statistics();
    return static_cast<double>(statistics.bytes_sent + statistics.bytes_received);
  }

 private:
  std::array<Host*, 3> servers_;  // The third only keeps a copy of the logs.
  Host& client_;
  ConnectionHistory& history_;
};

std::string format_percentiles(const std::vector<Duration>& samples) {
  return fmt::format("{:7.1f} /{:7.1f}", 1e3 * to_seconds(compute_percentile(samples, 50)),
                     1e3 * to_seconds(compute_percentile(samples, 99)));
}

void study_orders(const NetworkCase& network, Duration order_interval) {
  constexpr int kHandoffCount = 200;
  constexpr double kIpAndUdpHeaderSize = 28;
  const Duration rtt = 2 * network.access_link.delay;
  const Duration handoff_interval = 5 * rtt + 120ms;
  const std::vector<ScheduledWrite> orders =
      draw_order_schedule(/*seed=*/1, order_interval, 3 * kHandoffCount * handoff_interval);
  HostConfig config{
      .store = network.store, .min_sync_delay = 300us, .cpu_costs = network.cpu_costs, .log = {}};
  Study study(network.access_link, make_order_workload(orders), config);
  const double earlier_bytes = study.count_client_bytes();
  const double earlier_datagrams = study.count_client_datagrams();
  const std::uint64_t start_offset = study.get_stream(Side::kClient).written_offset;
  auto order = std::ranges::upper_bound(orders, start_offset, {}, &ScheduledWrite::end_offset);
  std::vector<Duration> latencies;
  std::vector<Duration> delays;
  for (int index = 0; index < kHandoffCount; ++index) {
    Duration& delay = delays.emplace_back();
    study.run_handoff(handoff_interval, [&] {
      for (; order != orders.end() && order->end_offset <= study.get_stream(Side::kServer).consumed_offset;
           ++order)
        delay = std::max(delay, latencies.emplace_back(study.get_connection_age() - order->time - rtt));
    });
  }
  const double datagram_count = study.count_client_datagrams() - earlier_datagrams;
  const double wire_size = study.count_client_bytes() - earlier_bytes + kIpAndUdpHeaderSize * datagram_count;
  fmt::print("{:22}{:8}  {}  {}  {}{:12.2f}{:12.2f}\n", network.name, 1s / order_interval,
             format_percentiles(delays),
             format_percentiles(
                 study.collect_durations(&HandoffAttempt::start_time, &HandoffAttempt::confirmation_time)),
             format_percentiles(latencies), wire_size / 2 / (std::prev(order)->end_offset - start_offset),
             datagram_count / latencies.size());
}

// The connection sends an order for every twenty handoffs, which keeps its loss estimate current.
void study_handoff_cost(const NetworkCase& network) {
  constexpr int kHandoffCount = 3000;
  const Duration interval = 10 * network.access_link.delay + 100ms;
  Study study(network.access_link, make_order_workload(1'000'000'000, 20 * interval));
  const double earlier_datagrams = study.count_sent_datagrams();
  const double earlier_client_datagrams = study.count_client_datagrams();
  for (int index = 0; index < kHandoffCount; ++index) study.run_handoff(interval, [] {});
  fmt::print("{:22}  {}{:12.1f}{:12.1f}\n", network.name,
             format_percentiles(
                 study.collect_durations(&HandoffAttempt::start_time, &HandoffAttempt::confirmation_time)),
             (study.count_sent_datagrams() - earlier_datagrams) / kHandoffCount,
             (study.count_client_datagrams() - earlier_client_datagrams) / kHandoffCount);
}

void run_handoff_studies() {
  fmt::print("Datagrams per handoff; duration in ms as p50 / p99\n{:22}{:>18}{:>12}{:>12}\n", "network",
             "duration", "all sent", "at client");
  for (const NetworkCase& network : {NetworkCase{"clean, 30 ms", {.delay = 15ms}},
                                     {"clean, 230 ms", {.delay = 115ms}},
                                     {"30% loss, 10 ms", {.delay = 5ms, .loss_probability = 0.3}},
                                     {"30% loss, 30 ms", {.delay = 15ms, .loss_probability = 0.3}},
                                     {"30% loss, 230 ms", {.delay = 115ms, .loss_probability = 0.3}}}) {
    study_handoff_cost(network);
  }
}

void study_bulk(const NetworkCase& network, Side writer) {
  constexpr double kOfferedBytesPerSecond = 125e6;
  Workload workload{.client = {.end_time = kNever}, .server = {.end_time = kNever}};
  (writer == Side::kClient ? workload.client : workload.server) = {
      .total_size = 1ULL << 40, .write_size = 125'000, .write_interval = 1ms};
  Study study(network.access_link, workload);
  const TimePoint start_time = study.get_time();
  const double earlier_bytes = study.count_client_bytes();
  const std::uint64_t start_offset = study.get_stream(writer).consumed_offset;
  for (int index = 0; index < 30; ++index) study.run_handoff(100ms, [] {});
  const double size = study.get_stream(writer).consumed_offset - start_offset;
  fmt::print("{:22}{:>8}{:12.3f}{:12.2f}  {}\n", network.name, to_string(writer),
             size / kOfferedBytesPerSecond / to_seconds(study.get_time() - start_time),
             (study.count_client_bytes() - earlier_bytes) / size,
             format_percentiles(
                 study.collect_durations(&HandoffAttempt::freeze_time, &HandoffAttempt::activation_time)));
}

void run_studies(bool includes_orders, bool includes_bulk, const std::regex& filter) {
  const auto is_selected = [&](const std::string& name) { return std::regex_search(name, filter); };
  const NetworkCase clean{"clean, 30 ms", {.delay = 15ms}};
  const NetworkCase lossy{"30% loss, 30 ms", {.delay = 15ms, .loss_probability = 0.3}};
  fmt::print("Orders; times in ms as p50 / p99\n{:22}{:>8}{:>18}{:>18}{:>18}{:>12}{:>12}\n", "network",
             "orders/s", "handoff delay", "duration", "excess latency", "wire/byte", "datagrams");
  for (const NetworkCase& network :
       {clean,
        {"clean, 230 ms", {.delay = 115ms}},
        {"0.2% loss, 30 ms", {.delay = 15ms, .loss_probability = 0.002}},
        {"1% loss, 5 ms", {.delay = 2500us, .loss_probability = 0.01}},
        {"1% loss, 30 ms", {.delay = 15ms, .loss_probability = 0.01}},
        {"1% loss, 230 ms", {.delay = 115ms, .loss_probability = 0.01}},
        {"1% in bursts, 30 ms", {.delay = 15ms, .loss_probability = 0.01, .mean_burst_length = 3}},
        {"5% loss, 30 ms", {.delay = 15ms, .loss_probability = 0.05}},
        {"30% loss, 5 ms", {.delay = 2500us, .loss_probability = 0.3}},
        lossy,
        {"1% loss, 3 copies", {.delay = 15ms, .loss_probability = 0.01}, StoreKind::kReplicated},
        {"30% loss, 3 copies", lossy.access_link, StoreKind::kReplicated},
        {"1% loss, slow CPU", {.delay = 15ms, .loss_probability = 0.01}, StoreKind::kLocal, kSlowCpu},
        {"30% loss, slow CPU", lossy.access_link, StoreKind::kLocal, kSlowCpu},
        {"1% loss, shared CPU", {.delay = 15ms, .loss_probability = 0.01}, StoreKind::kLocal, kSharedCpu},
        {"30% loss, shared CPU", lossy.access_link, StoreKind::kLocal, kSharedCpu},
        {"30% loss, 230 ms", {.delay = 115ms, .loss_probability = 0.3}},
        {"4 Mbit/s, 8 kB queue", {.delay = 15ms, .bits_per_second = 4'000'000, .queue_size = 8000}},
        {"5 Mbit/s, 20 kB, 5%",
         {.delay = 15ms, .loss_probability = 0.05, .bits_per_second = 5'000'000, .queue_size = 20'000}}}) {
    for (const Duration interval : {500us, 20'000us, 1'000'000us}) {
      if (includes_orders && is_selected(fmt::format("{} {}/s", network.name, 1s / interval)))
        study_orders(network, interval);
    }
  }
  fmt::print("\n1 Gbit/s offered, up to 10 handoffs/s\n{:22}{:>8}{:>12}{:>12}{:>18}\n", "network", "writer",
             "Gbit/s", "wire/byte", "stall");
  for (const NetworkCase& network :
       {clean,
        lossy,
        {"0.5 Gbit/s, 1 MB queue",
         {.delay = 15ms, .bits_per_second = 500'000'000, .queue_size = 1'000'000}}}) {
    for (const Side writer : {Side::kClient, Side::kServer}) {
      if (includes_bulk) study_bulk(network, writer);
    }
  }
}

}  // namespace
}  // namespace hst::sim

// Usage: hst_study [orders [REGEX]|bulk|handoffs]
// REGEX selects rows by names such as "1% loss, 30 ms 2000/s".
int main(int argument_count, char** arguments) {
  const std::string_view selection = argument_count > 1 ? arguments[1] : "";
  if (selection.empty() || selection == "handoffs") hst::sim::run_handoff_studies();
  if (selection != "handoffs")
    hst::sim::run_studies(selection != "bulk", selection != "orders",
                          std::regex{argument_count > 2 ? arguments[2] : ""});
}
