#pragma once

#include "loadtest/node_results/node_results.h"
#include "loadtest/report/machine_result.h"

namespace hst::runner {

// Adds one node's handoffs and counters to its machine's result.
void add_node_results(const node_results::NodeResults& node, bool is_gateway, report::MachineResult& result);

}  // namespace hst::runner
