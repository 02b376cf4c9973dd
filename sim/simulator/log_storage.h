#pragma once

#include <set>

#include "hst/delivery_log.h"
#include "sim/disk/memory_disk.h"
#include "sim/simulator/environment.h"

namespace hst::sim {

// What happens to a disk between a crash and the restart.
enum class DiskFault : std::uint8_t { kNone, kPowerLoss, kErased, kStaleCopy, kStaleImage, kCorrupted };

// A server's disk. It reports what each recovered log contains to the connection histories.
class LogStorage {
 public:
  LogStorage(Environment& environment, HostIndex host, const DeliveryLogConfig& config);

  MemoryDisk& get_disk() { return disk_; }
  // Sets the state that kStaleCopy and kStaleImage restore, which is initially an empty disk.
  void take_snapshot() { snapshot_ = disk_.take_snapshot(); }
  // Requires that the previous log has been destroyed.
  std::unique_ptr<DeliveryLog> recover_log(DiskFault fault);

 private:
  void damage_disk(DiskFault fault);
  void report_contents();

  Environment& environment_;
  HostIndex host_;
  DeliveryLogConfig config_;
  MemoryDisk disk_;
  MemoryDisk::Snapshot snapshot_;
  // (connection index, epoch) of each ownership that began before some damage.
  std::set<std::pair<std::size_t, Epoch>> damaged_ownerships_;
};

}  // namespace hst::sim
