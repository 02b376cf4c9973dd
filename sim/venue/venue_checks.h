// What must hold once all terminals of a venue with replicated logs have ended.
#pragma once

#include "sim/venue/venue_history.h"

namespace hst::sim {

// Waits until the feed has each placed order.
void verify_feed(Simulation& simulation, const VenueHistory& history);
// Waits until each account has one owner, whose state must equal the feed.
void verify_accounts(Simulation& simulation, const VenueHistory& history);
// Once every session has ended: each account includes the last handlers of its sessions once.
void verify_session_ends(Simulation& simulation, const VenueHistory& history);

}  // namespace hst::sim
