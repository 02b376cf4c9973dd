#pragma once

#include "loadtest/node_results/node_results.h"
#include "loadtest/report/machine_result.h"
#include "loadtest/scenario/scenario.h"

namespace hst::runner {

// Requires result.host.start_unix_ns.
void add_node_results(const scenario::Scenario& scenario, scenario::NodeIndex node_index,
                      const node_results::NodeResults& node, report::MachineResult& result);

}  // namespace hst::runner
