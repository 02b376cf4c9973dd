#include "apps/node/metrics.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

namespace hst::node {
namespace {

using prometheus::MetricType;
using Families = std::vector<prometheus::MetricFamily>;
using LabelledValues = std::map<std::string_view, std::uint64_t>;

prometheus::Histogram::BucketBoundaries get_duration_buckets() {
  return {0.0001, 0.00025, 0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2, 5, 10};
}

// By the Prometheus naming convention, exactly the counters end in "_total".
prometheus::MetricFamily& add_family(Families& families, const std::string& name, const char* help) {
  families.push_back({name, help, name.ends_with("_total") ? MetricType::Counter : MetricType::Gauge});
  return families.back();
}

prometheus::ClientMetric& add_sample(prometheus::MetricFamily& family, auto value) {
  prometheus::ClientMetric& sample = family.metric.emplace_back();
  sample.counter.value = sample.gauge.value = static_cast<double>(value);
  return sample;
}

void add_value(Families& families, const char* name, const char* help, auto value) {
  add_sample(add_family(families, name, help), value);
}

void add_values(Families& families, const char* name, const char* help, const char* label,
                const LabelledValues& values) {
  prometheus::MetricFamily& family = add_family(families, name, help);
  for (const auto& [label_value, value] : values)
    add_sample(family, value).label = {{label, std::string(label_value)}};
}

void add_histogram(Families& families, const char* name, const char* help,
                   const prometheus::Histogram& histogram) {
  families.push_back({name, help, MetricType::Histogram, {histogram.Collect()}});
}

void add_transport_metrics(Families& families, const EndpointStatistics& endpoint,
                           const SocketStatistics& socket) {
  add_values(families, "hst_datagrams_total", "UDP datagrams.", "direction",
             {{"received", endpoint.datagrams_received}, {"sent", endpoint.datagrams_sent}});
  add_values(families, "hst_datagram_bytes_total", "UDP payload bytes.", "direction",
             {{"received", endpoint.bytes_received}, {"sent", endpoint.bytes_sent}});
  add_values(families, "hst_stream_sent_bytes_total", "Stream bytes sent.", "transmission",
             {{"first", endpoint.stream_bytes_sent}, {"repeated", endpoint.stream_bytes_resent}});
  LabelledValues drops{{"socket_buffer_full", socket.receive_drops}, {"send_error", socket.send_errors}};
  for (std::size_t index = 0; index < kDropReasonCount; ++index) {
    drops[to_string(static_cast<DropReason>(index))] = endpoint.drops[index];
  }
  add_values(families, "hst_dropped_datagrams_total", "Datagrams dropped.", "reason", drops);
  add_values(families, "hst_handshakes_total", "TLS handshakes.", "result",
             {{"completed", endpoint.handshakes_completed}, {"failed", endpoint.handshakes_failed}});
  add_value(families, "hst_retry_cookies_total", "Retry cookies sent.", endpoint.retries_sent);
  add_value(families, "hst_forwarded_frames_total", "Frames forwarded to a new owner.",
            endpoint.frames_forwarded);
  add_value(families, "hst_status_queries_total", "Status queries answered.",
            endpoint.status_queries_answered);
  add_value(families, "hst_peer_links", "Links to other nodes.", endpoint.peer_link_count);
  add_value(families, "hst_buffered_bytes", "Bytes in stream buffers.", endpoint.buffered_bytes);
}

}  // namespace

Metrics::Metrics()
    : handoff_duration(get_duration_buckets()),
      freeze_duration(get_duration_buckets()),
      log_sync_duration(get_duration_buckets()) {
  // rate() misses the first increment of a series that does not start at zero.
  for (const HandoffOutcome outcome : {HandoffOutcome::kCommitted, HandoffOutcome::kAborted,
                                       HandoffOutcome::kRefused, HandoffOutcome::kUnknown}) {
    attempts_by_outcome[to_string(outcome)] = 0;
  }
  for (std::size_t index = 0; index < node_results::kRequestOutcomeCount; ++index) {
    requests_by_outcome[to_string(static_cast<node_results::RequestOutcome>(index))] = 0;
  }
  for (const CloseCause cause : {CloseCause::kTimedOut, CloseCause::kFenced, CloseCause::kOutcomeUnknown}) {
    closes_by_cause[to_string(cause)] = 0;
  }
}

node_results::NodeCounters to_counters(const MetricsSample& sample) {
  return {.datagrams_sent = sample.endpoint.datagrams_sent,
          .datagrams_received = sample.endpoint.datagrams_received,
          .bytes_sent = sample.endpoint.bytes_sent,
          .bytes_received = sample.endpoint.bytes_received,
          .stale_packets_rejected = sample.endpoint.get_drop_count(DropReason::kStaleEpoch),
          .frames_forwarded = sample.endpoint.frames_forwarded,
          .socket_receive_drops = sample.socket.receive_drops,
          .pending_request_count = sample.pending_request_count,
          .cpu_ns = static_cast<std::uint64_t>(sample.cpu_time.count()),
          .peak_rss_bytes = sample.peak_rss_bytes};
}

std::string format_metrics(const Metrics& metrics, const MetricsSample& sample) {
  Families families;
  LabelledValues states;
  for (const NodeState state : {NodeState::kServing, NodeState::kDraining, NodeState::kDrained}) {
    states[to_string(state)] = state == sample.state ? 1 : 0;
  }
  add_values(families, "hst_node_state", "1 for the node's current state.", "state", states);
  add_value(families, "hst_connections", "Terminal connections that the node owns.", sample.connection_count);
  add_values(families, "hst_closed_connections_total", "Terminal connections that ended on this node.",
             "cause", metrics.closes_by_cause);
  add_values(families, "hst_logons_total", "Logon requests.", "result",
             {{"verified", metrics.verified_logon_count}, {"rejected", metrics.rejected_logon_count}});
  add_value(families, "hst_orders_total", "Orders placed.", metrics.order_count);
  add_value(families, "hst_malformed_orders_total", "Orders that closed their connection.",
            metrics.malformed_order_count);
  add_values(families, "hst_handoff_attempts_total", "Outgoing handoff attempts.", "outcome",
             metrics.attempts_by_outcome);
  add_values(families, "hst_handoff_requests_total", "Handoff requests by their last outcome.", "outcome",
             metrics.requests_by_outcome);
  add_value(families, "hst_pending_handoff_requests", "Handoff requests in progress.",
            sample.pending_request_count);
  add_histogram(families, "hst_handoff_duration_seconds",
                "Time from a handoff request to its confirmed commit.", metrics.handoff_duration);
  add_histogram(families, "hst_freeze_duration_seconds", "Time from a freeze to the outcome of its handoff.",
                metrics.freeze_duration);
  add_histogram(families, "hst_log_sync_duration_seconds", "Time of one group commit.",
                metrics.log_sync_duration);
  add_value(families, "hst_log_size_bytes", "Size of the retained delivery log.", sample.log_size);
  add_value(families, "hst_certificate_expiry_timestamp_seconds",
            "Unix time at which the loaded certificate expires.",
            metrics.certificate_expiry.time_since_epoch().count());
  add_transport_metrics(families, sample.endpoint, sample.socket);
  add_value(families, "process_cpu_seconds_total", "User and system CPU time.", to_seconds(sample.cpu_time));
  add_value(families, "hst_peak_resident_memory_bytes", "Peak resident set size.", sample.peak_rss_bytes);
  return prometheus::TextSerializer{}.Serialize(families);
}

}  // namespace hst::node
