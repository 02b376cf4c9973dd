#include "sim/simulator/log_storage.h"

#include "sim/simulator/violation.h"

namespace hst::sim {

LogStorage::LogStorage(Environment& environment, HostIndex host, const DeliveryLogConfig& config)
    : environment_(environment),
      host_(host),
      config_(config),
      disk_(environment.scheduler.get_random().draw_bits(),
            [&environment] { return environment.scheduler.get_time(); }) {}

std::unique_ptr<DeliveryLog> LogStorage::recover_log(DiskFault fault) {
  disk_.clear_faults();
  if (fault == DiskFault::kPowerLoss) {
    disk_.lose_power();
  } else if (fault != DiskFault::kNone) {
    report_contents();
    damage_disk(fault);
  }
  auto log = std::make_unique<DeliveryLog>(disk_, config_);
  report_contents();
  return log;
}

void LogStorage::damage_disk(DiskFault fault) {
  for (ConnectionHistory& history : environment_.histories) {
    history.record_disk_damage(host_);
    for (const Ownership& ownership : history.get_ownerships()) {
      damaged_ownerships_.emplace(history.get_index(), ownership.epoch);
    }
  }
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
  std::map<std::pair<std::size_t, Epoch>, std::uint64_t> end_offsets;
  if (!disk_.list_files().empty()) {
    replay_delivery_log(disk_, [&](const ReplayedRecord& record) {
      const ConnectionHistory& history = *environment_.histories_by_id.at(record.connection);
      const std::uint64_t offset = record.begin_offset.get_value();
      SIM_REQUIRE(to_text(record.payload) ==
                      to_text(history.generate_stream_bytes(Side::kClient, offset, record.payload.size())),
                  "P2: connection {}: the log's payload at offset {} differs from the stream",
                  history.get_index(), offset);
      end_offsets[{history.get_index(), record.epoch}] = record.end_offset.get_value();
    });
  }
  for (ConnectionHistory& history : environment_.histories) {
    for (const Ownership& ownership : history.get_ownerships()) {
      if (ownership.host != host_) continue;
      const std::pair key{history.get_index(), ownership.epoch};
      history.record_recovered_log(ownership.epoch, end_offsets[key], damaged_ownerships_.contains(key));
    }
  }
}

}  // namespace hst::sim
