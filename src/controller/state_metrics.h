#pragma once

#include "controller/publisher.h"
#include "hst/metrics.h"

namespace hst::controller {

// The metrics that only the active controller has.
void collect_state_metrics(MetricWriter& writer, const ClusterState& state, const Publisher& publisher);

}  // namespace hst::controller
