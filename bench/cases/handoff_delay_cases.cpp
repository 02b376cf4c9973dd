// What a handoff adds to the latency of its connection's orders.
#include <fmt/core.h>

#include "bench/cases/analysis.h"
#include "bench/cases/measurements.h"
#include "tests/support/network_namespace.h"

namespace hst::bench {
namespace {

using namespace std::chrono_literals;

constexpr Duration kWindowAfterCompletion = 100ms;
// Under loss, a congestion controller may carry less than the offered load, so that its backlog never ends.
// A handoff or an order that takes longer than this has an infinite delay.
constexpr Duration kLossTimeout = 5s;

ServerLayout make_layout(Implementation implementation, Duration rtt) {
  return {.implementation = implementation,
          .gateway_count = 2,
          .admission_count = 1,
          .is_log_enabled = true,
          .client_rtt = rtt};
}

Duration get_round_duration(Duration rtt) { return 5 * rtt + kWindowAfterCompletion + 20ms; }

// The source learns of completion half an RTT after the terminal. kNever if the handoff did not complete.
TimePoint find_completion_time(const TerminalTrace& trace, std::size_t handoff_index, Duration rtt) {
  return handoff_index < trace.handoff_times.size() ? trace.handoff_times[handoff_index] + rtt / 2 : kNever;
}

// The delay is infinite if the handoff or one of its orders did not complete.
void record_delay(const TerminalTrace& trace, TimePoint request_time, TimePoint completion_time, Duration rtt,
                  LatencyHistogram& delays) {
  if (completion_time == kNever) return delays.record_infinite();
  const TimePoint end_time = completion_time + kWindowAfterCompletion;
  const Duration latency = find_max_latency(trace.orders, request_time, end_time);
  if (latency >= kNever - end_time) return delays.record_infinite();
  if (latency > 0s) delays.record(latency - rtt);  // Otherwise no order was outstanding.
}

// Returns the indexes below `terminal_count` whose remainder by `gateway_count` is in [first, end).
std::vector<std::uint32_t> select_terminals(std::uint32_t terminal_count, std::uint32_t gateway_count,
                                            std::uint32_t first, std::uint32_t end) {
  std::vector<std::uint32_t> terminals;
  for (std::uint32_t index = 0; index < terminal_count; ++index) {
    if (index % gateway_count >= first && index % gateway_count < end) terminals.push_back(index);
  }
  return terminals;
}

// In each round, every busy terminal moves to the other gateway.
class HandoffRounds {
 public:
  HandoffRounds(const ServerLayout& layout, const RunOptions& options, bool is_no_op = false)
      : testbed_(layout, options), options_(options), rtt_(layout.client_rtt.value()), is_no_op_(is_no_op) {
    testbed_.spread_terminals(busy_count_ + options.connection_count, busy_count_);
  }

  Measurement measure_delay() {
    // One round in each direction opens the peers' links between the gateways. HST's open during the logons.
    run_rounds(2, start_load());
    testbed_.finish_load();
    request_times_.assign(busy_count_, {});

    run_rounds(get_round_count(), start_load());
    const LoadResult result = testbed_.finish_load();
    testbed_.verify_logs();
    return summarize_delays(result);
  }

  Measurement measure_delay_and_cost(const RelayLoss& loss) {
    // Gateway 1 opens its link to gateway 0 before the loss starts.
    testbed_.request_handoffs({busy_count_}, 1);
    testbed_.wait_for_handoffs();
    PacketRelay& relay = testbed_.get_packet_relay();
    relay.set_loss(loss);
    const std::uint64_t initial_wire_size = relay.get_client_wire_size();
    const Duration initial_cpu_time = testbed_.read_total_cpu_time();
    const TimePoint start_time = start_load() + options_.duration / 14;  // The senders measure the loss.
    run_rounds(get_round_count(), start_time, start_time + options_.duration, kLossTimeout);
    const LoadResult result = testbed_.finish_load(read_clock() + kLossTimeout);
    const Duration cpu_time = testbed_.read_total_cpu_time() - initial_cpu_time;
    const auto wire_size = static_cast<double>(relay.get_client_wire_size() - initial_wire_size);
    if (result.latency.get_percentile(1)) testbed_.verify_logs();

    Measurement measurement = summarize_delays(result);
    measurement.metrics.insert(
        measurement.metrics.end(),
        {{"wire_bytes", wire_size / static_cast<double>(result.payload_bytes), "x payload"},
         {"cpu_per_order", get_microseconds_each(cpu_time, result.latency.get_count()), "us"},
         {"p99_excess_latency", get_p99_ms(result.latency) - to_milliseconds(rtt_), "ms"}});
    return measurement;
  }

