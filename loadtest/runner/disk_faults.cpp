#include "loadtest/runner/disk_faults.h"

#include <algorithm>

namespace hst::runner {
namespace {

namespace fs = std::filesystem;

void copy_log(const fs::path& source, const fs::path& destination) {
  fs::remove_all(destination);
  fs::create_directories(destination);
  if (!fs::exists(source)) return;  // The log is disabled.
  for (const fs::directory_entry& entry : fs::directory_iterator(source)) {
    std::error_code error;
    fs::copy_file(entry, destination / entry.path().filename(), error);
    // The node may rename or remove a file at any time.
    if (error && error != std::errc::no_such_file_or_directory) {
      throw fs::filesystem_error("cannot copy a delivery log", entry, destination, error);
    }
  }
}

}  // namespace

void DiskFaults::start_snapshot(std::size_t event_index, NodeIndex node) {
  const ClusterNode& cluster_node = data_.get_cluster().nodes[node];
  const fs::path snapshot = data_.get_log_snapshot(cluster_node.name, event_index);
  // A thread keeps the copy from delaying other events.
  snapshots_[snapshot] = std::async(std::launch::async, copy_log, cluster_node.log_directory, snapshot);
}

void DiskFaults::replace_log(std::size_t event_index, NodeIndex node, scenario::Disk disk) {
  const ClusterNode& cluster_node = data_.get_cluster().nodes[node];
  if (disk == scenario::Disk::kKeep || !fs::exists(cluster_node.log_directory)) return;
  const fs::path snapshot = data_.get_log_snapshot(cluster_node.name, event_index);
  if (disk == scenario::Disk::kStale) snapshots_.at(snapshot).get();
  data_.destroy_disk(cluster_node, event_index);
  if (disk == scenario::Disk::kStale) fs::rename(snapshot, cluster_node.log_directory);
}

void DiskFaults::copy_log_to_clone(NodeIndex node) const {
  copy_log(data_.get_cluster().nodes[node].log_directory,
           data_.get_clone_cluster().nodes[node].log_directory);
}

Duration get_snapshot_time(const scenario::Scenario& scenario, std::size_t event_index, NodeIndex node) {
  Duration exit_time = scenario.events[event_index].at;
  while (event_index-- > 0) {
    const scenario::Event& event = scenario.events[event_index];
    const auto* kill = std::get_if<scenario::Kill>(&event.action);
    if (kill != nullptr && std::ranges::binary_search(kill->nodes, node)) exit_time = event.at;
    const auto* restart = std::get_if<scenario::Restart>(&event.action);
    if (restart != nullptr && std::ranges::binary_search(restart->nodes, node))
      return (event.at + exit_time) / 2;
  }
  return exit_time / 2;
}

}  // namespace hst::runner
