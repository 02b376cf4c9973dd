#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "sim/simulator/connection_history.h"
#include "sim/simulator/embedded_control_plane.h"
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

  void schedule_control_plane() {
    const TimePoint time = std::max(control_plane.get_next_deadline(), scheduler.get_time());
    if (time >= control_plane_time) return;
    control_plane_time = time;
    scheduler.schedule_at(time, [this] {
      if (control_plane_time != scheduler.get_time()) return;
      control_plane.run_due_work();
      control_plane_time = kNever;
      schedule_control_plane();
    });
  }

  Scheduler scheduler;
  Network network{scheduler};
  // For the servers with replicated logs.
  EmbeddedControlPlane control_plane{[this] { return scheduler.get_time(); },
                                     [this] { schedule_control_plane(); }};
  TimePoint control_plane_time = kNever;  // Of its scheduled step.
  std::vector<Host*> servers;
  std::deque<ConnectionHistory> histories;
  absl::flat_hash_map<ConnectionId, ConnectionHistory*> histories_by_id;
  // The handles of all processes that make random calls, past ones included.
  std::vector<ConnectionHandle> issued_handles;
  Observers observers;
};

}  // namespace hst::sim
