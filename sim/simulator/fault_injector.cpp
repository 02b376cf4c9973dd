#include "sim/simulator/fault_injector.h"

namespace hst::sim {
namespace {

// The default liveness timeout must outlast outages of this total duration.
constexpr Duration kMaxToleratedOutage = 15s;

}  // namespace

FaultInjector::FaultInjector(Simulation& simulation)
    : simulation_(simulation),
      random_(simulation.get_scheduler().get_random()),
      has_long_outages_(random_.draw_bool(0.25)),
      remaining_fault_count_(random_.draw_log_uniform(1, 15)) {
  using enum Kind;
  for (const Kind kind : {kPause, kCut, kIsolation, kCrash, kDiskDamage, kDiskFailure, kSyncStall, kRebinding,
                          kCancellation, kAbort}) {
    if (random_.draw_bool(0.35)) kinds_.push_back(kind);
  }
}

void FaultInjector::inject_fault(ConnectionHistory& history) {
  if (kinds_.empty() || remaining_fault_count_ == 0) return;
  --remaining_fault_count_;
  Host& host = draw_party(history);
  const Duration liveness_timeout = host.get_config().endpoint.liveness_timeout;
  if (liveness_timeout < kMaxToleratedOutage && random_.draw_bool(0.5)) {
    // Ends this party's connections and peer links, but not those of parties with a longer timeout.
    record_outage(liveness_timeout);
    return host.pause_process(liveness_timeout);
  }
  switch (kinds_[random_.draw_index(kinds_.size())]) {
    case Kind::kPause:
      return host.pause_process(draw_outage());
    case Kind::kCut:
      return cut_link(host.get_index(), draw_party(history).get_index());
    case Kind::kIsolation:
      return cut_link(host.get_index(), kAnyHost);
    case Kind::kCrash: {
      const DiskFault fault = random_.draw_choice({DiskFault::kNone, DiskFault::kPowerLoss});
      return host.crash_process(draw_outage(), fault);
    }
    case Kind::kDiskDamage:
      return damage_disk(host);
    case Kind::kDiskFailure:
      return fail_disk(host);
    case Kind::kSyncStall:
      return stall_disk(host);
    case Kind::kRebinding:
      return rebind_port(history.get_client());
    case Kind::kCancellation:
      return simulation_.cancel_handoff(history);
    case Kind::kAbort:
      return simulation_.abort_connection(
          history, random_.draw_bool(0.5) ? host : simulation_.get_host(history.get_client()));
  }
}

Host& FaultInjector::draw_party(const ConnectionHistory& history) {
  if (history.get_attempts().empty()) {
    return simulation_.get_host(random_.draw_choice({history.get_client(), history.get_first_server()}));
  }
  const HandoffAttempt& attempt = history.get_attempts().back();
  return simulation_.get_host(random_.draw_bool(0.2) ? history.get_client()
                                                     : random_.draw_choice({attempt.source, attempt.target}));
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
  for (ConnectionHistory& history : simulation_.get_histories()) register_connection(history);
}

void FaultInjector::register_connection(ConnectionHistory& history) const {
  if (total_outage_ > kMaxToleratedOutage) history.allow_failure();
  if (total_outage_ + total_stall_ > EndpointConfig{}.final_offset_timeout - kMaxToleratedOutage)
    history.allow_unknown_final_offset();
}

void FaultInjector::cut_link(HostIndex host, HostIndex peer) {
  if (host == peer) return;
  const Duration duration = draw_outage();
  if (random_.draw_bool(0.5)) std::swap(host, peer);
  simulation_.get_network().cut_link(host, peer, duration);
  if (random_.draw_bool(0.5)) simulation_.get_network().cut_link(peer, host, duration);
}

void FaultInjector::damage_disk(Host& host) {
  if (!host.get_storage()) return;
  using enum DiskFault;
  const DiskFault fault = random_.draw_choice({kErased, kStaleCopy, kStaleImage, kCorrupted});
  const Duration snapshot_age = random_.draw_log_uniform(100us, 2s);
  const Duration downtime = draw_outage();
  recovery_time_ += snapshot_age;
  host.get_storage()->take_snapshot();
  simulation_.get_scheduler().schedule_after(
      snapshot_age, [&host, downtime, fault] { host.crash_process(downtime, fault); });
}

void FaultInjector::fail_disk(Host& host) {
  if (!host.get_storage() || total_outage_ + Host::kStorageFailureDowntime > kMaxToleratedOutage) return;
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

// A stall is no outage: however long it lasts, it justifies no failure.
void FaultInjector::stall_disk(Host& host) {
  if (!host.get_storage()) return;
  const Duration duration = random_.draw_log_uniform(random_.draw_bool(0.5) ? 10ms : 1s, 40s);
  host.get_storage()->stall_syncs(duration);
  total_stall_ += duration;
  recovery_time_ = std::max(recovery_time_, simulation_.get_time() + duration);
  record_outage({});
}

void FaultInjector::rebind_port(HostIndex client) {
  simulation_.get_network().rebind_port(client);
  for (ConnectionHistory& history : simulation_.get_histories()) history.record_rebinding(client);
}

}  // namespace hst::sim
