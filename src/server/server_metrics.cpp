#include "server/server_metrics.h"

#include <algorithm>

namespace hst {

void DurationHistogram::add_sample(Duration duration, std::uint64_t count) {
  counts[std::ranges::lower_bound(kUpperBoundSeconds, to_seconds(duration)) - kUpperBoundSeconds.begin()] +=
      count;
  sum += duration * static_cast<Duration::rep>(count);
}

void MetricWriter::write_values(std::string_view name, std::string_view help, const std::string& label,
                                const std::map<std::string_view, std::uint64_t>& values) {
  for (const auto& [label_value, value] : values)
    write_value(name, help, static_cast<double>(value), {{label, std::string{label_value}}});
}

namespace server {
namespace {

std::string_view get_request_label(HandoffOutcome outcome) {
  return outcome == HandoffOutcome::kUnknown ? "unresolved" : to_string(outcome);
}

}  // namespace

ServerMetrics::ServerMetrics() {
  // rate() misses the first increment of a series that does not start at zero.
  for (const HandoffOutcome outcome : {HandoffOutcome::kCommitted, HandoffOutcome::kAborted,
                                       HandoffOutcome::kRefused, HandoffOutcome::kUnknown}) {
    attempts_by_outcome[to_string(outcome)] = 0;
    requests_by_outcome[get_request_label(outcome)] = 0;
  }
  for (const CloseCause cause : {CloseCause::kTimedOut, CloseCause::kFenced, CloseCause::kOutcomeUnknown})
    closes_by_cause[to_string(cause)] = 0;
}

void ServerMetrics::count_request(const MoveReport& report) {
  ++requests_by_outcome[get_request_label(report.outcome.value_or(HandoffOutcome::kAborted))];
  if (report.is_confirmed) handoff_duration.add_sample(report.end_time - report.request_time);
}

void ServerMetrics::collect_metrics(MetricWriter& writer) const {
  writer.write_values("hst_closed_connections_total", "Terminal connections that ended on this node.",
                      "cause", closes_by_cause);
  writer.write_values("hst_logons_total", "Logon requests.", "result",
                      {{"verified", verified_logon_count}, {"rejected", rejected_logon_count}});
  writer.write_value("hst_resumes_total", "Connections resumed on this node.", resume_count);
  writer.write_value("hst_orders_total", "Orders placed.", order_count);
  writer.write_histogram("hst_order_latency_seconds", "Time from the arrival of an order until it is saved.",
                         order_latency.get_histogram());
  writer.write_value("hst_malformed_orders_total", "Orders that closed their connection.",
                     malformed_order_count);
  writer.write_value("hst_undelivered_output_bytes_total", "Written bytes returned to the application.",
                     undelivered_output_size);
  writer.write_values("hst_handoff_attempts_total", "Outgoing handoff attempts.", "outcome",
                      attempts_by_outcome);
  writer.write_values("hst_handoff_requests_total", "Handoff requests by their last outcome.", "outcome",
                      requests_by_outcome);
  writer.write_histogram("hst_handoff_duration_seconds",
                         "Time from a handoff request to its confirmed commit.", handoff_duration);
  writer.write_histogram("hst_freeze_duration_seconds", "Time from a freeze to the outcome of its handoff.",
                         freeze_duration);
}

void collect_transport_metrics(MetricWriter& writer, const EndpointStatistics& statistics) {
  writer.write_values("hst_datagrams_total", "UDP datagrams.", "direction",
                      {{"received", statistics.datagrams_received}, {"sent", statistics.datagrams_sent}});
  writer.write_values("hst_datagram_bytes_total", "UDP payload bytes.", "direction",
                      {{"received", statistics.bytes_received}, {"sent", statistics.bytes_sent}});
  writer.write_values(
      "hst_stream_sent_bytes_total", "Stream bytes sent.", "transmission",
      {{"first", statistics.stream_bytes_sent}, {"repeated", statistics.stream_bytes_resent}});
  std::map<std::string_view, std::uint64_t> drops;
  for (std::size_t index = 0; index < kDropReasonCount; ++index)
    drops[to_string(static_cast<DropReason>(index))] = statistics.drops[index];
  writer.write_values("hst_dropped_datagrams_total", "Datagrams dropped.", "reason", drops);
  writer.write_values(
      "hst_handshakes_total", "TLS handshakes.", "result",
      {{"completed", statistics.handshakes_completed}, {"failed", statistics.handshakes_failed}});
  writer.write_value("hst_pre_shared_keys_accepted_total",
                     "Resumes and peer links that this node accepted without certificates.",
                     statistics.pre_shared_keys_accepted);
  writer.write_value("hst_retry_cookies_total", "Retry cookies sent.", statistics.retries_sent);
  writer.write_value("hst_forwarded_frames_total", "Frames forwarded to a new owner.",
                     statistics.frames_forwarded);
  writer.write_value("hst_status_queries_total", "Status queries answered.",
                     statistics.status_queries_answered);
  writer.write_value("hst_peer_links", "Links to other nodes.", statistics.peer_link_count);
  writer.write_value("hst_buffered_bytes", "Bytes in stream buffers.", statistics.buffered_bytes);
  writer.write_value("hst_replicated_output_bytes",
                     "Bytes of unsaved replies in all members of this node's log.",
                     statistics.replicated_output_bytes);
}

void collect_replication_metrics(MetricWriter& writer, const ReplicationStatus& status) {
  writer.write_value("hst_log_can_commit", "1 while the node reaches a quorum of its log group.",
                     status.can_commit);
  writer.write_value("hst_log_disk_failed", "1 if the node's disk has failed.",
                     status.disk_failure.has_value());
  for (const LogMemberStatus& member : status.members) {
    writer.write_values("hst_log_member_lag_bytes", "Bytes of the node's log that a member has not synced.",
                        "member", {{member.name, member.lag_size}});
  }
  writer.write_value("hst_log_failure_domains",
                     "Failure domains among the current members of the node's log.",
                     status.failure_domain_count);
  writer.write_value("hst_log_memberships", "Open logs of other incarnations that the node holds.",
                     status.membership_count);
  writer.write_value("hst_under_replicated_logs",
                     "Logs of which the node knows a part with too few copies or failure domains.",
                     status.under_replicated_logs.size());
  writer.write_value("hst_lost_ranges", "Ranges of entries that the node should hold, and that no node has.",
                     status.lost_ranges.size());
  writer.write_value("hst_logs_without_quorum", "Logs that have lost their owner and cannot be sealed.",
                     std::ranges::count(status.orphaned_logs, false, &OrphanedLogStatus::has_quorum));
  writer.write_value("hst_log_elections_total", "Elections that the node has won.", status.election_count);
  writer.write_value("hst_log_member_changes_total", "Changes of the node's log group.",
                     status.member_change_count);
}

}  // namespace server
}  // namespace hst
