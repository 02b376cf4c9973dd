// The values that several parts of report.json have in common.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "loadtest/report/host_usage.h"

namespace hst::report {

using ReportFields = nlohmann::ordered_json;

ReportFields describe_distribution(const LatencyHistogram& histogram);
ReportFields describe_handoffs(const HandoffTotals& handoffs, const LatencyHistogram& delay);
ReportFields describe_controls(const Controls& controls);
// The mean number of one host's cores in each use. Null without samples.
ReportFields describe_cores(const HostUsage& usage);
// The shares of an event loop's time, and its other threads' share of a core. Null without samples.
ReportFields describe_loop(const LoopUsage& usage);

}  // namespace hst::report
