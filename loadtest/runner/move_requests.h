#pragma once

#include "loadtest/runner/node_group.h"

namespace hst::runner {

// Asks this host's gateways for their share of `move`. Each reply in the result is a MoveProgress. The
// arguments must outlive the operation.
void request_moves(const scenario::Scenario& scenario, NodeGroup& nodes, const scenario::Move& move,
                   const ClusterController::Callback& callback);

}  // namespace hst::runner
