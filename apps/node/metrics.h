#pragma once

#include <prometheus/histogram.h>

#include <map>

#include "apps/node/rate_meter.h"
#include "hst/control.h"
#include "hst/event_loop.h"
#include "loadtest/node_results/node_results.h"

namespace hst::node {

struct Metrics {
  Metrics();

  std::uint64_t order_count = 0;
  RateMeter order_rate;
  std::uint64_t malformed_order_count = 0;
  std::uint64_t verified_logon_count = 0;
  std::uint64_t rejected_logon_count = 0;
  std::chrono::sys_seconds certificate_expiry;
  // The keys are label values with static storage duration.
  std::map<std::string_view, std::uint64_t> attempts_by_outcome;
  std::map<std::string_view, std::uint64_t> requests_by_outcome;
  std::map<std::string_view, std::uint64_t> closes_by_cause;
  prometheus::Histogram handoff_duration;
  prometheus::Histogram freeze_duration;
  prometheus::Histogram log_sync_duration;
};

// The values that are read for each scrape.
struct MetricsSample {
  NodeState state = NodeState::kServing;
  std::uint64_t connection_count = 0;
  std::uint64_t pending_request_count = 0;
  std::uint64_t log_size = 0;
  EndpointStatistics endpoint;
  SocketStatistics socket;
  Duration cpu_time{};
  std::uint64_t peak_rss_bytes = 0;
};

node_results::NodeCounters to_counters(const MetricsSample& sample);
// Returns the Prometheus text format.
std::string format_metrics(const Metrics& metrics, const MetricsSample& sample);

}  // namespace hst::node
