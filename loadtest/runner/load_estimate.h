// How many proxy and terminal processes a scenario needs so that neither limits the measurement.
#pragma once

#include "loadtest/scenario/scenario.h"

namespace hst::runner {

// Whether the link ever has an impairment or a cut. A node has one public address, so one terminal class
// that needs the proxy puts every class behind it.
bool needs_terminal_proxy(const scenario::Scenario& scenario);
bool needs_server_proxy(const scenario::Scenario& scenario);

// Fractional totals over all hosts, at the scenario's peak load.
double estimate_terminal_process_count(const scenario::Scenario& scenario);
double estimate_proxy_process_count(const scenario::Scenario& scenario);
// Of both kinds together, for the handoff packets of all terminals.
double estimate_drain_process_count(const scenario::Scenario& scenario);

}  // namespace hst::runner
