#include "sim/load/load_analysis.h"

#include <numeric>

#include "sim/simulator/measurement.h"

namespace hst::sim {
namespace {

using TerminalFilter = std::function<bool(const TerminalRecord&)>;

Duration get_excess_latency(const TerminalRecord& terminal, const OrderRecord& order) {
  return order.answer_time == kNever ? Duration::max()
                                     : order.answer_time - order.scheduled_time - terminal.rtt;
}

// The largest excess latency among the orders that are outstanding in `window`, if there is one.
std::optional<Duration> find_handoff_delay(const TerminalRecord& terminal, const HandoffWindow& window) {
  std::optional<Duration> delay;
  for (auto order =
           std::ranges::lower_bound(terminal.orders, window.begin_time, {}, &OrderRecord::answer_time);
       order != terminal.orders.end() && order->scheduled_time - HandoffWindow::kTail < window.end_time;
       ++order) {
    delay = std::max(delay.value_or(0s), get_excess_latency(terminal, *order));
  }
  return delay;
}

// Returns the mean and the maximum.
std::pair<double, double> compute_utilization(const LoadSample& begin, const LoadSample& end) {
  std::vector<double> shares;
  for (std::size_t index = 0; index < begin.cpu_times.size(); ++index)
    shares.push_back(100.0 * (end.cpu_times[index] - begin.cpu_times[index]) / (end.time - begin.time));
  return {std::reduce(shares.begin(), shares.end()) / static_cast<double>(shares.size()),
          std::ranges::max(shares)};
}

class Analysis {
 public:
  Analysis(const LoadConfig& config, const LoadRecord& record) : config_(config), record_(record) {}

  LoadResult compute_result() && {
    add_logons();
    for (const LoadPhase& phase : record_.phases) {
      add_orders(phase);
      add_handoff_delays(phase);
      add_moves(phase);
      add_counters(phase);
    }
    add_drain();
    add_recovery();
    add_failover_delays();
    add_timeline();
    result_.values["all failed terminals"] = static_cast<double>(record_.history.failure_count);
    result_.values["all unanswered orders"] = static_cast<double>(record_.history.unanswered_count);
    return std::move(result_);
  }

 private:
  static bool contains(const LoadPhase& phase, TimePoint time) {
    return time >= phase.begin.time && time < phase.end.time;
  }

  // Each logon has one handoff.
  void add_logons() {
    result_.traffic["0 logon"].handoff_count = terminals_.size();
    result_.traffic["0 logon"].packets = record_.logon_packets;
    for (const TerminalRecord& terminal : terminals_)
      result_.latencies["0 logon"].push_back(terminal.logon_duration);
  }

  void add_orders(const LoadPhase& phase) {
    std::uint64_t& order_count = result_.traffic[phase.name].order_count;
    double answer_count = 0;
    for (const TerminalRecord& terminal : terminals_) {
      std::vector<Duration>& latencies = result_.latencies[fmt::format(
          "{} excess_latency {}", phase.name, config_.classes[terminal.class_index].name)];
      for (const OrderRecord& order : terminal.orders) {
        answer_count += contains(phase, order.answer_time);
        if (!contains(phase, order.scheduled_time)) continue;
        ++order_count;
        latencies.push_back(get_excess_latency(terminal, order));
      }
    }
    result_.values[phase.name + " goodput %"] = 100 * answer_count / std::max(1.0, 1.0 * order_count);
  }

  // The next terminal of the same class that has no handoff in the run.
  const TerminalRecord* find_control(const TerminalRecord& terminal) const {
    for (std::size_t index = terminal.index + 1;
         index < terminals_.size() && terminals_[index].class_index == terminal.class_index; ++index) {
      if (terminals_[index].handoffs.empty()) return &terminals_[index];
    }
    return nullptr;
  }

  void add_handoff_delays(const LoadPhase& phase) {
    const auto add_delay = [&](std::string_view name, const TerminalRecord& terminal,
                               const HandoffWindow& window) {
      const std::optional<Duration> delay = find_handoff_delay(terminal, window);
      if (!delay) return;
      for (const std::string& group : {config_.classes[terminal.class_index].name, std::string("all")})
        result_.latencies[fmt::format("{} handoff_delay {}{}", phase.name, group, name)].push_back(*delay);
    };
    for (const TerminalRecord& terminal : terminals_) {
      for (const HandoffWindow& window : terminal.handoffs) {
        if (!contains(phase, window.begin_time + terminal.rtt)) continue;
        add_delay("", terminal, window);
        if (const TerminalRecord* control = find_control(terminal)) add_delay(" (control)", *control, window);
      }
    }
  }

