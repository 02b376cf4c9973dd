#pragma once

#include <map>

#include "hst/endpoint_statistics.h"
#include "hst/metrics.h"
#include "hst/move.h"
#include "hst/replicated_log.h"
#include "server/order_latency_meter.h"
#include "server/rate_meter.h"

namespace hst::server {

struct ServerMetrics {
  ServerMetrics();

  void count_request(const MoveReport& report);
  void collect_metrics(MetricWriter& writer) const;

  std::uint64_t order_count = 0;
  RateMeter order_rate;
  OrderLatencyMeter order_latency;
  std::uint64_t malformed_order_count = 0;
  std::uint64_t undelivered_output_size = 0;
  std::uint64_t verified_logon_count = 0;
  std::uint64_t rejected_logon_count = 0;
  std::uint64_t resume_count = 0;
  // The keys are label values with static storage duration.
  std::map<std::string_view, std::uint64_t> attempts_by_outcome;
  std::map<std::string_view, std::uint64_t> requests_by_outcome;
  std::map<std::string_view, std::uint64_t> closes_by_cause;
  DurationHistogram handoff_duration;
  DurationHistogram freeze_duration;
};

void collect_transport_metrics(MetricWriter& writer, const EndpointStatistics& statistics);
void collect_replication_metrics(MetricWriter& writer, const ReplicationStatus& status);

}  // namespace hst::server
