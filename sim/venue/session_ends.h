#pragma once

#include "sim/venue/venue.h"

namespace hst::sim {

// Starts further terminals, and kills them together with one node. Then requires that the feed has the end of
// every session of the run. The cluster must be replicated and repaired, and its consumer running.
void abandon_sessions(Simulation& simulation, Venue& venue, VenueHistory& history);

}  // namespace hst::sim
