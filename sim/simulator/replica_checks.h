// Checks of a cluster of ReplicatedLogs. Each throws Violation.
#pragma once

#include "sim/simulator/simulation.h"

namespace hst::sim {

// Runs until every log has all its copies on running servers, according to those servers.
void wait_for_repair(Simulation& simulation);
// Cuts the power of all servers, destroys the disks of `lost_machine_count` machines besides those of servers
// that are down, and compares the records on the remaining disks with the connection histories.
void verify_surviving_logs(Simulation& simulation, std::size_t lost_machine_count);

}  // namespace hst::sim
