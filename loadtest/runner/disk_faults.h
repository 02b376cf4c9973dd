#pragma once

#include <future>
#include <map>

#include "loadtest/runner/run_context.h"

namespace hst::runner {

// Gives a stopped node an empty or stale delivery log, and a clone a copy of a paused node's.
class DiskFaults {
 public:
  explicit DiskFaults(const DataDirectory& data) : data_(data) {}

  // Starts to copy the log of `node`, which may be running, for a later restart event with a stale disk.
  void start_snapshot(std::size_t event_index, NodeIndex node);
  // Disk::kStale requires an earlier start_snapshot() with the same `event_index` and `node`.
  void replace_log(std::size_t event_index, NodeIndex node, scenario::Disk disk);
  void copy_log_to_clone(NodeIndex node) const;

 private:
  const DataDirectory& data_;
  std::map<std::filesystem::path, std::future<void>> snapshots_;
};

// The time of a restart event's stale disk: halfway between the last start of `node` and its exit.
Duration get_snapshot_time(const scenario::Scenario& scenario, std::size_t event_index, NodeIndex node);

}  // namespace hst::runner