 private:
  // run_rounds() ends the load.
  TimePoint start_load() {
    const std::uint32_t count = options_.connection_count;
    Load load{.duration = 24h,
              .order_rates = compute_skewed_rates(count, kOrdinaryRate * count),
              .traced_terminal_count = busy_count_};
    load.order_rates.insert(load.order_rates.begin(), busy_count_, options_.busy_order_rate);
    return testbed_.start_load(load);
  }

  // Every RTT gets the same number of handoffs.
  int get_round_count() const { return std::max<int>(1, options_.duration / get_round_duration(kClientRtt)); }

  // Stops early after `end_time`, or after a round that exceeds `timeout`.
  void run_rounds(int round_count, TimePoint start_time, TimePoint end_time = kNever,
                  std::optional<Duration> timeout = {}) {
    TimePoint time = start_time;
    for (int round = 0; round < round_count && time < end_time; ++round) {
      time = std::max(time + get_round_duration(rtt_), read_clock());
      const std::size_t source = is_no_op_ ? 0 : round % 2;
      for (std::uint32_t terminal = 0; terminal < busy_count_; ++terminal) {
        testbed_.run_until(time + terminal * kWindowAfterCompletion / busy_count_);
        request_times_[terminal].push_back(read_clock());
        testbed_.request_handoffs({terminal}, source, is_no_op_ ? source : 1 - source);
      }
      if (timeout && !testbed_.wait_for_handoffs_until(read_clock() + *timeout)) break;
      testbed_.wait_for_handoffs();
    }
    testbed_.run_until(read_clock() + rtt_ + kWindowAfterCompletion);
    testbed_.set_rate_factor(0);
  }

  Measurement summarize_delays(const LoadResult& result) const {
    LatencyHistogram delays;
    for (const auto& [terminal, trace] : result.traces) {
      for (std::size_t round = 0; round < request_times_[terminal].size(); ++round) {
        const TimePoint request_time = request_times_[terminal][round];
        record_delay(trace, request_time, is_no_op_ ? request_time : find_completion_time(trace, round, rtt_),
                     rtt_, delays);
      }
    }
    return {{{"p99_delay", get_p99_ms(delays), "ms"},
             {"p50_delay", get_percentile_ms(delays, 0.5), "ms"},
             {"sample_count", static_cast<double>(delays.get_count()), "handoffs"}},
            is_generator_on_time(result)};
  }

