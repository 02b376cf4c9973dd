// What one machine's runner measured at its nodes and proxies.
#pragma once

#include <filesystem>
#include <limits>
#include <map>
#include <string>
#include <vector>

#include "loadtest/report/host_sample.h"
#include "support/latency_histogram.h"

namespace hst::report {

// Each request is counted once, by its last outcome.
struct HandoffTotals {
  std::uint64_t committed = 0;
  std::uint64_t aborted = 0;
  std::uint64_t refused = 0;
  std::uint64_t unresolved = 0;
  std::uint64_t overlapped = 0;
  LatencyHistogram duration;

  std::uint64_t get_request_count() const { return committed + aborted + refused + unresolved; }
  void merge(const HandoffTotals& other);
};

struct ClassHandoffs {
  HandoffTotals admission;
  HandoffTotals gateway;

  void merge(const ClassHandoffs& other);
};

// One machine's part of one drain event.
struct DrainResult {
  std::uint64_t connection_count = 0;
  double duration_s = 0;
  bool is_complete = true;
  double log_copy_duration_s = 0;  // It follows `duration_s`.
};

struct ConnectionCountSample {
  double time_s = 0;  // Since the start time. The count holds until the next sample.
  std::uint64_t connection_count = 0;
};

// One gateway's part of one move, drain or undrain event. The report merges entries with the same two keys.
struct GatewayMoves {
  std::size_t event_index = 0;
  std::string gateway;
  HandoffTotals handoffs;
  double end_s = 0;         // Of the last handoff, since the start time.
  bool is_complete = true;  // False if a drain left connections on the gateway.
};

// The part of a machine's result that is not merged with others. Times in seconds count from the start time.
struct HostActivity {
  std::string name;
  std::int64_t start_unix_ns = 0;
  std::vector<std::size_t> terminal_shards;
  double logon_begin_s = 0;
  double logon_end_s = std::numeric_limits<double>::infinity();
  std::vector<HostSample> samples;
};

struct MachineResult {
  std::string scenario_name;
  std::uint64_t seed = 0;
  std::uint64_t machine_index = 0;
  std::uint64_t machine_count = 1;
  bool is_log_enabled = true;  // If false, the history is not compared with delivery logs.
  std::vector<std::string> node_names;
  std::vector<std::string> errors;  // Each fails the run, for example the unexpected exit of a node.
  // Nodes that crashed through a deliberate fault outside the scenario, such as a power cut.
  std::vector<std::string> crashed_nodes;

  std::map<std::string, ClassHandoffs> handoffs;  // By terminal class name.
  std::vector<DrainResult> drains;
  std::map<std::string, std::uint64_t> trace_counts;  // By report field below "traces.".
  std::map<std::string, std::vector<ConnectionCountSample>> connection_counts;  // By node name.

  double setup_duration_s = 0;  // From the start of the terminal processes until their last setup logon.
  double server_cpu_s = 0;
  std::uint64_t peak_rss_bytes = 0;  // Of the largest node.
  std::uint64_t stale_packets_rejected = 0;
  std::uint64_t frames_forwarded = 0;
  std::uint64_t account_update_count = 0;
  std::uint64_t stale_account_update_count = 0;  // The state lacked an earlier order of the session.
  std::uint64_t under_replicated_count = 0;  // After the scenario. Each node counts the logs that it holds.
  std::uint64_t wire_datagrams = 0;
  std::uint64_t wire_dropped = 0;
  std::uint64_t wire_bytes = 0;
  std::uint64_t wire_overload_drops = 0;  // Datagrams that a proxy was too slow to relay.
  std::vector<GatewayMoves> gateway_moves;
  HostActivity host;

  void merge(const MachineResult& other);
};

// Writes machine-INDEX.result, and a copy of the scenario file as scenario.toml.
void write_machine_result(const std::filesystem::path& output_directory,
                          const std::filesystem::path& scenario_path, MachineResult result);
MachineResult read_machine_result(const std::filesystem::path& path);

}  // namespace hst::report
