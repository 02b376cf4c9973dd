#pragma once

#include "support/command.h"

namespace hst::scenario_node {

// `hst scenario-node`: the orders application with the faults, moves and measurements that `hst run` needs.
Command make_scenario_node_command();

}  // namespace hst::scenario_node