  Testbed testbed_;
  RunOptions options_;
  Duration rtt_;
  bool is_no_op_;
  std::uint32_t busy_count_ = options_.busy_connection_count;
  std::vector<std::vector<TimePoint>> request_times_{busy_count_};
};

}  // namespace

Measurement measure_handoff_delay(Implementation implementation, const RunOptions& options) {
  return HandoffRounds(make_layout(implementation, options.client_rtt), options).measure_delay();
}

Measurement measure_lossy_handoff_delay(Implementation implementation, const std::string& tcp_algorithm,
                                        const RelayLoss& loss, const RunOptions& options) {
  if (!enter_network_namespace()) return {};
  ServerLayout layout = make_layout(implementation, options.client_rtt);
  layout.has_packet_relay = true;
  if (implementation == Implementation::kTcpPipelined)
    layout.prepare_cluster = [&](const ClusterConfig&) { PacketRelay::tune_tcp(tcp_algorithm); };
  return HandoffRounds(layout, options).measure_delay_and_cost(loss);
}

Measurement measure_relayed_venue(Implementation implementation, std::size_t transmission_count,
                                  const RunOptions& options) {
  constexpr std::uint32_t kGatewayCount = 5;
  constexpr std::uint32_t kDefaultTerminalCount = kGatewayCount * 667;
  if (!enter_network_namespace()) return {};
  ServerLayout layout = make_layout(implementation, options.client_rtt);
  layout.gateway_count = kGatewayCount;
  layout.has_packet_relay = true;
  if (implementation == Implementation::kTcpPipelined)
    layout.prepare_cluster = [](const ClusterConfig&) { PacketRelay::tune_tcp("bbr"); };
  const std::uint32_t terminal_count =
      options.connection_count > 1 ? options.connection_count : kDefaultTerminalCount;
  Testbed testbed(layout, options);
  testbed.connect_terminals(terminal_count);
  testbed.gather_terminals();
  // A peer's terminal can move only to the next gateway.
  for (std::uint32_t target = 1; target < kGatewayCount; ++target) {
    testbed.request_handoffs(select_terminals(terminal_count, kGatewayCount, target, kGatewayCount),
                             target - 1, target);
    testbed.wait_for_handoffs();
  }

  const TimePoint loss_time =
      2s +
      testbed.start_load({.duration = 7s,
                          .order_rates = compute_skewed_rates(terminal_count, kOrdinaryRate * terminal_count),
                          .traced_terminal_count = terminal_count});
  testbed.run_until(loss_time);
  testbed.get_packet_relay().set_loss(
      {.client_loss = 0.3, .server_loss = 0.3, .transmission_count = transmission_count});
  testbed.run_until(loss_time + 500ms);
  const std::vector<std::uint32_t> moved_terminals = select_terminals(terminal_count, kGatewayCount, 0, 1);
  const TimePoint request_time = read_clock();
  testbed.request_handoffs(moved_terminals, 0, 1);
  testbed.run_until(loss_time + 5s);
  testbed.get_packet_relay().set_loss({});
  LoadResult result = testbed.finish_load();
  testbed.verify_logs();

  LatencyHistogram busy_delays;
  LatencyHistogram quiet_delays;
  LatencyHistogram durations;
  for (const std::uint32_t terminal : moved_terminals) {
    const TerminalTrace& trace = result.traces[terminal];
    const TimePoint completion_time = find_completion_time(trace, 0, options.client_rtt);
    record_delay(trace, request_time, completion_time, options.client_rtt,
                 terminal < terminal_count / 20 ? busy_delays : quiet_delays);
    completion_time == kNever ? durations.record_infinite()
                              : durations.record(completion_time - request_time);
  }
  LatencyHistogram delays = busy_delays;
  delays.merge(quiet_delays);
  return {{{"p99_delay", get_p99_ms(delays), "ms"},
           {"p99_algorithmic", get_p99_ms(busy_delays), "ms"},
           {"p99_retail", get_p99_ms(quiet_delays), "ms"},
           {"p50_delay", get_percentile_ms(delays, 0.5), "ms"},
           {"sample_count", static_cast<double>(delays.get_count()), "samples"},
           {"p99_handoff_duration", get_p99_ms(durations), "ms"}},
          is_generator_on_time(result)};
}

Measurement measure_handoff_floor(bool is_no_op, const RunOptions& options) {
  Measurement total{{{"max_p99_delay", 0, "ms"}}};
  for (const Duration rtt : std::initializer_list<Duration>{200us, 5ms, 30ms, 230ms}) {
    const Measurement measurement =
        HandoffRounds(make_layout(Implementation::kHst, rtt), options, is_no_op).measure_delay();
    const double delay = measurement.metrics.front().value;
    if (total.metrics.size() == 1) total.metrics.push_back(measurement.metrics.back());
    total.metrics.push_back({fmt::format("p99_delay_at_{}ms", to_milliseconds(rtt)), delay, "ms"});
    total.metrics.front().value = std::max(total.metrics.front().value, delay);
    total.is_valid &= measurement.is_valid;
  }
  return total;
}

}  // namespace hst::bench