  void add_moves(const LoadPhase& phase) {
    std::uint64_t& handoff_count = result_.traffic[phase.name].handoff_count;
    double unconfirmed_count = 0;
    double unmoved_count = 0;
    for (const MoveRecord& move : record_.history.moves) {
      if (!contains(phase, move.request_time)) continue;
      unmoved_count += !move.is_committed;
      if (!move.is_committed) continue;
      ++handoff_count;
      unconfirmed_count += !move.is_confirmed;
      result_.latencies[phase.name + " handoff_duration"].push_back(move.end_time - move.request_time);
    }
    if (handoff_count == 0 && unmoved_count == 0) return;
    result_.values[phase.name + " handoffs"] = static_cast<double>(handoff_count);
    result_.values[phase.name + " handoffs aborted"] =
        static_cast<double>(phase.end.aborted_count - phase.begin.aborted_count);
    result_.values[phase.name + " handoffs unconfirmed"] = unconfirmed_count;
    result_.values[phase.name + " moves failed"] = unmoved_count;
  }

  void add_counters(const LoadPhase& phase) {
    LoadResult::Traffic& traffic = result_.traffic[phase.name];
    traffic.packets = phase.packets;
    const auto set_value = [&](std::string_view name, double value) {
      result_.values[fmt::format("{} {}", phase.name, name)] = value;
    };
    const auto [mean_utilization, max_utilization] = compute_utilization(phase.begin, phase.end);
    set_value("gateway CPU %, mean", mean_utilization);
    set_value("gateway CPU %, busiest", max_utilization);
    set_value("datagrams per order",
              static_cast<double>(phase.end.datagram_count - phase.begin.datagram_count) /
                  std::max(1.0, 1.0 * traffic.order_count));
    set_value("socket drops",
              static_cast<double>(phase.end.socket_drop_count - phase.begin.socket_drop_count));
    set_value("failovers", static_cast<double>(phase.end.failover_count - phase.begin.failover_count));
  }

  // The cost of a handoff is what the gateways add, until the drain ends, to the rate just before it.
  void add_drain() {
    std::vector<Duration> times;
    for (const MoveRecord& move : record_.history.moves) {
      if (move.cause == MoveCause::kDrain && move.is_committed)
        times.push_back(move.end_time - record_.drain_time);
    }
    if (times.empty() || record_.drain_time == kNever) return;
    result_.values["drain s until 99% moved"] = to_seconds(compute_percentile(times, 99));
    result_.values["drain s until all moved"] = to_seconds(std::ranges::max(times));
    const auto begin = std::ranges::lower_bound(record_.samples, record_.drain_time, {}, &LoadSample::time);
    const auto end =
        std::min(std::ranges::lower_bound(record_.samples, record_.drain_time + std::ranges::max(times), {},
                                          &LoadSample::time),
                 record_.samples.end() - 1);
    const auto compute_cost = [&](auto get_count) {
      const double earlier_count = get_count(*begin) - get_count(*(begin - 1));
      return (get_count(*end) - get_count(*begin) - earlier_count * static_cast<double>(end - begin)) /
             static_cast<double>(times.size());
    };
    result_.values["drain datagrams per handoff"] =
        compute_cost([](const LoadSample& sample) { return static_cast<double>(sample.datagram_count); });
    result_.values["drain gateway CPU us per handoff"] = compute_cost([](const LoadSample& sample) {
      return 1e6 * to_seconds(std::reduce(sample.cpu_times.begin(), sample.cpu_times.end()));
    });
  }

  // The latencies of the orders that were scheduled in each sample interval.
  std::vector<std::vector<Duration>> group_latencies(const TerminalFilter& filter) const {
    std::vector<std::vector<Duration>> intervals(record_.samples.size() - 1);
    for (const TerminalRecord& terminal : terminals_) {
      if (!filter(terminal)) continue;
      for (const OrderRecord& order : terminal.orders) {
        const Duration time = order.scheduled_time - record_.samples.front().time;
        const auto index = static_cast<std::size_t>(time / LoadRecord::kSampleInterval);
        if (time >= 0s && index < intervals.size())
          intervals[index].push_back(get_excess_latency(terminal, order));
      }
    }
    return intervals;
  }

