#pragma once

#include "sim/simulator/simulation.h"

namespace hst::sim {

// Applies one seed's mix of host and link faults, and tells the histories which failures they justify.
class FaultInjector {
 public:
  explicit FaultInjector(Simulation& simulation);

  // Applies a fault of the mix, if it has any, to one of the parties to `history`.
  void inject_fault(ConnectionHistory& history);
  // Must be called for each new connection.
  void register_connection(ConnectionHistory& history) const;
  // When the last pause, cut or downtime ends.
  TimePoint get_recovery_time() const { return recovery_time_; }

 private:
  enum class Kind : std::uint8_t {
    kPause,
    kCut,
    kIsolation,
    kCrash,
    kDiskDamage,
    kDiskFailure,
    kSyncStall,
    kRebinding,
    kCancellation,
    kAbort
  };

  Host& draw_party(const ConnectionHistory& history);
  Duration draw_outage();
  void record_outage(Duration duration);
  void cut_link(HostIndex host, HostIndex peer);
  void damage_disk(Host& host);
  void fail_disk(Host& host);
  void stall_disk(Host& host);
  void rebind_port(HostIndex client);

  Simulation& simulation_;
  Random& random_;
  std::vector<Kind> kinds_;
  bool has_long_outages_;
  std::uint64_t remaining_fault_count_;
  Duration total_outage_{};
  Duration total_stall_{};
  TimePoint recovery_time_;
};

}  // namespace hst::sim
