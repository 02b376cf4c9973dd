#include "sim/simulator/fault_injector.h"

#include <ranges>
#include <utility>

#include "sim/simulator/replica_checks.h"

namespace hst::sim {
namespace {

// The default liveness timeout must outlast outages of this total duration.
constexpr Duration kMaxToleratedOutage = 15s;

}  // namespace

FaultInjector::FaultInjector(Simulation& simulation, bool is_replicated)
    : simulation_(simulation),
      random_(simulation.get_scheduler().get_random()),
      is_replicated_(is_replicated),
      has_long_outages_(random_.draw_bool(0.25)),
      remaining_fault_count_(random_.draw_log_uniform(1, 15)) {
  using enum Kind;
  for (const Kind kind : {kPause, kCut, kIsolation, kCrash, kDiskDamage, kDiskFailure, kSyncStall, kRebinding,
                          kCancellation, kAbort}) {
    if (random_.draw_bool(0.35)) kinds_.push_back(kind);
  }
  if (!is_replicated) return;
  for (const Kind kind :
       {kDestruction, kCloning, kSlowDisk, kClusterPowerLoss, kQuorumLoss, kControllerCrash}) {
    if (random_.draw_bool(0.25)) kinds_.push_back(kind);
  }
  simulation.get_observers().on_crash = [this](HostIndex host) {
    if (!simulation_.get_host(host).get_storage()) return;
    failed_members_.insert(host);
    update_histories();
  };
}

void FaultInjector::inject_fault(ConnectionHistory* history) {
  if (kinds_.empty() || remaining_fault_count_ == 0) return;
  --remaining_fault_count_;
  Host& host = draw_party(history);
  has_server_outage_ |= host.get_storage() != nullptr;
  const Duration liveness_timeout = host.get_config().endpoint.liveness_timeout;
  if (liveness_timeout < kMaxToleratedOutage && random_.draw_bool(0.5)) {
    // Ends this party's connections and peer links, but not those of parties with a longer timeout.
    record_outage(liveness_timeout);
    return host.pause_process(liveness_timeout);
  }
  switch (kinds_[random_.draw_index(kinds_.size())]) {
    case Kind::kPause: {
      const Duration duration = draw_outage();
      for (Host* affected : draw_affected_hosts(host)) affected->pause_process(duration);
      return;
    }
    case Kind::kCut:
      return cut_link(host, draw_party(history).get_index());
    case Kind::kIsolation:
      return isolate_host(host);
    case Kind::kCrash: {
      const DiskFault fault = random_.draw_choice({DiskFault::kNone, DiskFault::kPowerLoss});
      if (!history && !host.get_storage()) return;
      const Duration downtime = draw_outage();
      for (Host* affected : draw_affected_hosts(host)) affected->crash_process(downtime, fault);
      return;
    }
    case Kind::kDiskDamage:
      return damage_disk(host);
    case Kind::kDiskFailure:
      return fail_disk(host);
    case Kind::kSyncStall:
      return stall_disk(host);
    case Kind::kRebinding:
      if (history) rebind_port(history->get_client());
      return;
    case Kind::kCancellation:
      if (history) simulation_.cancel_handoff(*history);
      return;
    case Kind::kAbort:
      if (!history) return;
      return simulation_.abort_connection(
          *history, random_.draw_bool(0.5) ? host : simulation_.get_host(history->get_client()));
    case Kind::kDestruction:
      return destroy_server(host);
    case Kind::kCloning:
      if (reserve_disk_loss(host)) host.clone_process(draw_outage());
      return;
    case Kind::kSlowDisk:
      return slow_down_disk(host);
    case Kind::kClusterPowerLoss:
      return cut_cluster_power();
    case Kind::kQuorumLoss:
      return destroy_quorum(host);
    case Kind::kControllerCrash:
      return crash_controller();
  }
}

Host& FaultInjector::draw_party(const ConnectionHistory* history) {
  if (!history) return simulation_.get_host(random_.draw_index(simulation_.get_hosts().size()));
  const std::vector<Host*>& servers = simulation_.get_servers();
  if (is_replicated_ && random_.draw_bool(0.3)) return *servers[random_.draw_index(servers.size())];
  if (history->get_resume_count() > 0 && random_.draw_bool(0.5)) {
    return simulation_.get_host(history->get_ownerships().back().host);
  }
  if (history->get_attempts().empty()) {
    return simulation_.get_host(random_.draw_choice({history->get_client(), history->get_first_server()}));
  }
  const HandoffAttempt& attempt = history->get_attempts().back();
  return simulation_.get_host(random_.draw_bool(0.2) ? history->get_client()
                                                     : random_.draw_choice({attempt.source, attempt.target}));
}

std::vector<Host*> FaultInjector::draw_affected_hosts(Host& host) {
  std::vector<Host*> hosts = simulation_.get_servers();
  std::erase_if(hosts, [&](const Host* server) { return server->get_machine() != host.get_machine(); });
  return hosts.size() > 1 && random_.draw_bool(0.7) ? hosts : std::vector{&host};
}

Duration FaultInjector::delay_machine_starts() {
  has_server_outage_ = true;
  Duration max_delay{};
  for (const std::vector<Host*>& servers : simulation_.list_machines() | std::views::drop(1)) {
    const Duration delay = random_.draw_duration(kMaxToleratedOutage / 2);
    for (Host* server : servers) server->crash_process(delay);
    max_delay = std::max(max_delay, delay);
  }
  record_outage(max_delay);
  return max_delay;
}

Duration FaultInjector::draw_outage() {
  Duration duration = random_.draw_log_uniform(random_.draw_bool(0.5) ? 1ms : 400ms, kMaxToleratedOutage);
  if (!has_long_outages_) {
    duration = std::clamp<Duration>(kMaxToleratedOutage - total_outage_, 0s, duration);
  } else if (random_.draw_bool(0.5)) {
    duration = 20s + random_.draw_duration(random_.draw_bool(0.8) ? 25s : 100s);
  }
  record_outage(duration);
  return duration;
}

void FaultInjector::record_outage(Duration duration) {
  total_outage_ += duration;
  recovery_time_ = std::max(recovery_time_, simulation_.get_time() + duration);
  update_histories();
}

void FaultInjector::wait_for_recovery(Duration margin) {
  while (simulation_.get_time() < recovery_time_)
    simulation_.run_for(recovery_time_ - simulation_.get_time() + margin);
}

void FaultInjector::update_histories() {
  for (ConnectionHistory& history : simulation_.get_histories()) register_connection(history);
}

// One failed machine leaves a majority of originals. With two, every member's disk must work. A group in two
// failure domains needs both, and a group of one machine's servers has only two while another machine is
// silent.
bool FaultInjector::may_lack_quorum() const {
  if (destroyed_servers_.empty() && failed_disks_.empty()) return false;
  std::set<std::string> failed_machines;
  for (const HostIndex host : failed_members_)
    failed_machines.insert(simulation_.get_host(host).get_machine());
  const std::size_t machine_count = simulation_.list_machines().size();
  const bool has_shared_machine = machine_count < simulation_.get_servers().size();
  return failed_machines.size() > 1 || machine_count == 2 ||
         (has_shared_machine && machine_count == 3 && total_outage_ + total_stall_ > 0s);
}

// The only server of one of two machines is in every quorum.
bool FaultInjector::has_indispensable_server() const {
  const std::vector<std::vector<Host*>> machines = simulation_.list_machines();
  return machines.size() == 2 && std::min(machines[0].size(), machines[1].size()) == 1;
}

JustifiedFailures FaultInjector::get_justified_failures() const {
  const LinkConditions& link = simulation_.get_network().get_server_link();
  const bool may_owner_appear_silent = link.loss_probability > 0 || link.corruption_probability > 0 ||
                                       link.delay > 1ms || link.bits_per_second > 0;
  const Duration max_answer_delay = EndpointConfig{}.final_offset_timeout - kMaxToleratedOutage;
  // A stall alone justifies no timeout, however long it lasts. With a second fault, a log group cannot
  // commit.
  const bool is_stall_an_outage = is_replicated_ && (stall_count_ > 1 || has_indispensable_server() ||
                                                     total_outage_ > 0s || !failed_members_.empty());
  return {.may_time_out = total_outage_ + (is_stall_an_outage ? total_stall_ : 0s) > kMaxToleratedOutage ||
                          may_lack_quorum(),
          .may_fail_over = has_server_outage_ || !failed_members_.empty() || may_owner_appear_silent,
          .may_lack_final_offset = total_outage_ + total_stall_ > max_answer_delay || may_lack_quorum()};
}

void FaultInjector::register_connection(ConnectionHistory& history) const {
  const JustifiedFailures justified = get_justified_failures();
  if (justified.may_time_out || (justified.may_fail_over && history.get_failover_timeout()))
    history.allow_failure();
  if (justified.may_lack_final_offset) history.allow_unknown_final_offset();
}

void FaultInjector::cut_link(const Host& host, HostIndex peer) {
  HostIndex sender = host.get_index();
  if (sender == peer) return;
  const Duration duration = draw_outage();
  const std::size_t server_count = simulation_.get_servers().size();
  if (peer != kAnyHost && (sender < server_count) != (peer < server_count))
    placement_retry_time_ =
        std::max(placement_retry_time_, simulation_.get_time() + duration + duration * 2 / 3);
  if (random_.draw_bool(0.5)) std::swap(sender, peer);
  simulation_.get_network().cut_link(sender, peer, duration);
  if (random_.draw_bool(0.5)) simulation_.get_network().cut_link(peer, sender, duration);
}

void FaultInjector::isolate_host(Host& host) {
  const std::vector<Host*> hosts = draw_affected_hosts(host);
  if (hosts.size() == 1) return cut_link(host, kAnyHost);
  const Duration duration = draw_outage();
  for (const Host& other : simulation_.get_hosts()) {
    if (other.get_machine() == host.get_machine()) continue;
    for (const Host* server : hosts) {
      simulation_.get_network().cut_link(server->get_index(), other.get_index(), duration);
      simulation_.get_network().cut_link(other.get_index(), server->get_index(), duration);
    }
  }
}

bool FaultInjector::reserve_disk_loss(const Host& host) {
  return host.get_storage() && !(is_replicated_ && std::exchange(has_lost_disk_, true));
}

void FaultInjector::damage_disk(Host& host) {
  if (!reserve_disk_loss(host)) return;
  using enum DiskFault;
  const DiskFault fault = random_.draw_choice({kErased, kStaleCopy, kStaleImage, kCorrupted});
  has_corrupted_disk_ |= fault == kCorrupted;
  const Duration snapshot_age = random_.draw_log_uniform(100us, 2s);
  const Duration downtime = draw_outage();
  recovery_time_ += snapshot_age;
  for (Host* server : draw_affected_hosts(host)) {
    server->get_storage()->take_snapshot();
    simulation_.get_scheduler().schedule_after(snapshot_age, [=] { server->crash_process(downtime, fault); });
  }
  if (!is_replicated_ || random_.draw_bool(0.5)) return;
  // The controller and its store are on that machine.
  EmbeddedControlPlane& control_plane = simulation_.get_control_plane();
  control_plane.take_snapshot();
  simulation_.get_scheduler().schedule_after(snapshot_age, [this, &control_plane, fault] {
    SIM_TRACE(simulation_.get_scheduler(), "controller", "FAULT killed; the store is {}", to_string(fault));
    control_plane.damage_store(fault == kErased ? StoreDamage::kErased : StoreDamage::kStale);
  });
  simulation_.get_scheduler().schedule_after(snapshot_age + downtime,
                                             [&control_plane] { control_plane.start_controller(); });
}

void FaultInjector::crash_controller() {
  const Duration downtime = random_.draw_log_uniform(10ms, 60s);
  SIM_TRACE(simulation_.get_scheduler(), "controller", "FAULT killed for {:.6f} s", to_seconds(downtime));
  EmbeddedControlPlane& control_plane = simulation_.get_control_plane();
  control_plane.kill_controller();
  simulation_.get_scheduler().schedule_after(downtime,
                                             [&control_plane] { control_plane.start_controller(); });
  recovery_time_ = std::max(recovery_time_, simulation_.get_time() + downtime);
}

void FaultInjector::fail_disk(Host& host) {
  if (!host.get_storage() || total_outage_ + Host::kStorageFailureDowntime > kMaxToleratedOutage) return;
  if (is_replicated_) {
    failed_disks_.insert(host.get_index());
    failed_members_.insert(host.get_index());
  }
  record_outage(Host::kStorageFailureDowntime);
  SIM_TRACE(simulation_.get_scheduler(), host.get_name(), "FAULT the disk will fail");
  MemoryDisk& disk = host.get_storage()->get_disk();
  if (random_.draw_bool(0.6)) {
    disk.crash_after(random_.draw_integer(0, 5));
  } else if (random_.draw_bool(0.5)) {
    disk.fail_next_sync();
  } else {
    disk.set_full(true);
  }
}

void FaultInjector::stall_disk(Host& host) {
  if (!host.get_storage()) return;
  const Duration duration = random_.draw_log_uniform(random_.draw_bool(0.5) ? 10ms : 1s, 40s);
  host.get_storage()->stall_syncs(duration);
  total_stall_ += duration;
  ++stall_count_;
  recovery_time_ = std::max(recovery_time_, simulation_.get_time() + duration);
  update_histories();
}

void FaultInjector::slow_down_disk(Host& host) {
  if (!host.get_storage() || slow_server_) return;
  SIM_TRACE(simulation_.get_scheduler(), host.get_name(), "FAULT each sync takes 1 s");
  slow_server_ = &host;
  host.get_config().min_sync_delay = 1s;
}

void FaultInjector::rebind_port(HostIndex client) {
  simulation_.get_network().rebind_port(client);
  for (ConnectionHistory& history : simulation_.get_histories()) history.record_rebinding(client);
}

void FaultInjector::destroy_server(Host& host) {
  if (!host.is_running() || !reserve_disk_loss(host)) return;
  destroyed_servers_ = draw_affected_hosts(host);
  std::erase_if(destroyed_servers_, [](const Host* server) { return !server->is_running(); });
  for (Host* server : destroyed_servers_) server->kill_process();
}

void FaultInjector::destroy_quorum(Host& host) {
  if (has_lost_disk_) return;
  destroy_server(host);
  if (!has_lost_disk_) return;
  const std::vector<Host*>& servers = simulation_.get_servers();
  const Duration downtime = draw_outage();
  servers[random_.draw_index(servers.size())]->crash_process(downtime);
  const Duration delay = downtime + random_.draw_duration(10s);
  recovery_time_ = std::max(recovery_time_, simulation_.get_time() + delay);
  simulation_.get_scheduler().schedule_after(delay, [this] { force_recovery(); });
}

// It has the checks of `hst ctl recover`, and the operator's assertion holds: only destroyed servers are
// missing.
void FaultInjector::force_recovery() {
  const auto get_log = [](const Host& server) -> ReplicatedLog& {
    return *server.get_process().get_log().replicated;
  };
  std::vector<Host*> running_servers = simulation_.get_servers();
  std::erase_if(running_servers,
                [&](const Host* server) { return std::ranges::count(destroyed_servers_, server) > 0; });
  if (destroyed_servers_.empty() || !failed_disks_.empty() ||
      !std::ranges::all_of(running_servers, &Host::is_running))
    return;
  std::vector<std::string> running_names;
  for (const Host* server : running_servers) running_names.push_back(server->get_name());

  for (const Host* owner : simulation_.get_servers()) {
    const ReplicationStatus status = owner->is_running() ? get_log(*owner).get_status() : ReplicationStatus{};
    const bool is_refused = std::ranges::any_of(running_servers, [&](const Host* server) {
      return get_log(*server).get_newest_generation(status.log) > status.generation ||
             std::ranges::count(get_log(*server).get_status().orphaned_logs, status.log,
                                &OrphanedLogStatus::log) > 0;
    });
    if (is_refused) continue;
    for (Host* server : running_servers) {
      server->schedule_task({}, [=, this] {
        if (get_log(*server).force_recovery(owner->get_name(), running_names).empty()) return;
        SIM_TRACE(simulation_.get_scheduler(), server->get_name(), "FAULT forced recovery of {}",
                  owner->get_name());
      });
    }
  }
}

void FaultInjector::cut_cluster_power() {
  const Duration max_downtime = draw_outage();
  simulation_.get_control_plane().kill_controller();
  for (Host* server : simulation_.get_servers()) {
    server->crash_process(random_.draw_duration(max_downtime), DiskFault::kPowerLoss);
  }
}

void FaultInjector::restart_servers(bool includes_destroyed_servers) {
  for (const HostIndex host : std::exchange(failed_disks_, {})) simulation_.get_host(host).crash_process({});
  for (Host* server : std::exchange(destroyed_servers_, {})) {
    if (includes_destroyed_servers) server->start_process(DiskFault::kErased);
  }
}

void FaultInjector::restore_quorums() {
  if (may_lack_quorum()) restart_servers(/*includes_destroyed_servers=*/true);
}

void FaultInjector::repair_cluster() {
  if (slow_server_) std::exchange(slow_server_, nullptr)->get_config().min_sync_delay = {};
  const auto running_count = std::ranges::count_if(simulation_.get_servers(), &Host::is_running);
  // No other node replaces a failure domain.
  const bool has_shared_machine = simulation_.list_machines().size() < simulation_.get_servers().size();
  restart_servers(has_shared_machine || std::cmp_less(running_count, ReplicatedLogConfig{}.replica_count) ||
                  random_.draw_bool(0.5));
  // The others need this time to notice a failure. A repair may restart further servers.
  do {
    failed_members_.clear();
    simulation_.run_for(5s);
    wait_for_repair(simulation_);
  } while (!failed_members_.empty());
  has_lost_disk_ = false;
  remaining_fault_count_ = random_.draw_log_uniform(1, 15);
}

}  // namespace hst::sim
