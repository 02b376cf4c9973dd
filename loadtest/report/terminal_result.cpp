#include "loadtest/report/terminal_result.h"

#include <bit>
#include <set>

#include "loadtest/history/result_file.h"

namespace hst::report {
namespace {

template <typename Element>
void merge_elements(std::vector<Element>& totals, const std::vector<Element>& elements) {
  totals.resize(std::max(totals.size(), elements.size()));
  for (std::size_t index = 0; index < elements.size(); ++index) totals[index].merge(elements[index]);
}

void record_rounded(LatencyHistogram& histogram, Duration latency, int bit_count = 3) {
  if (latency == Duration::max()) return histogram.record_infinite();
  const auto nanoseconds = static_cast<std::uint64_t>(std::max(latency, Duration{1 << bit_count}).count());
  histogram.record(Duration{nanoseconds | ((std::bit_floor(nanoseconds) >> (bit_count - 1)) - 1)});
}

}  // namespace

void ConnectionCounts::merge(const ConnectionCounts& other) {
  established += other.established;
  rejected += other.rejected;
  failed += other.failed;
  resumed += other.resumed;
  disconnected += other.disconnected;
  final_offset_resolved += other.final_offset_resolved;
  final_offset_unknown += other.final_offset_unknown;
}

void OrderCounts::merge(const OrderCounts& other) {
  sent += other.sent;
  resent += other.resent;
  answered += other.answered;
  lost += other.lost;
  in_doubt += other.in_doubt;
  saved_unanswered += other.saved_unanswered;
  undelivered += other.undelivered;
}

void SizeBounds::merge(const SizeBounds& other) {
  *this = {std::min(min, other.min), std::max(max, other.max)};
}

void ClassResult::merge(const ClassResult& other) {
  connections.merge(other.connections);
  orders.merge(other.orders);
  answered_during_run += other.answered_during_run;
  report_count += other.report_count;
  payload_bytes += other.payload_bytes;
  committed_handoff_count += other.committed_handoff_count;
  outstanding_sizes.merge(other.outstanding_sizes);
  logon_time.merge(other.logon_time);
  failover_delay.merge(other.failover_delay);
  handoff_delay.merge(other.handoff_delay);
  admission_handoff_delay.merge(other.admission_handoff_delay);
  background_latency.merge(other.background_latency);
}

void Interval::record_latency(Duration latency) { record_rounded(excess_latency, latency); }

void Interval::record_handoff_delay(Duration delay) { record_rounded(handoff_delay, delay); }

void Interval::merge(const Interval& other) {
  sent += other.sent;
  answered += other.answered;
  excess_latency.merge(other.excess_latency);
  handoff_delay.merge(other.handoff_delay);
}

void Slice::record_background_latency(Duration latency) { record_rounded(background_latency, latency, 5); }

void Slice::merge(const Slice& other) {
  background_latency.merge(other.background_latency);
  handoff_delay.merge(other.handoff_delay);
}

std::vector<Duration> list_slice_times(const scenario::Scenario& scenario) {
  constexpr int kMaxStepCount = 150;
  const Duration step = std::max<Duration>(std::chrono::milliseconds{250}, scenario.duration / kMaxStepCount);
  std::set<Duration> times{scenario.duration};
  for (Duration time{}; time < scenario.duration; time += step) times.insert(time);
  for (const scenario::Event& event : scenario.events) times.insert(std::min(event.at, scenario.duration));
  return {times.begin(), times.end()};
}

void TerminalResult::merge(const TerminalResult& other) {
  is_interrupted |= other.is_interrupted;
  is_restarted |= other.is_restarted;
  merge_elements(classes, other.classes);
  merge_elements(intervals, other.intervals);
  generator_lag.merge(other.generator_lag);
  datagrams_sent += other.datagrams_sent;
  bytes_sent += other.bytes_sent;
  stale_packets_rejected += other.stale_packets_rejected;
  for (const auto& [node, count] : other.unexplained_failure_counts)
    unexplained_failure_counts[node] += count;
  for (const auto& [key, count] : other.unexplained_failures) unexplained_failures[key] += count;
  merge_elements(slices, other.slices);
  outages.insert(outages.end(), other.outages.begin(), other.outages.end());
}

ClassResult TerminalResult::get_total() const {
  ClassResult total;
  for (const ClassResult& result : classes) total.merge(result);
  return total;
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ConnectionCounts, established, rejected, failed, resumed, disconnected,
                                   final_offset_resolved, final_offset_unknown)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(OrderCounts, sent, resent, answered, lost, in_doubt, saved_unanswered,
                                   undelivered)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SizeBounds, min, max)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClassResult, connections, orders, answered_during_run, report_count,
                                   payload_bytes, committed_handoff_count, outstanding_sizes, logon_time,
                                   failover_delay, handoff_delay, admission_handoff_delay, background_latency)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Interval, sent, answered, excess_latency, handoff_delay)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Slice, background_latency, handoff_delay)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Outage, owner, begin_s, end_s, delay_s)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FailureKey, owner, reason, time_s)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(TerminalResult, shard_index, shard_count, seed,
                                                is_interrupted, is_restarted, classes, intervals,
                                                generator_lag, datagrams_sent, bytes_sent,
                                                stale_packets_rejected, unexplained_failure_counts,
                                                unexplained_failures, slices, outages)

void write_terminal_result(const std::filesystem::path& path, const TerminalResult& result) {
  history::write_result_file(path, result);
}

TerminalResult read_terminal_result(const std::filesystem::path& path) {
  return history::read_result_file<TerminalResult>(path);
}

}  // namespace hst::report
