#include "loadtest/report/machine_result.h"

#include "loadtest/history/result_file.h"

namespace hst::report {

void HandoffTotals::merge(const HandoffTotals& other) {
  committed += other.committed;
  aborted += other.aborted;
  refused += other.refused;
  unresolved += other.unresolved;
  overlapped += other.overlapped;
  duration.merge(other.duration);
}

void ClassHandoffs::merge(const ClassHandoffs& other) {
  admission.merge(other.admission);
  gateway.merge(other.gateway);
}

void MachineResult::merge(const MachineResult& other) {
  errors.insert(errors.end(), other.errors.begin(), other.errors.end());
  crashed_nodes.insert(crashed_nodes.end(), other.crashed_nodes.begin(), other.crashed_nodes.end());
  for (const auto& [class_name, totals] : other.handoffs) handoffs[class_name].merge(totals);
  drains.insert(drains.end(), other.drains.begin(), other.drains.end());
  gateway_moves.insert(gateway_moves.end(), other.gateway_moves.begin(), other.gateway_moves.end());
  connection_counts.insert(other.connection_counts.begin(), other.connection_counts.end());
  for (const auto& [field, count] : other.trace_counts) trace_counts[field] += count;
  setup_duration_s = std::max(setup_duration_s, other.setup_duration_s);
  server_cpu_s += other.server_cpu_s;
  peak_rss_bytes = std::max(peak_rss_bytes, other.peak_rss_bytes);
  stale_packets_rejected += other.stale_packets_rejected;
  frames_forwarded += other.frames_forwarded;
  account_update_count += other.account_update_count;
  stale_account_update_count += other.stale_account_update_count;
  under_replicated_count += other.under_replicated_count;
  wire_datagrams += other.wire_datagrams;
  wire_dropped += other.wire_dropped;
  wire_bytes += other.wire_bytes;
  wire_overload_drops += other.wire_overload_drops;
}

static void to_json(nlohmann::json& row, const ConnectionCountSample& sample) {
  row = {static_cast<float>(sample.time_s), sample.connection_count};
}

static void from_json(const nlohmann::json& row, ConnectionCountSample& sample) {
  sample = {row.at(0), row.at(1)};
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HandoffTotals, committed, aborted, refused, unresolved, overlapped,
                                   duration)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClassHandoffs, admission, gateway)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DrainResult, connection_count, duration_s, is_complete,
                                   log_copy_duration_s)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(GatewayMoves, event_index, gateway, handoffs, end_s, is_complete)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HostActivity, name, start_unix_ns, terminal_shards, logon_begin_s,
                                   logon_end_s, samples)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(MachineResult, scenario_name, seed, machine_index,
                                                machine_count, is_log_enabled, node_names, errors,
                                                crashed_nodes, handoffs, drains, trace_counts,
                                                connection_counts, setup_duration_s, server_cpu_s,
                                                peak_rss_bytes, stale_packets_rejected, frames_forwarded,
                                                under_replicated_count, wire_datagrams, wire_dropped,
                                                wire_bytes, wire_overload_drops, account_update_count,
                                                stale_account_update_count, gateway_moves, host)

void write_machine_result(const std::filesystem::path& output_directory,
                          const std::filesystem::path& scenario_path, MachineResult result) {
  for (auto& [node, samples] : result.connection_counts) {
    samples.erase(std::ranges::unique(samples, {}, &ConnectionCountSample::connection_count).begin(),
                  samples.end());
  }
  write_file_atomically(output_directory / "scenario.toml", read_file(scenario_path));
  history::write_result_file(output_directory / fmt::format("machine-{}.result", result.machine_index),
                             result);
}

MachineResult read_machine_result(const std::filesystem::path& path) {
  return history::read_result_file<MachineResult>(path);
}

}  // namespace hst::report
