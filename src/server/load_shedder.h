#pragma once

#include "server/drainer.h"

namespace hst::server {

// Moves the busiest accounts that `request` selects to their next gateways. An account stays if an override
// names this node. The node's warm mark keeps the other nodes from returning them.
void shed_load(const Context& context, const HandoffScheduler& scheduler, MoveOperations& operations,
               const ShedLoad& request);

}  // namespace hst::server
