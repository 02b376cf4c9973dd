#include "sim/simulator/host.h"

#include <utility>

#include "sim/simulator/credentials.h"

namespace hst::sim {

Host::Host(Environment& environment, const PeerIdentity& identity, std::string name, HostConfig config)
    : environment_(environment), name_(std::move(name)), config_(std::move(config)) {
  index_ =
      environment.network.attach_host(name_, identity.role == PeerRole::kServer, [this](Datagram datagram) {
        if (is_running()) process_->receive_datagram(std::move(datagram));
      });
  credentials_ =
      config_.uses_tls
          ? issue_tls_credentials(identity)
          : create_simulated_credentials(
                identity, environment.scheduler.get_random().draw_bits(),
                [this](double share) {
                  process_->spend_cpu_time(std::chrono::round<Duration>(share * config_.cpu_costs.handshake));
                },
                [this](double share) {
                  process_->spend_cpu_time(std::chrono::round<Duration>(share * config_.cpu_costs.connect));
                });
  if (config_.store != StoreKind::kNone) storage_ = std::make_unique<LogStorage>(environment, *this);
}

HandoffTarget Host::get_target() const {
  return {name_, environment_.network.get_private_address(index_),
          environment_.network.get_public_address(index_)};
}

void Host::schedule_task(TimePoint time, Scheduler::Task task) {
  if (is_running()) process_->schedule_task(time, std::move(task));
}

std::vector<Process*> Host::list_processes() const {
  std::vector<Process*> processes{process_.get(), original_process_.get()};
  std::erase(processes, nullptr);
  return processes;
}

void Host::start_process(DiskFault fault) {
  Scheduler& scheduler = environment_.scheduler;
  SIM_TRACE(scheduler, name_, "started");
  if (storage_) storage_->apply_fault(fault);
  EndpointConfig config = config_.endpoint;
  config.credentials = credentials_;
  config.status_secret = config.credentials->derive_status_secret();
  config.random_source = [&scheduler](MutableByteView output) { scheduler.get_random().fill_bytes(output); };
  config.trace_callback = [this](const TraceRecord& record) { trace_transition(record); };
  config.key_log_callback = [this](const KeyLogRecord& record) {
    if (environment_.observers.on_keys) environment_.observers.on_keys(record);
  };
  process_ = std::make_shared<Process>(environment_, *this, storage_.get());
  process_->start_program(std::move(config));
}

void Host::trace_transition(const TraceRecord& record) {
  const auto& histories = environment_.histories_by_id;
  SIM_TRACE(environment_.scheduler, name_, "{}: epoch {} {}: {} -> {} on {}",
            histories.contains(record.connection)
                ? fmt::format("connection {}", histories.at(record.connection)->get_index())
                : fmt::format("ID {:x}", record.connection.get_value()),
            record.epoch.get_value(), record.machine, record.from_state, record.to_state, record.trigger);
  if (environment_.observers.on_transition) environment_.observers.on_transition(index_, record);
}

void Host::pause_process(Duration duration) {
  if (!is_running()) return;
  SIM_TRACE(environment_.scheduler, name_, "FAULT pause for {:.6f} s", to_seconds(duration));
  process_->pause_until(environment_.scheduler.get_time() + duration);
}

void Host::record_crash() {
  for (ConnectionHistory& history : environment_.histories)
    history.record_crash(index_, /*may_continue=*/original_process_ != nullptr);
  if (environment_.observers.on_crash) environment_.observers.on_crash(index_);
}

void Host::kill_process() {
  if (!is_running() || original_process_) return;
  SIM_TRACE(environment_.scheduler, name_, "FAULT killed");
  record_crash();
  process_.reset();
}

void Host::crash_process(Duration downtime, DiskFault fault) {
  if (!is_running() || original_process_) return;
  kill_process();
  SIM_TRACE(environment_.scheduler, name_, "FAULT restart in {:.6f} s; the disk is {}", to_seconds(downtime),
            to_string(fault));
  environment_.scheduler.schedule_after(downtime, [this, fault] { start_process(fault); });
}

void Host::clone_process(Duration duration) {
  if (!is_running() || original_process_) return;
  environment_.scheduler.schedule_after(duration, [this] {
    SIM_TRACE(environment_.scheduler, name_, "FAULT the clone is destroyed");
    record_crash();
    process_ = std::move(original_process_);
    storage_ = std::move(original_storage_);
  });
  pause_process(duration);
  SIM_TRACE(environment_.scheduler, name_, "FAULT cloned");
  was_cloned_ = true;
  original_process_ = std::move(process_);
  record_crash();
  original_storage_ = std::exchange(storage_, std::make_unique<LogStorage>(environment_, *this));
  storage_->get_disk().restore_snapshot(original_storage_->get_disk().take_snapshot(),
                                        MemoryDisk::RestoreMode::kBlockLevel);
  start_process();
}

void Host::handle_storage_failure(const Error& error) {
  SIM_TRACE(environment_.scheduler, name_, "storage failure: {}", error.what());
  if (original_process_) return process_.reset();
  if (config_.store == StoreKind::kLocal) {
    // Recovery cannot tell a file whose last write was lost from a file that was restored.
    for (ConnectionHistory& history : environment_.histories) history.record_disk_damage(index_);
  }
  crash_process(kStorageFailureDowntime,
                environment_.scheduler.get_random().draw_choice({DiskFault::kNone, DiskFault::kPowerLoss}));
}

}  // namespace hst::sim
