#pragma once

#include "controller/cluster_state.h"

namespace hst::controller {

// Returns why log groups could not do without the nodes that `changes` marks, or an empty string.
std::string find_drain_problem(const ClusterState::NodeMap& nodes, const RecordMap& changes);

}  // namespace hst::controller
