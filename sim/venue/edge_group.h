#pragma once

#include "sim/venue/edge_terminal.h"
#include "sim/venue/venue.h"

namespace hst::sim {

// The edges of a Venue, their terminals, and the faults of both.
class EdgeGroup {
 public:
  // Adds two or three edges. Requires replicated logs.
  EdgeGroup(Simulation& simulation, const Venue& venue, VenueHistory& history);

  // Sets `terminal.index`.
  void start_terminal(TerminalHistory terminal);
  void inject_fault();
  // Requires VenueHistory::may_terminals_finish.
  void wait_for_terminals();

 private:
  Simulation& simulation_;
  Random& random_ = simulation_.get_scheduler().get_random();
  VenueHistory& history_;
  std::vector<Host*> edges_;
  std::deque<EdgeTerminal> terminals_;
};

}  // namespace hst::sim
