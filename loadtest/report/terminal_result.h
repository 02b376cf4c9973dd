// What one terminal process measured. docs/reference/report.md defines the counters and distributions.
#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "loadtest/scenario/scenario.h"
#include "support/latency_histogram.h"

namespace hst::report {

struct ConnectionCounts {
  std::uint64_t established = 0;
  std::uint64_t rejected = 0;
  std::uint64_t failed = 0;
  std::uint64_t resumed = 0;  // Of the failed connections.
  std::uint64_t disconnected = 0;
  std::uint64_t final_offset_resolved = 0;
  std::uint64_t final_offset_unknown = 0;

  void merge(const ConnectionCounts& other);
};

struct OrderCounts {
  std::uint64_t sent = 0;
  std::uint64_t resent = 0;
  // Each sent order has exactly one of these outcomes.
  std::uint64_t answered = 0;
  std::uint64_t lost = 0;
  std::uint64_t in_doubt = 0;
  std::uint64_t saved_unanswered = 0;
  std::uint64_t undelivered = 0;

  void merge(const OrderCounts& other);
  std::uint64_t get_pending_count() const {
    return sent - answered - lost - in_doubt - saved_unanswered - undelivered;
  }
};

// Without a sample, `min` exceeds `max`.
struct SizeBounds {
  std::uint64_t min = UINT64_MAX;
  std::uint64_t max = 0;

  void merge(const SizeBounds& other);
};

struct ClassResult {
  ConnectionCounts connections;
  OrderCounts orders;
  std::uint64_t answered_during_run = 0;  // Between the start time and the end of the scenario's duration.
  std::uint64_t report_count = 0;
  std::uint64_t payload_bytes = 0;
  std::uint64_t committed_handoff_count = 0;  // Between gateways.
  SizeBounds outstanding_sizes;               // When a handoff between gateways began.
  LatencyHistogram logon_time;
  LatencyHistogram failover_delay;
  LatencyHistogram handoff_delay;
  LatencyHistogram admission_handoff_delay;
  LatencyHistogram background_latency;

  void merge(const ClassResult& other);
};

// One interval of the time series. An order's latency belongs to the interval of its scheduled time.
struct Interval {
  std::uint64_t sent = 0;
  std::uint64_t answered = 0;
  LatencyHistogram excess_latency;
  LatencyHistogram handoff_delay;  // Of the handoffs between gateways that began in the interval.

  // Both round up to three significant bits, which keeps the series of hundreds of processes small.
  // Duration::max() is infinite.
  void record_latency(Duration latency);
  void record_handoff_delay(Duration delay);
  void merge(const Interval& other);
};

// A part of the scenario's duration: see list_slice_times().
struct Slice {
  LatencyHistogram background_latency;  // By scheduled time.
  LatencyHistogram handoff_delay;       // Of the handoffs between gateways that began in the slice.

  // Rounds up to five significant bits. Duration::max() is infinite.
  void record_background_latency(Duration latency);
  void merge(const Slice& other);
};

// The failure of a terminal's owner. Times count from the start time, and are infinite if they never came.
struct Outage {
  std::string owner;
  double begin_s =
      0;  // When the oldest unanswered order's reply was due, or else when the failure was reported.
  double end_s = 0;     // When the terminal traded again.
  double delay_s = -1;  // Its sample of the failover delay. Negative if it has none.
};

// The failed connections with the same owner and reason in one second.
struct FailureKey {
  std::string owner;
  std::string reason;
  std::int64_t time_s = 0;  // Rounded down. Setup logons have -1 until the start time is known.

  auto operator<=>(const FailureKey&) const = default;
};

struct TerminalResult {
  std::uint64_t shard_index = 0;
  std::uint64_t shard_count = 1;
  std::uint64_t seed = 0;
  bool is_interrupted = false;  // The process was told to stop before the run ended.
  bool is_restarted = false;    // An earlier process of this shard and run was killed, and left no result.
  std::vector<ClassResult> classes;
  std::vector<Interval> intervals;
  LatencyHistogram generator_lag;
  std::uint64_t datagrams_sent = 0;
  std::uint64_t bytes_sent = 0;
  std::uint64_t stale_packets_rejected = 0;
  // The failed connections that no event of the scenario explains, by the name of their owner.
  std::map<std::string, std::uint64_t> unexplained_failure_counts;
  std::map<FailureKey, std::uint64_t> unexplained_failures;  // The same connections.
  std::vector<Slice> slices;
  std::vector<Outage> outages;

  void merge(const TerminalResult& other);
  ClassResult get_total() const;
};

// The time series divides the scenario's duration into this many intervals.
inline constexpr std::size_t kIntervalCount = 60;

// The begin of each Slice, and then the scenario's duration. Each event begins a slice.
std::vector<Duration> list_slice_times(const scenario::Scenario& scenario);

void write_terminal_result(const std::filesystem::path& path, const TerminalResult& result);
TerminalResult read_terminal_result(const std::filesystem::path& path);

}  // namespace hst::report
