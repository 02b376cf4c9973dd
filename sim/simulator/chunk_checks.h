#pragma once

#include "sim/simulator/simulation.h"

namespace hst::sim {

// Throws Violation unless the readable chunks on `disks` agree on each entry, those of one range are equal,
// and each of their delivery records has the bytes that its client sent.
void verify_chunks(Simulation& simulation, const std::vector<LogFileSystem*>& disks);

}  // namespace hst::sim
