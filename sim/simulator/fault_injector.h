#pragma once

#include <set>

#include "sim/simulator/simulation.h"

namespace hst::sim {

// The failures that the faults so far justify, whichever hosts a connection involves.
struct JustifiedFailures {
  bool may_time_out = false;
  bool may_fail_over = false;  // With a failover_timeout.
  bool may_lack_final_offset = false;
};

// Applies one seed's mix of host and link faults, and tells the histories which failures they justify.
class FaultInjector {
 public:
  FaultInjector(Simulation& simulation, bool is_replicated);
  FaultInjector(const FaultInjector&) = delete;
  FaultInjector& operator=(const FaultInjector&) = delete;

  // Applies a fault of the mix, if it has any, to a party to `history`, or to any host if that is null.
  void inject_fault(ConnectionHistory* history);
  // Must be called for each new connection.
  void register_connection(ConnectionHistory& history) const;
  JustifiedFailures get_justified_failures() const;
  // An account backs off from its placement while a terminal cannot reach it, for less than two thirds of
  // the time that the cut has lasted. By this time, it has tried again after each such cut.
  TimePoint get_placement_retry_time() const { return placement_retry_time_; }
  // Runs until the last pause, cut or downtime has ended, and for `margin` after each that is pending.
  void wait_for_recovery(Duration margin);

  // --- With replicated logs ---
  // Keeps all machines but the first down for different times, and returns the longest.
  Duration delay_machine_starts();
  // Restarts the servers that were destroyed or whose disk has failed, if a log may lack a quorum otherwise.
  void restore_quorums();
  // Restarts those that the repair needs, and waits for it. Another machine's disks may be lost afterwards.
  void repair_cluster();
  // A node may notice a corrupted sector of an old segment only when it reads that sector.
  bool may_have_undetected_damage() const { return has_corrupted_disk_; }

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
    kAbort,
    kDestruction,
    kCloning,
    kSlowDisk,
    kClusterPowerLoss,
    kQuorumLoss,
    kControllerCrash,
  };

  Host& draw_party(const ConnectionHistory* history);
  // Most faults of a server affect all servers of its machine.
  std::vector<Host*> draw_affected_hosts(Host& host);
  Duration draw_outage();
  void record_outage(Duration duration);
  void update_histories();
  void cut_link(const Host& host, HostIndex peer);
  void isolate_host(Host& host);
  // Returns false if `host` has no disk, or if losing it would exceed what P6 tolerates.
  bool reserve_disk_loss(const Host& host);
  void damage_disk(Host& host);
  // It justifies no failure.
  void crash_controller();
  void fail_disk(Host& host);
  void stall_disk(Host& host);
  void slow_down_disk(Host& host);
  void rebind_port(HostIndex client);
  void destroy_server(Host& host);
  // Destroys `host` while another server restarts. An operator later forces the recovery of the blocked logs.
  void destroy_quorum(Host& host);
  void force_recovery();
  void cut_cluster_power();
  bool may_lack_quorum() const;
  bool has_indispensable_server() const;
  void restart_servers(bool includes_destroyed_servers);

  Simulation& simulation_;
  Random& random_;
  bool is_replicated_;
  std::vector<Kind> kinds_;
  bool has_long_outages_;
  std::uint64_t remaining_fault_count_;
  Duration total_outage_{};
  Duration total_stall_{};
  std::size_t stall_count_ = 0;
  TimePoint recovery_time_;
  TimePoint placement_retry_time_;
  bool has_server_outage_ = false;
  bool has_corrupted_disk_ = false;

  // Since the last repair.
  bool has_lost_disk_ = false;
  Host* slow_server_ = nullptr;
  std::vector<Host*> destroyed_servers_;
  std::set<HostIndex> failed_disks_;
  std::set<HostIndex> failed_members_;  // The two above, and all that have crashed.
};

}  // namespace hst::sim
