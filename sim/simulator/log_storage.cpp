#include "sim/simulator/log_storage.h"

#include "sim/simulator/host.h"
#include "sim/simulator/violation.h"

namespace hst::sim {

std::string_view to_string(DiskFault fault) {
  static constexpr std::array kNames = {"intact",       "without power", "erased",
                                        "a stale copy", "a stale image", "corrupted"};
  return kNames[static_cast<std::size_t>(fault)];
}

LogStorage::LogStorage(Environment& environment, Host& host)
    : environment_(environment),
      host_(host),
      disk_(environment.scheduler.get_random().draw_bits(),
            [&environment] { return environment.scheduler.get_time(); }) {
  disk_.set_block_size(host.get_config().block_size);
  disk_.set_sync_delay([this] { return draw_sync_delay(); });
}

Duration LogStorage::draw_sync_delay() {
  Scheduler& scheduler = environment_.scheduler;
  const HostConfig& config = host_.get_config();
  return std::max(stall_end_time_ - scheduler.get_time(),
                  config.min_sync_delay + scheduler.get_random().draw_duration(config.max_sync_delay));
}

void LogStorage::stall_syncs(Duration duration) {
  SIM_TRACE(environment_.scheduler, host_.get_name(), "FAULT syncs stall for {:.6f} s", to_seconds(duration));
  stall_end_time_ = std::max(stall_end_time_, environment_.scheduler.get_time() + duration);
}

void LogStorage::apply_fault(DiskFault fault) {
  disk_.clear_faults();
  if (fault == DiskFault::kNone) return;
  if (fault == DiskFault::kPowerLoss) {
    if (!host_.get_config().has_torn_writes) disk_.discard_unsynced_sectors();
    return disk_.lose_power();
  }
  if (host_.get_config().store == StoreKind::kLocal) report_damage();
  damage_disk(fault);
}

ReplicatedLogConfig LogStorage::make_replication_config() const {
  ReplicatedLogConfig config = host_.get_config().replication;
  config.node_name = host_.get_name();
  for (const Host* server : environment_.servers) {
    const HandoffTarget target = server->get_target();
    config.nodes.push_back({target.name, target.peer_address, target.public_address, server->get_machine()});
  }
  config.storage = host_.get_config().log;
  config.event_callback = [this](Incarnation log, const std::string& text) {
    SIM_TRACE(environment_.scheduler, host_.get_name(), "log {:x}: {}", log.get_value(), text);
  };
  return config;
}

OpenLog LogStorage::open_log(const std::function<void()>& change_callback) {
  if (host_.get_config().store == StoreKind::kReplicated) {
    ReplicatedLogConfig config = make_replication_config();
    // A node cannot start without a controller, and the checks allow only for the node's own downtime.
    EmbeddedNode& node = environment_.control_plane.start_node(config, disk_, change_callback);
    environment_.control_plane.start_controller();
    OpenLog log{.replicated = std::make_unique<ReplicatedLog>(disk_, std::move(config)), .node = &node};
    node.check_log(*log.replicated);
    return log;
  }
  OpenLog log{.local = std::make_unique<DeliveryLog>(disk_, host_.get_config().log)};
  report_contents();
  return log;
}

void LogStorage::report_damage() {
  report_contents();
  for (ConnectionHistory& history : environment_.histories) {
    history.record_disk_damage(host_.get_index());
    for (const Ownership& ownership : history.get_ownerships()) {
      damaged_ownerships_.emplace(history.get_index(), ownership.epoch);
    }
  }
}

void LogStorage::damage_disk(DiskFault fault) {
  using enum MemoryDisk::Corruption;
  using enum MemoryDisk::RestoreMode;
  if (fault == DiskFault::kErased) {
    disk_.erase_files();
  } else if (fault == DiskFault::kCorrupted) {
    disk_.corrupt_random_file(environment_.scheduler.get_random().draw_choice(
        {kFlipBit, kZeroSector, kRandomizeSector, kTruncateFile, kRemoveFile}));
  } else {
    disk_.restore_snapshot(snapshot_, fault == DiskFault::kStaleCopy ? kCopy : kBlockLevel);
  }
}

void LogStorage::report_contents() {
  if (environment_.histories.empty()) return;
  std::map<std::pair<std::size_t, Epoch>, std::uint64_t> end_offsets;
  if (!disk_.list_files().empty()) {
    replay_delivery_log(disk_, [&](const ReplayedRecord& record) {
      const ConnectionHistory& history = *environment_.histories_by_id.at(record.connection);
      history.verify_log_payload(record);
      end_offsets[{history.get_index(), record.epoch}] = record.end_offset.get_value();
    });
  }
  for (ConnectionHistory& history : environment_.histories) {
    for (const Ownership& ownership : history.get_ownerships()) {
      if (ownership.host != host_.get_index()) continue;
      const std::pair key{history.get_index(), ownership.epoch};
      history.record_recovered_log(ownership.epoch, end_offsets[key], damaged_ownerships_.contains(key));
    }
  }
}

}  // namespace hst::sim