  // From `start_time` until the p99 latency stays within twice that of the steady phase, plus 5 ms.
  double compute_recovery_time(TimePoint start_time, const TerminalFilter& filter) const {
    const std::vector<std::vector<Duration>> intervals = group_latencies(filter);
    Duration normal_latency{};
    TimePoint recovery_time = start_time;
    for (std::size_t index = 0; index < intervals.size(); ++index) {
      if (intervals[index].empty()) continue;
      const Duration latency = compute_percentile(intervals[index], 99);
      if (contains(record_.phases.front(), record_.samples[index].time)) {
        normal_latency = std::max(normal_latency, latency);
      } else if ((latency - 5ms) / 2 > normal_latency) {
        recovery_time = std::max(recovery_time, record_.samples[index + 1].time);
      }
    }
    return to_seconds(recovery_time - start_time);
  }

  void add_recovery() {
    const LoadPhase& fault = record_.phases.end()[-2];
    result_.values["recovery s after the fault"] =
        compute_recovery_time(fault.end.time, [](const TerminalRecord&) { return true; });
    if (record_.was_on_slow_gateway.empty()) return;
    for (const bool is_slow : {true, false}) {
      result_
          .values[fmt::format("recovery s of {} terminals", is_slow ? "the slow gateway's" : "the other")] =
          compute_recovery_time(fault.begin.time, [&](const TerminalRecord& terminal) {
            return record_.was_on_slow_gateway[terminal.index] == is_slow;
          });
    }
  }

  // The first order that is unanswered at the failure, or follows it, waits longest.
  void add_failover_delays() {
    result_.values["all group changes"] = static_cast<double>(record_.samples.back().group_change_count) -
                                          static_cast<double>(record_.samples.front().group_change_count);
    for (const std::size_t index : record_.orphaned_terminals) {
      const TerminalRecord& terminal = terminals_[index];
      const auto order = std::ranges::lower_bound(terminal.orders, record_.kill_time + terminal.rtt, {},
                                                  &OrderRecord::answer_time);
      if (order == terminal.orders.end()) continue;
      for (const std::string& group : {config_.classes[terminal.class_index].name, std::string("all")})
        result_.latencies["failover_delay " + group].push_back(get_excess_latency(terminal, *order));
      const auto& [final_offset_time, resume_time] = terminal.failover;
      if (order->answer_time == kNever || resume_time == kNever) continue;
      result_.latencies["failover_step 1 final offset"].push_back(final_offset_time - order->scheduled_time);
      result_.latencies["failover_step 2 resume"].push_back(resume_time - final_offset_time);
      result_.latencies["failover_step 3 reply"].push_back(order->answer_time - resume_time);
    }
  }

  void add_timeline() {
    constexpr std::string_view kFormat =
        "{:>7.2f}{:>9}{:>9.1f}{:>9.1f}{:>11}{:>8.0f}{:>8.0f}{:>8}{:>10}{:>10}\n";
    result_.timeline =
        fmt::format("{:>7}{:>9}{:>9}{:>9}{:>11}{:>8}{:>8}{:>8}{:>10}{:>10}\n", "s", "orders", "p50 ms",
                    "p99 ms", "datagrams", "CPU %", "max", "drops", "failovers", "handoffs");
    std::vector<std::vector<Duration>> intervals =
        group_latencies([](const TerminalRecord&) { return true; });
    for (std::size_t index = 0; index < intervals.size(); ++index) {
      const LoadSample& begin = record_.samples[index];
      const LoadSample& end = record_.samples[index + 1];
      const std::size_t order_count = intervals[index].size();
      if (order_count == 0) intervals[index].emplace_back();
      const auto [mean_utilization, max_utilization] = compute_utilization(begin, end);
      result_.timeline += fmt::format(
          kFormat, to_seconds(begin.time - record_.phases.end()[-2].begin.time), order_count,
          to_milliseconds(compute_percentile(intervals[index], 50)),
          to_milliseconds(compute_percentile(intervals[index], 99)),
          end.datagram_count - begin.datagram_count, mean_utilization, max_utilization,
          end.socket_drop_count - begin.socket_drop_count, end.failover_count - begin.failover_count,
          std::ranges::count_if(record_.history.moves, [&](const MoveRecord& move) {
            return move.is_committed && move.end_time >= begin.time && move.end_time < end.time;
          }));
    }
  }

  const LoadConfig& config_;
  const LoadRecord& record_;
  const std::deque<TerminalRecord>& terminals_ = record_.history.terminals;
  LoadResult result_;
};

}  // namespace

LoadResult analyze_run(const LoadConfig& config, const LoadRecord& record) {
  return Analysis(config, record).compute_result();
}

}  // namespace hst::sim
