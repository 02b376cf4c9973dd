#pragma once

#include <set>

#include "hst/delivery_log.h"
#include "hst/replicated_log.h"
#include "sim/disk/memory_disk.h"
#include "sim/simulator/environment.h"

namespace hst::sim {

// What happens to a disk between a crash and the restart.
enum class DiskFault : std::uint8_t { kNone, kPowerLoss, kErased, kStaleCopy, kStaleImage, kCorrupted };
std::string_view to_string(DiskFault fault);

// At most one is set, according to HostConfig::store.
struct OpenLog {
  std::unique_ptr<DeliveryLog> local;
  std::unique_ptr<ReplicatedLog> replicated;
  EmbeddedNode* node = nullptr;  // That of `replicated`.
};

// A server's disk. It reports what each recovered one-copy log contains to the connection histories.
class LogStorage {
 public:
  LogStorage(Environment& environment, Host& host);

  MemoryDisk& get_disk() { return disk_; }
  // Sets the state that kStaleCopy and kStaleImage restore, which is initially an empty disk.
  void take_snapshot() { snapshot_ = disk_.take_snapshot(); }
  // A sync that starts within `duration` returns only after it.
  void stall_syncs(Duration duration);
  // Both require that the previous log has been destroyed.
  void apply_fault(DiskFault fault);
  // `change_callback` runs when the controller has input for the log.
  OpenLog open_log(const std::function<void()>& change_callback);

 private:
  Duration draw_sync_delay();
  ReplicatedLogConfig make_replication_config() const;
  void damage_disk(DiskFault fault);
  void report_damage();
  void report_contents();

  Environment& environment_;
  Host& host_;
  MemoryDisk disk_;
  MemoryDisk::Snapshot snapshot_;
  TimePoint stall_end_time_;
  // (connection index, epoch) of each ownership that began before some damage.
  std::set<std::pair<std::size_t, Epoch>> damaged_ownerships_;
};

}  // namespace hst::sim
