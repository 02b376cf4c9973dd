#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "sim/simulator/connection_history.h"
#include "sim/simulator/network.h"
#include "sim/simulator/scheduler.h"

namespace hst::sim {

class Host;

// Observers run inside a host's step, so they act on hosts only by scheduling a task.
struct Observers {
  std::function<void(HostIndex, const TraceRecord&)> on_transition;
  std::function<void(const KeyLogRecord&)> on_keys;
  std::function<void(HostIndex)> on_crash;
  // Not called for a handoff offer that never activates.
  std::function<void(HostIndex, ConnectionHistory&, const Event::Details&)> on_event;
  std::function<void(const ConnectionHistory&, Side reader)> on_delivery;
};

// What all hosts of a simulation share.
struct Environment {
  Environment(std::uint64_t seed, bool is_tracing) : scheduler(seed, is_tracing) {}

  Scheduler scheduler;
  Network network{scheduler};
  std::vector<Host*> servers;
  std::deque<ConnectionHistory> histories;
  absl::flat_hash_map<ConnectionId, ConnectionHistory*> histories_by_id;
  // The handles of all processes that make random calls, past ones included.
  std::vector<ConnectionHandle> issued_handles;
  Observers observers;
};

}  // namespace hst::sim
