// Divides a run into phases, each with its limit and the times at which its participants finished.
#pragma once

#include "loadtest/report/run_results.h"

namespace hst::report {

enum class PhaseKind : std::uint8_t { kLogons, kSteady, kMove, kFailover };

// A terminal machine in the logons, and otherwise a gateway.
struct Participant {
  std::string name;
  const HostResult* host = nullptr;  // Null if its results are missing.
  std::uint64_t work_count = 0;      // Logons, handoff requests or failed connections.
  double duration_s = 0;             // From the phase's begin. Infinite if it never finished.
};

// The least time that the hardware and the scenario allow.
struct Limit {
  double duration_s = 0;
  std::string formula;
};

struct Phase {
  PhaseKind kind = PhaseKind::kSteady;
  std::string name;
  double begin_s = 0;
  std::vector<Participant> participants;  // The slowest first.
  std::vector<double> durations_s;  // Ascending: of each participant, but of each connection in a failover.
  std::optional<Limit> limit;
  HandoffTotals handoffs;
  LatencyHistogram failover_delay;

  // The time after which `fraction` of `durations_s` had finished. It may be infinite.
  double get_duration(double fraction) const;
  // Until `fraction` had finished, but not beyond the scenario's end.
  TimeWindow get_window(double fraction, const scenario::Scenario& scenario) const;
};

// In the order of their begin. They point into `run`.
std::vector<Phase> list_phases(const RunResults& run);

}  // namespace hst::report
